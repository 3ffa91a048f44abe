#include "transfer/broadcast/uploads.h"

#include <algorithm>
#include <map>

namespace plasmid {
namespace {

constexpr int kStrangers = 3;
// Bounds the tables that one peer can keep alive. A peer that is turned away asks again when it
// starves.
constexpr std::size_t kMostSlotsForPeer = 1024;

// What a seeder shows in one round trip, to all its subscribers together: enough to fill a fast
// link, and little enough that the first to come does not get it all.
std::uint64_t shown_at_once(std::uint64_t size) { return std::clamp(size / 64, kMiB, 16 * kMiB); }

}  // namespace

void Uploads::Seeding::note_taken(std::uint32_t unit) {
  if (unit < taken_.size()) taken_.set(unit);
}

std::optional<std::uint32_t> Uploads::Seeding::next() {
  while (!is_over()) {
    const std::uint32_t unit = (first_ + passed_++) % taken_.size();
    if (!taken_.test(unit)) return unit;
  }
  return std::nullopt;
}

Uploads::Slot* Uploads::Table::slot_of(PeerId peer) {
  const auto slot = std::ranges::find(slots, peer, &Slot::peer);
  return slot == slots.end() ? nullptr : &*slot;
}

// A node that has the first object of a list is taken to have them all. A grant will find out.
bool Uploads::on_subscribe(PeerId peer, const wire::Subscribe& request, const Bitmap* landed) {
  const wire::SwarmKey key = request.swarm;
  wire::Holds holds = landed != nullptr ? wire::Holds::kPart : sender_.holds(request.first);
  const auto* slots = find_in(slots_by_peer_, peer);
  const bool is_greedy =
      slots != nullptr && slots->size() >= kMostSlotsForPeer && !slots->contains(key);
  if (is_greedy || (holds != wire::Holds::kPart && holds != wire::Holds::kWhole)) {
    tell(peer, key, holds, false);
    return false;
  }
  const bool is_seeder = holds == wire::Holds::kWhole && store_.find(request.first)->primary;
  const auto [entry, is_new] = tables_.try_emplace(key, request, Rings(peers_));
  Table& table = entry->second;
  if (is_new && is_seeder) {
    // A second seeder begins with the blocks that the first shows last.
    const bool is_second = request.wants_neighbours == 0;
    table.seeding.emplace(request.data_units, is_second ? request.data_units / 2 : 0);
  }
  if (is_seeder && table.seeding && !table.seeding->is_over()) holds = wire::Holds::kSeeding;

  const bool had_slot = table.slot_of(peer) != nullptr;
  const bool has_slot =
      had_slot || take_slot(table, peer, is_seeder ? kSlotsAtSeeder : kSlotsAtRelay, holds);
  peers_.set_rack(peer, request.rack);
  tell(peer, key, holds, has_slot,
       request.wants_neighbours != 0 ? introductions(table, peer)
                                     : std::vector<wire::Introduction>());
  table.askers.add(peer);
  if (has_slot && !had_slot) {
    slots_by_peer_[peer].insert(key);
    if (holds == wire::Holds::kSeeding) show_more(table, peer);
    if (landed != nullptr) peers_.send(peer, wire::Have{key, 0}, landed->words());
  }
  return has_slot;
}

// A slot that is not being used goes to the newcomer, so that frozen nodes cannot hold them all. A
// slot whose peer is waiting for this node's pieces counts as used. Otherwise a node with a slow
// link would end up sending to everyone. A newcomer that answers promptly shows that the link is
// not why the peer is silent.
bool Uploads::take_slot(Table& table, PeerId peer, std::size_t slots, wire::Holds holds) {
  if (table.slots.size() < slots) {
    table.slots.push_back({peer, context_.now});
    return true;
  }
  const Time idle_before = context_.now - context_.length_of(kBriefly);
  const Ticks patience = detector_.is_prompt(peer) ? 1 : kConnectWithin;
  for (Slot& slot : table.slots) {
    if (slot.last_used > idle_before || detector_.overdue(slot.peer) > patience) continue;
    if (sender_.is_serving(slot.peer)) slot.last_used = context_.now;
  }
  Slot* slot = &*std::ranges::min_element(table.slots, {}, &Slot::last_used);
  if (slot->last_used > idle_before) {
    slot = holds == wire::Holds::kPart ? slot_to_yield(table, peer) : nullptr;
  }
  if (slot == nullptr) return false;
  tell(slot->peer, table.swarm.swarm, holds, false);
  slots_by_peer_[slot->peer].erase(table.swarm.swarm);
  *slot = {peer, context_.now};
  return true;
}

// A relay never turns away its neighbour on the rings. The first nodes in a swarm are introduced to
// many who will leave for nearer ones, and would otherwise be left with no subscribers at all.
Uploads::Slot* Uploads::slot_to_yield(Table& table, PeerId newcomer) const {
  Rings rings(peers_);
  rings.add(newcomer);
  for (const Slot& slot : table.slots) rings.add(slot.peer);
  const std::vector<PeerId> nearest = rings.around(kSelf);
  const auto is_near = [&](PeerId peer) { return std::ranges::count(nearest, peer) > 0; };
  if (!is_near(newcomer)) return nullptr;
  static_assert(kSlotsAtRelay > Rings::kMostNeighbours);
  return &*std::ranges::find_if_not(table.slots, is_near, &Slot::peer);
}

// A peer that asks again is short of neighbours, so it also gets the second nearest, and a few at
// random.
std::vector<wire::Introduction> Uploads::introductions(const Table& table, PeerId peer) {
  const bool again = table.askers.contains(peer);
  std::vector<PeerId> others = table.askers.around(peer, again ? 2 : 1);
  for (int i = 0; again && i < kStrangers; ++i) others.push_back(table.askers.any(context_.random));
  std::vector<wire::Introduction> introduced;
  for (const PeerId other : others) {
    if (other != peer) introduced.push_back({peers_.address(other), peers_.rack(other)});
  }
  return introduced;
}

void Uploads::on_more(PeerId peer, wire::SwarmKey key) {
  Table* table = find_in(tables_, key);
  if (table != nullptr && table->slot_of(peer) != nullptr) show_more(*table, peer);
}

void Uploads::show_more(Table& table, PeerId peer) {
  const wire::SwarmKey key = table.swarm.swarm;
  const std::uint64_t unit_bytes = std::max<std::uint64_t>(table.swarm.unit_bytes, 1);
  const std::uint64_t bytes = shown_at_once(unit_bytes * table.swarm.data_units);
  std::uint64_t count = 1 + ((bytes / table.slots.size() - 1) / unit_bytes);
  // A lone subscriber's link is idle for a round trip after each showing, so its showings double.
  if (table.seeding && table.slots.size() == 1) {
    count = std::max<std::uint64_t>(count, table.seeding->passed());
  }
  std::map<std::uint32_t, std::uint64_t> words;
  for (; table.seeding && count > 0; --count) {
    const std::optional<std::uint32_t> unit = table.seeding->next();
    if (!unit) break;
    words[*unit / Bitmap::kWordBits] |= Bitmap::mask(*unit);
  }
  if (!table.seeding || table.seeding->is_over()) return tell(peer, key, wire::Holds::kWhole, true);
  for (const auto& [index, word] : words) peers_.send(peer, wire::Have{key, index}, {&word, 1});
}

void Uploads::on_grant(PeerId peer, const wire::Grant& grant) {
  Table* table = grant.swarm == wire::SwarmKey{} ? nullptr : find_in(tables_, grant.swarm);
  if (table == nullptr) return;
  if (table->seeding) table->seeding->note_taken(grant.unit);
  if (Slot* slot = table->slot_of(peer)) slot->last_used = context_.now;
}

// The peer stays on the rings, since one that has finished is worth being introduced to.
void Uploads::on_unsubscribe(PeerId peer, wire::SwarmKey key) {
  Table* table = find_in(tables_, key);
  if (table == nullptr || table->slot_of(peer) == nullptr) return;
  slots_by_peer_[peer].erase(key);
  std::erase_if(table->slots, [&](const Slot& slot) { return slot.peer == peer; });
  if (table->slots.empty()) tables_.erase(key);
}

void Uploads::on_reset(PeerId peer) {
  Set<wire::SwarmKey>* keys = find_in(slots_by_peer_, peer);
  if (keys == nullptr) return;
  for (const wire::SwarmKey key : std::exchange(*keys, {})) on_unsubscribe(peer, key);
  slots_by_peer_.erase(peer);
}

void Uploads::on_swarm_over(wire::SwarmKey key) {
  const Table* table = find_in(tables_, key);
  if (table == nullptr) return;
  const wire::Holds holds = sender_.holds(table->swarm.first);
  const bool is_whole = holds == wire::Holds::kWhole;
  for (const Slot& slot : table->slots) {
    tell(slot.peer, key, holds, is_whole);
    if (!is_whole) slots_by_peer_[slot.peer].erase(key);
  }
  if (!is_whole) tables_.erase(key);
}

void Uploads::tell(PeerId peer, wire::SwarmKey key, wire::Holds holds, bool has_slot,
                   std::span<const wire::Introduction> others) {
  peers_.send(peer, wire::Availability{key, holds, has_slot ? std::uint8_t{1} : std::uint8_t{0}},
              others);
}

}  // namespace plasmid
