// A dataset from a path. Its copies are cache that has no owner, since the master copy can always
// be read again.
//
// The node tells the dataset's keeper how things stand, whenever they change and again every few
// beats, and follows the advice that comes back. The keeper is the first node in the key's ranking
// that answers. This node is in the ranking too, so there always is one.
#pragma once

#include <set>
#include <vector>

#include "datasets/core/dataset.h"
#include "datasets/core/failed_sources.h"

namespace plasmid::datasets {

// The key of a snapshot of a job's keys begins with that job's id, so that it can end with the job.
// Its node watches the job, since a worker there has listed the keys.
inline JobId job_in(const Key& key) { return load<JobId>(bytes_of(key.digest)); }

class PathDataset final : public Dataset {
 public:
  using Dataset::Dataset;

  // False if the advice is malformed.
  bool on_advice(const Address& from, const wire::In<Advice>& advice);
  // A loader whose load was given up has gone on after a pause of so long.
  void on_loader_back(Beats pause);

  void on_progress(Use& loader, bool has_finished) override;
  bool on_status(const Address& from, const wire::In<Status>& status) override;
  bool on_broken(const BrokenLinks& links) override;
  void on_beat() override;
  Beats next_beat() const override { return is_whole() ? kNoBeat : site_.beats() + 1; }
  void advance() override;
  void send_status(const Address& to) const override;

 private:
  // All that is forgotten once the dataset is whole, or no longer wanted.
  struct Search {
    Step step = Step::kWait;
    std::optional<Source> source;
    FailedSources failed;
    Beats last_progress = 0;             // Of the fetch or the load.
    std::optional<Beats> blocked_since;  // By what an earlier fetch has left in the store.
    std::uint64_t arrived_bytes = 0;
    bool is_loading = false;
    Beats longest_pause = 0;  // Of the loaders that were given up, and went on.
  };

  Use* find_loader();
  bool has_load_stalled() const;
  void obtain();
  void watch_load();
  void watch_fetch();
  void note_failure(const Ref& source);
  void start_fetch_or_load();
  void watch_blockage();

  // These are in reports.cc.
  Asks what_to_ask() const;
  Status status() const;
  void report(bool even_if_unchanged);
  void turn_to(const Address& keeper);
  std::vector<Address> next_keepers() const;
  void on_keeper_refused();
  void poll_next_keepers();
  void watch_keeper();

  Search search_;
  bool has_job_ended_ = false;
  std::optional<Address> keeper_;
  Status reported_{.key = key_};
  std::uint32_t turn_ = 0;
  Beats reported_at_ = 0;
  std::optional<Beats> unanswered_since_;
  // Of the next in the ranking, once the keeper is silent and they have been polled.
  std::set<Address> answering_;
  Beats polled_keepers_at_ = 0;
  std::size_t refusals_ = 0;  // Since a keeper last answered.
};

}  // namespace plasmid::datasets
