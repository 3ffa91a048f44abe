// The living jobs that this node has met. It watches each at the catalog, which says when it ends,
// and it reports their use there.
#pragma once

#include <deque>
#include <list>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "jobs/cluster.h"
#include "wire/job_records.h"

namespace plasmid::jobs {

class Ledger final : private catalog::Follower {
 public:
  using OnReply = catalog::Client::OnReply;

  explicit Ledger(Cluster& cluster);

  // Null if this node does not know it as living. look_up() settles that.
  const wire::JobInfo* living(JobId id) const;
  // Only the latest ends are remembered.
  bool has_ended(JobId id) const { return ended_.contains(id); }
  // Those that have ended since `seen` had its value, which this brings up to date.
  std::vector<JobId> ended_since(std::uint64_t& seen) const;
  bool has_living() const { return !jobs_.empty(); }
  // For a new job or share.
  std::uint64_t take_number() { return next_number_++; }

  // For workers' calls. The Ledger has taken in the reply before `then` is called.
  catalog::Pending make(const wire::JobInfo& job, OnReply then);
  catalog::Pending detach(JobId id, OwnerId creator, Buffer request, OnReply then);
  catalog::Pending look_up(JobId id, OnReply then);

  // A described share ends with its job.
  void add(const Share& share);
  void remove(const Share& share);
  // REQUIRES: the catalog has recorded that.
  void on_ended(JobId id);
  std::vector<OwnerId> take_ended_shares() { return std::exchange(ended_shares_, {}); }
  // These two have the catalog end jobs, whenever it is back.
  void end_later(JobId id) { unended_.insert(id); }
  void end_jobs_of(OwnerId creator);
  bool has_unrecorded() const { return !unended_.empty() || ending_; }
  void append_unrecorded(Buffer& out) const;
  // The nodes that may know of the jobs in a reply to RecordEnds.
  std::vector<PeerId> watchers_in(const catalog::Reply& reply);

  // A worker here has used it. On the driver's node, that may be the driver, connected again.
  void on_use(JobId id, OwnerId worker = {});
  void note_connected_creators();
  // The job's driver has connected here after its node's restart.
  void resume(JobId id, OwnerId driver);
  // The job's name, and whether its driver is gone.
  std::string name_of(const wire::JobInfo& job) const;

  // True once, if the catalog has announced frees that this node has not heard.
  bool take_missed_announcements() { return std::exchange(has_missed_announcements_, false); }
  void flush();
  bool is_flushed() const;

 private:
  struct Entry {
    std::optional<wire::JobInfo> job;
    wire::CatalogPosition known_at;
    std::set<OwnerId> shares;
    // Until when the catalog's last use counts, and this node's.
    Time recorded_until{};
    Time used_until{};
    bool has_untold_use = false;
  };

  void on_catalog_connected() override;
  void on_catalog_notice(const wire::Message& notice) override;
  catalog::Pending watch(std::span<const JobId> ids, catalog::Patience patience, OnReply then);
  void merge(const catalog::Reply& reply);
  void merge(std::span<const wire::JobState> states);
  void relabel(OwnerId id, const wire::JobInfo& job);
  void tell_of_driver(OwnerId driver, JobId id, bool is_connected);
  Duration unused_for(JobId id) const;
  void record_ends();
  Duration use_length() const { return round_length(cluster_.context.settings) * 3 / 2; }
  bool is_connected(OwnerId creator) const;

  Cluster& cluster_;
  std::uint64_t next_number_;
  std::uint64_t makes_ = 0;
  std::map<JobId, Entry> jobs_;
  std::set<std::pair<OwnerId, JobId>> made_here_;  // Those that end with a worker.
  std::set<std::pair<OwnerId, JobId>> taken_up_;   // Perhaps an earlier life's, and their users.
  std::set<std::pair<OwnerId, JobId>> resumed_;    // With their drivers.
  std::set<std::pair<JobId, JobId>> children_;     // With their parents first.
  std::set<JobId> unasked_;
  std::list<catalog::Pending> watches_;
  Set<JobId> ended_;
  std::deque<JobId> ended_in_order_;
  std::uint64_t ends_ = 0;
  std::vector<OwnerId> ended_shares_;
  std::set<JobId> unended_;
  catalog::Pending ending_;
  std::vector<JobId> being_ended_;  // By that request.
  std::uint64_t announcements_ = 0;
  bool has_missed_announcements_ = false;
};

}  // namespace plasmid::jobs
