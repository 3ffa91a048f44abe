// The node's part in datasets: files and directories that have no owner. docs/datasets.md has the
// design. This class hands each message to the Dataset or the Keeper of its key, and does what
// concerns all keys: eviction and frees.
//
// A node may have tens of thousands of keys. Those that a call waits for are looked at in every
// beat. The others are looked at when they are due, a slice in each round of the event loop.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "core/core.h"
#include "datasets/dataset.h"
#include "datasets/drains.h"
#include "datasets/inquests.h"
#include "datasets/keeper.h"
#include "datasets/keeper_loans.h"
#include "datasets/listings.h"
#include "datasets/turn.h"

namespace plasmid::datasets {

class Datasets final : public Layer, private Reclaimer {
 public:
  Datasets(Core& core, FileHost& files);

  bool on_peer_message(const Address& from, const wire::Message& message) override;
  bool on_worker_message(OwnerId worker, const wire::Message& message) override;
  void on_cancel(OwnerId worker, wire::Tag tag) override;
  void on_worker_removed(OwnerId worker) override;
  void on_reset(const Address& peer, Cause cause) override;
  void on_new_roster() override;
  std::uint64_t poll_drain(bool is_all_else_gone) override;
  bool flush() override;
  Time deadline() const override;
  Usage usage() const override;
  std::vector<Wait> waits() const override;
  std::uint64_t open_bytes(OwnerId worker) const override;

 private:
  // Every member remembers a free for --orphan-time, and tells whoever speaks of that key. A node
  // that is short of heap forgets the oldest, but none that has a Telling or is pinned.
  struct Tombstone {
    Time end;
    bool is_ours = false;  // This node was asked to free it, and so tells the others.
  };

  // A free of ours that some member has yet to confirm.
  struct Telling {
    std::set<Address> untold;
    Beats told = 0;
  };

  // A worker's free, which every member is asked to confirm.
  struct Free {
    Key key;
    Beats began = 0;
    std::set<Address> awaited;
    std::set<Address> refusing{};  // Members that are dead, or briefly behind a firewall.
    std::size_t answers = 0;
    std::optional<Address> declining{};  // A recorder that has no heap to pin the tombstone.
  };

  bool reclaim(std::uint64_t bytes, std::uint64_t least, Store::Evicts evicts) override;
  bool may_have_last_copies() const override { return ledger_.totals().cached_puts > 0; }
  void doubt_after_a_loss();
  void evict();

  // These are in room.cc.
  bool is_within_quota(const Need& need) const;
  Room room_for_primary(const Key& key, const Need& need) const;
  bool is_worth_waiting_for(const Need& need) const;

  Dataset& dataset_for(const Key& key);
  Dataset* find_dataset(const Key& key);
  Keeper* find_keeper(const Key& key);
  bool answer_if_freed(const Address& from, const Key& key);
  bool on_status(const Address& from, const wire::In<Status>& status);
  void on_poll(const Address& from, const wire::DatasetPoll& poll);
  void on_keep(const Address& from, const wire::KeepDataset& keep);
  void on_ask_to_vouch(const Address& from, const wire::AskToVouch& request);
  void tell_of_broken(const BrokenLinks& links, const Key& key);
  void tell_the_rest_of_broken_links();
  void tell_frees_and_listings_of_reset(const Address& peer, bool is_refused);

  bool on_open(OwnerId worker, const wire::In<wire::OpenDataset>& open);
  bool on_progress(OwnerId worker, const wire::DatasetProgress& progress);
  bool must_wait_its_turn(const Use& use);
  void end_turns();
  void wait_for_dataset(Use& use);
  std::optional<Error> objection_to_put(const Use& use) const;
  void on_withdraw(const RequestId& id);
  void on_drain(OwnerId worker, const wire::DrainDatasets& request);
  void end_use(std::map<RequestId, Use>::iterator use);

  // These are in frees.cc.
  static Error freed_error();
  bool on_free(const RequestId& id, const Key& key);
  void on_forget(const Address& from, const wire::ForgetDataset& request);
  void on_forgotten(const Address& from, const wire::DatasetForgotten& answer);
  void free_everywhere(const Key& key);
  std::vector<Address> other_recorders(const Key& key) const;
  void tell_of_free(const Key& key, const std::set<Address>& nodes) const;
  void ask_if_freed(const Key& key) const;
  void forget(const Key& key);
  bool take_heap_to_tell(std::size_t members);
  bool take_heap_for_one_more(std::size_t tombstones);
  bool pin(const Key& key);
  void unpin(const Key& key);
  bool is_needed(const Key& key) const { return tellings_.contains(key) || pinned_.contains(key); }
  void forget_oldest_unneeded_free();
  void forget_if_only_spared(const Key& key);
  void expire_tombstones();
  void repeat_free(const Key& key);
  Error unsafe_free_error(const Free& free, bool is_alone) const;
  void finish_frees();

  void beat();
  void visit(const Key& key);
  void visit_slice();
  void schedule_all_datasets();
  void advance(const Key& key);
  void end_put_if_failed(const Key& key, Dataset& dataset);

  Site site_;
  std::set<Key> changed_;
  std::set<Key> awaited_;  // By a call.
  Schedule schedule_;
  Ledger ledger_;
  Images images_;
  std::map<Key, Dataset> datasets_;
  std::map<RequestId, Use> uses_;
  std::map<RequestId, Turn> turns_;  // Of the uses that have not joined their Dataset yet.
  std::map<Key, Keeper> keepers_;
  std::set<Key> resting_;  // Their keepers have news. See Keeper::rests_until().
  Time rest_ends_ = kNever;
  Inquests inquests_{site_};
  KeeperLoans loans_;
  std::map<Key, Tombstone> tombstones_;
  std::deque<Key> oldest_tombstones_;  // In the order of their ends, but for those in `spared_`.
  std::set<std::pair<Time, Key>> spared_;  // They were due to make way, but are needed.
  std::map<Key, Telling> tellings_;
  std::set<Key> pinned_;  // Other nodes' frees that some member may have missed.
  std::map<RequestId, Free> frees_;
  Listings listings_{site_, datasets_};
  Drains drains_{site_, datasets_};
  std::set<Address> asked_again_;  // In this beat.
  std::set<Address> reset_again_;  // Since they were asked again.
  BrokenLinks broken_;             // In this beat. Only the awaited keys have been told.
  Time next_beat_ = kNever;
  Time next_slice_ = Time::min();
  std::uint64_t bytes_to_reclaim_ = 0;
  // The latest of the PromotionGate's that has put the cached copies in doubt.
  std::uint64_t round_ = site_.core().transfer().promotion_gate().round();
  std::uint64_t read_bytes_ = 0;
  bool was_draining_ = false;
};

}  // namespace plasmid::datasets
