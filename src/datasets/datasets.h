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
#include "datasets/keeper.h"
#include "datasets/listings.h"
#include "datasets/relocator.h"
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
  bool flush() override;
  Time deadline() const override;
  Usage usage() const override;
  std::vector<Wait> waits() const override;

 private:
  // Every member remembers a free for --orphan-time, and tells whoever speaks of that key.
  struct Tombstone {
    bool is_ours = false;  // This node was asked to free it, and so tells the others.
    std::set<Address> untold;
    Beats told = 0;
  };

  using TombstoneEnds = std::deque<std::pair<Time, Key>>;  // The oldest first.

  // A worker's free, which every member is asked to confirm.
  struct Free {
    Key key;
    Beats began = 0;
    std::set<Address> awaited;
    std::set<Address> refusing{};  // Members that are dead, or briefly behind a firewall.
    std::size_t answers = 0;
  };

  bool reclaim(std::uint64_t bytes, std::uint64_t least) override;
  bool make_way() override { return relocator_.ask_for_move(); }
  void evict();

  // These are in room.cc.
  bool is_within_quota(const Need& need) const;
  Room room_for_primary(const Key& key, const Need& need) const;
  bool is_worth_waiting_for(const Need& need) const;

  Dataset& dataset_for(const Key& key);
  Dataset* find_dataset(const Key& key);
  bool answer_if_freed(const Address& from, const Key& key);
  bool on_status(const Address& from, const wire::In<Status>& status);
  void on_poll(const Address& from, const wire::DatasetPoll& poll);
  void on_keep(const Address& from, const wire::KeepDataset& keep);
  void on_ask_to_vouch(const Address& from, const wire::AskToVouch& request);
  void tell_of_broken(const BrokenLinks& links, const Key& key);
  void tell_the_rest_of_broken_links();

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
  void on_freed(const Address& from, const Key& key);
  void free_everywhere(const Key& key);
  void forget(const Key& key);
  bool take_heap_to_tell(std::size_t members);
  void take_heap_for_tombstone();
  void forget_oldest_told_free();
  void expire_tombstones();
  void repeat_free(const Key& key);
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
  std::map<Key, Tombstone> tombstones_;
  TombstoneEnds tombstone_ends_;
  TombstoneEnds spared_ends_;  // Of those that were due to make way, but had members to tell.
  std::map<RequestId, Free> frees_;
  Listings listings_{site_, datasets_};
  Drains drains_{site_, datasets_};
  Relocator relocator_{site_, datasets_};
  std::set<Address> asked_again_;  // In this beat.
  BrokenLinks broken_;             // The same. Only the awaited keys have been told.
  Time next_beat_ = kNever;
  Time next_slice_ = Time::min();
  std::uint64_t bytes_to_reclaim_ = 0;
  std::uint64_t read_bytes_ = 0;
  bool was_draining_ = false;
};

}  // namespace plasmid::datasets
