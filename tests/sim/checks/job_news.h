// Frees and ends last while a node that recorded them survives (11f to 11h), and so do living jobs
// (11a). This follows who must know of each.
#pragma once

#include <deque>

#include "sim/checks/primaries.h"

namespace plasmid::sim {

class JobNews {
 public:
  JobNews(Run& run, const Outages& outages, Catalog& catalog, const Primaries& primaries)
      : run_(run), outages_(outages), catalog_(catalog), primaries_(primaries) {}

  // Calls that began on `node` at `start`, and have just returned.
  void on_made(JobRecord& job, NodeId node, Time start) { job.made = &record(node, start); }
  void on_ended(JobRecord& job, NodeId node, Time start) { end(job, record(node, start)); }
  void on_freed(const Call& call);
  // Only its own node knows of that yet.
  void on_failed_put(Object& object, NodeId node);
  static void on_end_asked(JobRecord& job);

  void on_worker_ended(const Owner& worker, bool with_its_node);
  void on_removed(NodeId node);
  void on_crashed();
  // After a drain that began at `since`, and finished.
  void on_left(NodeId node, Time since);

  // Whether a free or an end must be obeyed by `when`, on each node for which `matters` holds.
  bool has_spread(const News* news, Time when, const std::function<bool(NodeId)>& matters) const;
  bool has_spread(const News* news, Time when) const {
    return has_spread(news, when, [](NodeId) { return true; });
  }

 private:
  News& record(NodeId from, Time start);
  News& record_alone(NodeId node, Duration delay);
  std::uint64_t recorders_in_reach(NodeId from, Time since) const;
  static void end(JobRecord& job, News& news);
  void restore_after_calm();

  Run& run_;
  const Outages& outages_;
  Catalog& catalog_;
  const Primaries& primaries_;
  std::deque<News> all_;
};

}  // namespace plasmid::sim
