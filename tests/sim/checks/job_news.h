// Frees and ends last for good once the catalog has them (11f to 11h), and so do living jobs (11a).
// This follows who must know of each.
#pragma once

#include <deque>

#include "sim/checks/primaries.h"

namespace plasmid::sim {

class JobNews {
 public:
  JobNews(Run& run, const Outages& outages, Catalog& catalog)
      : run_(run), outages_(outages), catalog_(catalog) {}

  // Calls that began on `node` at `start`, and have just returned.
  void on_made(JobRecord& job, NodeId node, Time start) { job.made = &record(node, start); }
  void on_ended(JobRecord& job, NodeId node, Time start) { end(job, record(node, start)); }
  void on_freed(const Call& call);
  // Only its own node knows of that yet.
  void on_failed_put(Object& object, NodeId node);
  const News& on_released(NodeId node, Time start);
  static void on_end_asked(JobRecord& job);

  void on_worker_ended(const Owner& worker, bool with_its_node);
  void on_removed(NodeId node);
  void on_stopped(NodeId node, bool has_drained);

  // Whether a free or an end must be obeyed by `when`, on each node for which `matters` holds.
  bool has_spread(const News* news, Time when, const std::function<bool(NodeId)>& matters) const;
  bool has_spread(const News* news, Time when) const {
    return has_spread(news, when, [](NodeId) { return true; });
  }

 private:
  News& record(NodeId from, Time start);
  News& record_alone(NodeId node, Duration delay);
  bool was_with_catalog(NodeId node, Time since, Time until) const;
  static void end(JobRecord& job, News& news);

  Run& run_;
  const Outages& outages_;
  Catalog& catalog_;
  std::deque<News> all_;
  std::map<NodeId, Time> started_;  // No earlier than this.
};

}  // namespace plasmid::sim
