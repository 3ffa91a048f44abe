// The serving side of a swarm. For each large object, it knows which peers are watching, and tells
// them which blocks they may grant.
//
// Only a watcher that has a seat is served. Seats are few, which is what spares the source of a
// broadcast. Every peer that asks, seated or not, is introduced to its neighbours among the others
// that have asked.
//
// A holder with a primary is a seeder. It shows every block to one watcher before it shows any
// block to two, so that its link carries each block only once.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "store/store.h"
#include "transfer/peers.h"
#include "transfer/sender.h"
#include "transfer/swarm/rings.h"
#include "transfer/swarm/seeding.h"
#include "wire/peer_messages.h"

namespace plasmid {

class Seats {
 public:
  static constexpr std::size_t kAtSeeder = 8;
  static constexpr std::size_t kAtRelay = 16;

  Seats(Context& context, Peers& peers, const Store& store, const Sender& sender)
      : context_(context), peers_(peers), store_(store), sender_(sender) {}

  // True if the peer has a seat.
  bool on_watch(PeerId peer, const ObjectId& id);
  void on_unwatch(PeerId peer, const ObjectId& id);
  void on_more(PeerId peer, const ObjectId& id);
  void on_grant(PeerId peer, const wire::Grant& grant);
  void on_reset(PeerId peer);

  // Tells the watchers of a checked block, but for those that `has_it(peer)`.
  template <class HasIt>
  void announce(const ObjectId& id, std::uint32_t block, HasIt has_it) {
    const Table* table = find_in(tables_, id);
    if (table == nullptr) return;
    const std::uint64_t word = Bitmap::mask(block);
    for (const Seat& seat : table->seats) {
      if (has_it(seat.peer)) continue;
      peers_.send_soon(seat.peer, wire::Have{id, block / Bitmap::kWordBits}, std::span(&word, 1));
    }
  }
  void announce_whole(const ObjectId& id);
  void announce_gone(const ObjectId& id);

  std::size_t tables() const { return tables_.size(); }

 private:
  struct Seat {
    PeerId peer;
    Ticks last_used;
  };

  struct Table {
    explicit Table(const Peers& peers) : askers(peers) {}

    std::vector<Seat> seats;
    Rings askers;
    std::optional<Seeding> seeding;  // If the copy was a primary when it was first watched.

    Seat* seat_of(PeerId peer);
    wire::Holds holds(const Copy& copy) const;
  };

  bool take_seat(Table& table, const Copy& copy, PeerId peer);
  std::vector<Address> introductions(const Table& table, PeerId peer);
  void show_more(Table& table, const Copy& copy, PeerId peer);
  void tell(PeerId peer, const ObjectId& id, wire::Holds holds, bool seated,
            std::span<const Address> others = {});

  Context& context_;
  Peers& peers_;
  const Store& store_;
  const Sender& sender_;
  Map<ObjectId, Table> tables_;  // Each has at least one seat taken.
};

}  // namespace plasmid
