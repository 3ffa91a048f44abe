// The jobs that this node knows of, living or ended. An end overrules a life, so records merge in
// any order. Whoever makes or ends a job tells every member. For those that missed it, each node
// also retells all that it knows to a few neighbours, until their present lives have confirmed it.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "core/jobs/cluster.h"

namespace plasmid::jobs {

class Ledger {
 public:
  explicit Ledger(Cluster& cluster);

  // Null unless puts may go into it.
  const wire::JobInfo* living(JobId id) const;
  std::vector<wire::JobInfo> all_living() const;
  // The living jobs, but for detached ones, that were made there in any life.
  std::vector<wire::JobInfo> made_on(const Address& node) const;
  bool has_ended(JobId id) const;
  // Its creator has been absent for --orphan-time. Its copies here then go if room is short.
  bool is_orphaned(const wire::JobInfo& job) const { return absence_of(job) > kRoundsInOrphanTime; }
  std::optional<wire::JobRecord> record_of(JobId id) const;

  // Any other record of its life may come from a node that missed its end. So may this node have,
  // if it has been out of touch since.
  bool is_confirmed(JobId id) const;
  void confirm(JobId id);

  void merge(const wire::JobRecord& record);
  void end(JobId id) { merge({{id}, 1}); }
  std::vector<JobId> end_jobs_of(OwnerId creator);
  bool take_news_of_ends() { return std::exchange(has_new_ends_, false); }

  // For a node that lists the jobs, and may not have been told of all.
  std::uint64_t digest() const;
  void tell_all(PeerId node);
  void on_recorded(PeerId from, wire::Tag tag);
  // A node that is starved of CPU stays down in the view, but is not silent.
  void on_heard(PeerId node);
  // A job that is in use is no orphan, whatever became of its creator. The first is for a call of a
  // worker here, and tells the members now and then.
  void on_call(const wire::JobInfo& job);
  void on_use(JobId id);
  bool has_absent_creators() const { return !absent_rounds_.empty(); }
  void on_new_view();
  void tick();
  void on_round();
  bool is_told() const;
  bool empty() const { return jobs_.empty(); }

 private:
  using Creator = std::pair<Address, OwnerId>;
  struct Entry {
    wire::JobInfo job;
    Time ended_at = kNever;
  };
  struct Neighbour {
    std::set<JobId> untold;
    std::vector<JobId> sent;
    wire::Tag tag = 0;
    Time sent_at{};
  };

  bool is_displaced(const Creator& creator) const;  // Another incarnation has its node's name.
  bool is_absent(const Creator& creator) const;     // That, or its node is down.
  int absence_of(const wire::JobInfo& job) const;
  void inherit_absence(const wire::JobRecord& record);
  bool has_lost_creator(const wire::JobInfo& job) const;
  Duration memory() const;
  void choose_neighbours();
  void tell(PeerId node, Neighbour& neighbour);

  Cluster& cluster_;
  wire::JobInfo standing_{kStandingJob};
  wire::JobInfo datasets_{wire::kDatasetJob};
  std::map<JobId, Entry> jobs_;
  std::set<std::pair<OwnerId, JobId>> made_here_;  // The living jobs of this node's workers.
  std::map<JobId, Time> confirmed_at_;
  std::map<Creator, int> absent_rounds_;
  std::map<Life, Neighbour> neighbours_;
  Time first_heard_at_ = kNever;
  bool has_new_ends_ = false;
};

}  // namespace plasmid::jobs
