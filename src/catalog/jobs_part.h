// The catalog's record of the living jobs, and its news to the nodes: the ends of the jobs that
// each watches, and the frees that may have missed a holder. journal/jobs-in-the-catalog.md has the
// reasons.
#pragma once

#include <boost/container/flat_set.hpp>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/containers.h"
#include "catalog/part.h"
#include "wire/job_records.h"

namespace plasmid::catalog {

class JobsPart final : public Part {
 public:
  explicit JobsPart(Host& host) : host_(host) {}

  // Both include the standing job and that of datasets.
  const wire::JobInfo* living(JobId id) const;
  template <class Visit>
  void for_each_living(Visit visit) const {
    for (const JobId id : {kStandingJob, wire::kDatasetJob}) visit(*wire::built_in_job(id));
    for (const auto& [id, job] : jobs_) visit(job.info);
  }
  std::vector<JobId> children_of(JobId id) const;
  // Whether a life that the catalog remembers has numbered that share, or that job.
  bool is_of_this_cluster(OwnerId share);
  bool is_of_this_cluster(JobId job);
  // Whether its founding is in this history. An old copy of the catalog lacks the later ones.
  bool knows_of_founding(OwnerId share);
  // It may have seen more than this history has.
  bool is_unheard(std::uint64_t incarnation) const { return unheard_.contains(incarnation); }
  void note_founder(std::uint64_t incarnation, OwnerId share);
  // The incarnation that its driver last connected to, or zero. REQUIRES: a worker has made it.
  std::uint64_t drivers_life(JobId id) const { return jobs_.at(id).maker; }
  // These two are of the jobs whose drivers are workers of those incarnations.
  std::string names_of_driven(const std::set<std::uint64_t>& lives) const;
  void end_driven(const std::set<std::uint64_t>& lives);

  bool load(Table table, FieldReader& key, FieldReader& value) override;
  void on_loaded() override;
  bool on_request(const Call& call, const wire::Message& request) override;
  void on_closed(const Call& last) override { nodes_.erase(last.session); }
  void flush() override;
  Time deadline() const override { return announcers_.empty() ? kNever : announce_at_; }

 private:
  struct Job {
    wire::JobInfo info;
    std::uint64_t maker = 0;  // An incarnation. It follows a driver that connects again.
    boost::container::flat_set<SessionId> watchers{};
    bool has_lost_watchers = false;
  };
  struct Maker {
    std::uint64_t sequence = 0;  // Of its latest RecordJob.
    std::uint64_t revision = 0;
    std::uint64_t founded = 0;  // The highest number of its shares.
  };

  void make(const Call& call, const wire::RecordJob& record);
  void make_child(const Call& call, const wire::RecordJob& record);
  bool detach(const Call& call, JobId id, std::span<const char> label);
  void list_family(const Call& call, JobId id);
  void note_maker(std::uint64_t incarnation, std::uint64_t sequence);
  wire::JobState watch(const Call& call, const wire::JobQuestion& question);
  void follow_driver(const Call& call, const wire::In<wire::FollowDriver>& news);
  std::optional<std::uint64_t> numberer_of(OwnerId share);
  std::vector<JobId> driven_from(const std::set<std::uint64_t>& lives) const;
  void end(JobId id);
  void end(const Call& call, std::span<const JobId> ids);
  void announce();
  void save(const Job& job);
  void save_counters();

  Host& host_;
  std::map<JobId, Job> jobs_;
  std::map<std::pair<JobId, std::string>, JobId> children_;  // By parent and label.
  Map<std::uint64_t, Maker> makers_;
  std::map<std::uint64_t, std::uint64_t> first_numbers_;  // Of all lives, at this version:
  std::optional<std::uint32_t> numbered_at_;
  Set<std::uint64_t> unheard_;  // The lives that may have run at the start, and have been silent.
  std::map<SessionId, Address> nodes_;
  std::map<SessionId, std::vector<JobId>> untold_;
  // Release 3.0 times orphans by this. It stands still here, for the case of a rollback.
  Duration clock_{};
  std::uint64_t announcements_ = 0;
  std::vector<wire::ShareRun> unannounced_;
  std::vector<Call> announcers_;
  Time announce_at_ = Time::min();
};

}  // namespace plasmid::catalog
