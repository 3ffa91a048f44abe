// The serving side of swarms. For each swarm, it knows which peers have subscribed, and tells them
// which blocks they may grant.
//
// Only a subscriber that has an upload slot is served. Slots are few, which is what spares the
// source of a broadcast. Every peer that asks, with a slot or not, is introduced to its neighbours
// among the others that have asked.
//
// A holder with a primary is a seeder. It shows every block to one subscriber before it shows any
// block to two, so that its link carries each block only once.
#pragma once

#include <optional>
#include <vector>

#include "base/containers.h"
#include "transfer/broadcast/rings.h"
#include "transfer/flow/sender.h"

namespace plasmid {

class Uploads {
 public:
  static constexpr std::size_t kSlotsAtSeeder = 8;
  static constexpr std::size_t kSlotsAtRelay = 16;

  Uploads(Context& context, Peers& peers, const Detector& detector, const Store& store,
          const Sender& sender)
      : context_(context), peers_(peers), detector_(detector), store_(store), sender_(sender) {}

  // `landed` is null unless this node is in that swarm itself. True if the peer has a slot.
  bool on_subscribe(PeerId peer, const wire::Subscribe& request, const Bitmap* landed);
  void on_unsubscribe(PeerId peer, wire::SwarmKey key);
  void on_more(PeerId peer, wire::SwarmKey key);
  void on_grant(PeerId peer, const wire::Grant& grant);
  void on_reset(PeerId peer);
  // This node has left the swarm, with all the blocks or not.
  void on_swarm_over(wire::SwarmKey key);

  template <class Visit>
  void for_each_subscriber(wire::SwarmKey key, Visit visit) {
    const Table* table = find_in(tables_, key);
    if (table == nullptr) return;
    for (const Slot& slot : table->slots) visit(slot.peer);
  }

  std::size_t tables() const { return tables_.size(); }

 private:
  // The order in which a seeder shows the blocks. A second lap shows again those that nobody took,
  // so that every block has left before any leaves twice.
  class Seeding {
   public:
    Seeding(std::uint32_t units, std::uint32_t first) : first_(first), taken_(units) {}

    bool is_over() const { return passed_ == 2 * taken_.size(); }
    std::uint32_t passed() const { return passed_; }
    void note_taken(std::uint32_t unit);
    std::optional<std::uint32_t> next();

   private:
    std::uint32_t first_;
    std::uint32_t passed_ = 0;
    Bitmap taken_;
  };

  struct Slot {
    PeerId peer;
    Time last_used;  // By the clock, since a node whose subscribers are all idle has no ticks.
  };

  struct Table {
    Slot* slot_of(PeerId peer);

    wire::Subscribe swarm;
    Rings askers;
    std::vector<Slot> slots{};
    std::optional<Seeding> seeding{};  // If the copy was a primary when it was first asked for.
  };

  bool take_slot(Table& table, PeerId peer, std::size_t slots, wire::Holds holds);
  Slot* slot_to_yield(Table& table, PeerId newcomer) const;
  std::vector<wire::Introduction> introductions(const Table& table, PeerId peer);
  void show_more(Table& table, PeerId peer);
  void tell(PeerId peer, wire::SwarmKey key, wire::Holds holds, bool has_slot,
            std::span<const wire::Introduction> others = {});

  Context& context_;
  Peers& peers_;
  const Detector& detector_;
  const Store& store_;
  const Sender& sender_;
  Map<wire::SwarmKey, Table> tables_;  // Each has at least one slot taken.
  Map<PeerId, Set<wire::SwarmKey>> slots_by_peer_;
};

}  // namespace plasmid
