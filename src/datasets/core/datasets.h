// The node's part in datasets: files and directories that have no owner. docs/datasets.md has the
// design. This class hands each message to the Dataset or the Keeper of its key, and does what
// concerns all keys: eviction and listings.
//
// A node may have tens of thousands of keys. Those that a call waits for are looked at in every
// beat. The others are looked at when they are due, a slice in each round of the event loop.
#pragma once

#include <map>
#include <set>

#include "core/core.h"
#include "datasets/core/inquests.h"
#include "datasets/core/keeper.h"
#include "datasets/core/listings.h"
#include "datasets/core/named_dataset.h"
#include "datasets/core/path_dataset.h"
#include "datasets/core/turn.h"

namespace plasmid::datasets {

class Datasets final : public Layer, private Reclaimer, private ImageMaker {
 public:
  Datasets(Core& core, FileHost& files);

  bool on_peer_message(const Address& from, const wire::Message& message) override;
  bool on_worker_message(OwnerId worker, const wire::Message& message) override;
  void on_cancel(OwnerId worker, wire::Tag tag) override;
  void on_worker_removed(OwnerId worker) override;
  void on_reset(const Address& peer, Cause cause) override;
  void on_new_roster() override { site_.take_roster(); }
  bool flush() override;
  Time deadline() const override;
  Usage usage() const override;
  std::vector<Wait> waits() const override;
  std::uint64_t open_bytes(OwnerId worker) const override;

 private:
  bool reclaim(std::uint64_t bytes, std::uint64_t least) override;
  bool may_have_last_copies() const override { return ledger_.totals().cached_puts > 0; }
  void follow_store();
  void follow_jobs();
  void evict();
  void spill();

  void take(ImageOrder& order) override;
  void on_ended(const ImageOrder& order) override;

  Dataset& dataset_for(const Key& key);
  Dataset* find_dataset(const Key& key);
  template <class Kind>
  Kind* find_as(const Key& key) {
    return dynamic_cast<Kind*>(find_dataset(key));
  }
  Keeper* find_keeper(const Key& key);
  bool on_status(const Address& from, const wire::In<Status>& status);
  void on_poll(const Address& from, const wire::DatasetPoll& poll);
  void tell_of_broken(const BrokenLinks& links, const Key& key);
  void tell_the_rest_of_broken_links();

  bool on_open(OwnerId worker, const wire::In<wire::OpenDataset>& open);
  bool on_progress(OwnerId worker, const wire::DatasetProgress& progress);
  bool must_wait_its_turn(const Use& use);
  void end_turns();
  void wait_for_dataset(Use& use);
  std::optional<Error> objection_to_put(const Use& use) const;
  void on_put_loaded(Use& last);
  bool on_free(OwnerId worker, const wire::FreeDataset& free);
  void end_use(std::map<RequestId, Use>::iterator use);

  void beat();
  void visit(const Key& key);
  void visit_slice();
  void advance(const Key& key);

  Site site_;
  std::set<Key> changed_;
  std::set<Key> awaited_;  // By a call or an order.
  Schedule schedule_;
  Ledger ledger_;
  Images images_;
  ByKey datasets_;
  std::map<RequestId, Use> uses_;
  std::map<RequestId, Turn> turns_;  // Of the uses that have not joined their Dataset yet.
  std::map<Key, Keeper> keepers_;
  std::set<Key> resting_;  // Their keepers have news. See Keeper::rests_until().
  Time rest_ends_ = kNever;
  Inquests inquests_{site_};
  Listings listings_{site_, datasets_};
  std::set<Address> asked_again_;  // In this beat.
  std::set<Address> reset_again_;  // Since they were asked again.
  BrokenLinks broken_;             // In this beat. Only the awaited keys have been told.
  Time next_beat_ = kNever;
  Time next_slice_ = Time::min();
  Time clears_headroom_at_ = Time::min();
  std::uint64_t bytes_to_reclaim_ = 0;
  std::uint64_t read_bytes_ = 0;
  std::uint64_t ends_seen_ = 0;  // Of jobs.
};

}  // namespace plasmid::datasets
