// The node's part in datasets: files and directories that have no owner. docs/datasets.md has the
// design. This class hands each message to the Dataset or the Keeper of its key, and does what
// concerns all keys: eviction, frees and listings.
#pragma once

#include <map>
#include <set>

#include "core/core.h"
#include "datasets/dataset.h"
#include "datasets/keeper.h"

namespace plasmid::datasets {

class Datasets final : public Layer, private Reclaimer {
 public:
  Datasets(Core& core, FileHost& files);

  bool on_peer_message(const Address& from, const wire::Message& message) override;
  bool on_worker_message(OwnerId worker, const wire::Message& message) override;
  void on_cancel(OwnerId worker, wire::Tag tag) override;
  void on_worker_removed(OwnerId worker) override;
  void on_reset(const Address& peer, Cause cause) override;
  bool flush() override;
  Time deadline() const override { return std::min(next_beat_, images_.deadline()); }
  Usage usage() const override;

 private:
  using RequestId = std::pair<OwnerId, wire::Tag>;

  // Every member remembers a free for --orphan-time, and tells whoever speaks of that key.
  struct Tombstone {
    Time until;
    std::set<Address> untold;  // Only on the node that was asked to free it.
  };

  // A worker's free or listing, which every member is asked about.
  struct Round {
    std::optional<Key> freed;
    wire::Tag number = 0;
    Beats began = 0;
    std::set<Address> awaited;
    std::size_t answers = 0;
    Buffer copies;
  };

  bool reclaim(std::uint64_t bytes, std::uint64_t least) override;
  void evict();
  bool has_room_for_primary(std::uint64_t room) const;

  Dataset& dataset_for(const Key& key);
  Dataset* find_dataset(const Key& key);
  bool answer_if_freed(const Address& from, const Key& key);
  bool on_status(const Address& from, const wire::In<Status>& status);
  void on_poll(const Address& from, const wire::DatasetPoll& poll);
  void on_keep(const Address& from, const wire::KeepDataset& keep);

  bool on_open(OwnerId worker, const wire::In<wire::OpenDataset>& open);
  bool on_progress(OwnerId worker, const wire::DatasetProgress& progress);
  void wait_for_dataset(Use& use);
  std::optional<Error> objection_to_put(const Use& use) const;
  void end_use(std::map<RequestId, Use>::iterator use);

  Round* start_round(const RequestId& id);
  void free_everywhere(const Key& key);
  void forget(const Key& key);
  void send_copies(const Address& to, wire::Tag number);
  Round* find_round(wire::Tag number);
  void finish_rounds();

  void beat();
  void advance(const Key& key);

  Site site_;
  std::set<Key> changed_;
  Images images_;
  std::map<Key, Dataset> datasets_;
  std::map<RequestId, Use> uses_;
  std::map<Key, Keeper> keepers_;
  std::map<Key, Tombstone> tombstones_;
  std::map<RequestId, Round> rounds_;
  std::set<Address> asked_again_;  // In this beat.
  wire::Tag next_round_ = 1;
  Time next_beat_ = kNever;
  std::uint64_t bytes_to_reclaim_ = 0;
  std::uint64_t read_bytes_ = 0;
  bool was_draining_ = false;
};

}  // namespace plasmid::datasets
