// The living jobs that this node knows of, and the spreading of ends. An end overrules a life, so
// records merge in any order. Whoever makes or ends a job tells every member. For those that missed
// it, each node also retells all that it knows to a few neighbours, until their present lives have
// confirmed it.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "jobs/cluster.h"
#include "jobs/debt.h"

namespace plasmid::jobs {

class Ledger {
 public:
  explicit Ledger(Cluster& cluster);

  // Null unless puts may go into it.
  const wire::JobInfo* living(JobId id) const;
  std::vector<wire::JobInfo> all_living() const;
  // The living jobs, but for detached ones, that were made there in any life.
  std::vector<wire::JobInfo> made_on(const Address& node) const;
  bool has_ended(JobId id) const { return ends_.contains(id); }
  std::optional<wire::JobRecord> record_of(JobId id) const;
  // For a new job or share. See Ends.
  std::uint64_t take_number();

  // Any other record of its life may come from a node that missed its end. So may this node have,
  // if it has been out of touch since.
  bool is_confirmed(JobId id) const;
  void confirm(JobId id);

  void merge(const wire::JobRecord& record, PeerId from = kSelf);
  void add_ends(const wire::EndedRun& ended, PeerId from);
  void end(JobId id) { merge({{id}, 1}); }
  // That follows from its job's end.
  void end_share(OwnerId share);
  std::vector<JobId> end_jobs_of(OwnerId creator);
  bool take_news_of_ends() { return std::exchange(has_new_ends_, false); }

  // A worker here has used it. The records carry that, so it outlasts this node.
  // On the driver's node, that worker may be the driver, which has connected again.
  void on_use(JobId id, OwnerId worker = {});
  void note_connected_creators();
  // Since the last use that this node knows of, by Context::orphan_clock.
  Duration unused_for(JobId id) const;

  // For a node that lists the jobs, and may not have been told of all.
  std::uint64_t digest() const;
  void tell_all(PeerId node);
  void on_recorded(PeerId from, wire::Tag tag);
  void on_new_view();
  void tick();
  bool is_told() const;
  bool is_handed_on() const;
  bool has_living() const { return !jobs_.empty(); }
  bool empty() const { return jobs_.empty() && ends_.empty(); }

 private:
  struct Entry {
    wire::JobInfo job;
    Duration used_at;  // This and the next are by Context::orphan_clock.
    // The use that the neighbours were last told of. None while `used_at` is only when this node
    // heard of the job.
    std::optional<Duration> told_use{};
    Time confirmed_at = Time::min();
  };
  struct News {
    bool empty() const { return jobs.empty() && ends.empty(); }

    std::set<JobId> jobs;
    Ends::Runs ends;
  };
  struct Neighbour {
    News untold;
    News sent;
    Debt debt;
    wire::Tag tag = 0;
    Time sent_at{};
  };

  void note_use(Entry& entry, Duration at);
  void record_ends(const wire::EndedRun& ended, bool is_owed);
  void forget_living(const NumberSet::Run& ended);
  bool is_owed(PeerId from) const { return from == kSelf || !cluster_.context.draining; }
  // None unless it is a worker of this life.
  std::optional<bool> is_connected(OwnerId creator) const;
  void choose_neighbours();
  void tell(PeerId node, Neighbour& neighbour);

  Cluster& cluster_;
  Ends& ends_ = cluster_.shares.ends();
  wire::JobInfo standing_{kStandingJob};
  wire::JobInfo datasets_{wire::kDatasetJob};
  std::map<JobId, Entry> jobs_;
  std::set<std::uint64_t> numbers_;                // Of those.
  std::set<std::pair<OwnerId, JobId>> made_here_;  // Those of this node's workers.
  std::set<std::pair<OwnerId, JobId>> taken_up_;   // Those of an earlier life's, and their users.
  std::map<Life, Neighbour> neighbours_;
  Random random_;
  std::optional<std::uint64_t> next_number_;
  bool has_new_ends_ = false;
};

}  // namespace plasmid::jobs
