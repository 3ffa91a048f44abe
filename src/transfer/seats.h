// The serving side of a swarm: who is being told about each large object's blocks.
//
// Seats are few, which is what spares the source of a broadcast. Everyone who asks, seated or not,
// is introduced to its neighbours among those who did. A primary is a seeder: it shows each block
// to one watcher before it shows any to two, so that its link carries each block once.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "store/store.h"
#include "transfer/peers.h"
#include "transfer/trees.h"
#include "wire/peer_messages.h"

namespace plasmid {

class Seats {
 public:
  static constexpr std::size_t kAtSeeder = 8;
  static constexpr std::size_t kAtRelay = 16;

  Seats(Context& context, Peers& peers, const Store& store)
      : context_(context), peers_(peers), store_(store) {}

  void on_watch(PeerId peer, const wire::Watch& watch);
  void on_lagging(PeerId peer, const wire::In<wire::Lagging>& lagging);
  void flush();
  void on_unwatch(PeerId peer, const ObjectId& id);
  void on_reset(PeerId peer);

  // Tells the watchers of a checked block, but for those that `has_it(peer)`.
  template <class HasIt>
  void announce(const ObjectId& id, std::uint32_t block, HasIt has_it) {
    const Table* table = find_in(tables_, id);
    if (table == nullptr) return;
    const std::uint64_t word = Bitmap::mask(block);
    for (const Seat& seat : table->seats) {
      const bool is_root = block == store_.find(id)->layout().root();
      if (has_it(seat.peer) || !(is_root || (seat.stripes >> (block % kStripes)) & 1)) continue;
      peers_.send_soon(seat.peer, wire::Have{id, block / Bitmap::kWordBits}, std::span(&word, 1));
    }
  }
  void announce_whole(const ObjectId& id) { tell_all(id, wire::Holds::kWhole); }
  void announce_gone(const ObjectId& id);

  std::size_t tables() const { return tables_.size(); }

 private:
  struct Seat {
    PeerId peer;
    std::uint64_t stripes;
  };

  struct Table {
    std::vector<Seat> seats;
    Trees trees;
  };

  void tell(PeerId peer, const ObjectId& id, wire::Holds holds, bool seated,
            std::span<const Address> others = {});
  void tell_all(const ObjectId& id, wire::Holds holds);

  Context& context_;
  Peers& peers_;
  const Store& store_;
  Map<ObjectId, Table> tables_;  // Each has at least one seat taken.
};

}  // namespace plasmid
