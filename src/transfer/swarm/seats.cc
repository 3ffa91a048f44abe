#include "transfer/swarm/seats.h"

#include <algorithm>
#include <map>

namespace plasmid {
namespace {

constexpr int kStrangers = 3;

// What a seeder shows in one round trip, to all its watchers together: enough to fill a fast link,
// and little enough that the first to come does not get it all.
std::uint64_t shown_at_once(std::uint64_t size) { return std::clamp(size / 64, kMiB, 16 * kMiB); }

}  // namespace

Seats::Seat* Seats::Table::seat_of(PeerId peer) {
  const auto seat = std::ranges::find(seats, peer, &Seat::peer);
  return seat == seats.end() ? nullptr : &*seat;
}

wire::Holds Seats::Table::holds(const Copy& copy) const {
  if (!copy.is_whole()) return wire::Holds::kPart;
  return seeding && !seeding->is_over() ? wire::Holds::kSeeding : wire::Holds::kWhole;
}

bool Seats::on_watch(PeerId peer, const ObjectId& id) {
  const Copy* copy = store_.find(id);
  if (copy == nullptr || copy->layout().is_small()) {
    const bool whole = copy != nullptr && copy->is_whole();
    tell(peer, id, whole ? wire::Holds::kWhole : wire::Holds::kNothing, whole);
    return false;
  }
  Table& table = tables_.try_emplace(id, peers_).first->second;
  if (table.seats.empty() && copy->primary) table.seeding.emplace(copy->layout().data_blocks());
  const bool was_seated = table.seat_of(peer) != nullptr;
  const bool seated = was_seated || take_seat(table, *copy, peer);
  const wire::Holds holds = table.holds(*copy);
  tell(peer, id, holds, seated, introductions(table, peer));
  table.askers.add(peer);
  if (seated && !was_seated) {
    if (holds == wire::Holds::kSeeding) show_more(table, *copy, peer);
    if (copy->landed) peers_.send(peer, wire::Have{id, 0}, copy->landed->words());
  }
  return seated;
}

// A seat that is not being used goes to the newcomer, so that frozen nodes cannot hold them all.
// One that waits for this node is in use, or a slow link would come to be sending to everyone.
bool Seats::take_seat(Table& table, const Copy& copy, PeerId peer) {
  if (table.seats.size() < (copy.primary ? kAtSeeder : kAtRelay)) {
    table.seats.push_back({peer, context_.ticks});
    return true;
  }
  for (Seat& seat : table.seats) {
    if (context_.ticks - seat.last_used < kBriefly || peers_.is_suspect(seat.peer)) continue;
    if (sender_.is_serving(seat.peer, copy.id)) seat.last_used = context_.ticks;
  }
  Seat& stalest = *std::ranges::min_element(table.seats, {}, &Seat::last_used);
  if (context_.ticks - stalest.last_used < kBriefly) return false;
  tell(stalest.peer, copy.id, table.holds(copy), false);
  stalest = {peer, context_.ticks};
  return true;
}

// One who asks again has found its neighbours wanting, so it gets the next ones, and a few others.
std::vector<Address> Seats::introductions(const Table& table, PeerId peer) {
  const bool again = table.askers.contains(peer);
  std::vector<Address> others;
  for (const PeerId other : table.askers.around(peer, again ? 2 : 1)) {
    others.push_back(peers_.address(other));
  }
  for (int i = 0; again && i < kStrangers; ++i) {
    const PeerId other = table.askers.any(context_.random);
    if (other != peer) others.push_back(peers_.address(other));
  }
  return others;
}

void Seats::on_more(PeerId peer, const ObjectId& id) {
  Table* table = find_in(tables_, id);
  if (table == nullptr || table->seat_of(peer) == nullptr) return;
  // A seat can outlive its copy, and a false ref can then give the id to a small one.
  const Copy* copy = store_.find(id);
  const bool seedable = copy != nullptr && copy->is_whole() && !copy->layout().is_small();
  if (!seedable) return tell(peer, id, wire::Holds::kNothing, false);
  show_more(*table, *copy, peer);
}

void Seats::show_more(Table& table, const Copy& copy, PeerId peer) {
  std::uint64_t share = shown_at_once(copy.size) / table.seats.size();
  // A lone watcher's link is idle for a round trip after each showing, so its showings double.
  if (table.seeding && table.seats.size() == 1) {
    share = std::max(share, table.seeding->passed() * copy.layout().block_size());
  }
  std::map<std::uint32_t, std::uint64_t> words;
  for (std::uint64_t shown = 0; table.seeding && shown < share;
       shown += copy.layout().block_size()) {
    const std::optional<std::uint32_t> block = table.seeding->next();
    if (!block) break;
    words[*block / Bitmap::kWordBits] |= Bitmap::mask(*block);
  }
  if (table.holds(copy) == wire::Holds::kWhole)
    return tell(peer, copy.id, wire::Holds::kWhole, true);
  for (const auto& [index, word] : words) {
    peers_.send(peer, wire::Have{copy.id, index}, std::span(&word, 1));
  }
}

void Seats::on_grant(PeerId peer, const wire::Grant& grant) {
  Table* table = find_in(tables_, grant.object);
  if (table == nullptr) return;
  if (table->seeding) table->seeding->note_taken(grant.block);
  if (Seat* seat = table->seat_of(peer)) seat->last_used = context_.ticks;
}

void Seats::on_unwatch(PeerId peer, const ObjectId& id) {
  Table* table = find_in(tables_, id);
  if (table == nullptr) return;
  std::erase_if(table->seats, [&](const Seat& seat) { return seat.peer == peer; });
  if (store_.find(id) == nullptr) return announce_gone(id);
  if (table->seats.empty()) tables_.erase(id);
}

void Seats::on_reset(PeerId peer) {
  std::vector<ObjectId> watched;
  for (auto& [id, table] : tables_) {
    table.askers.remove(peer);
    if (table.seat_of(peer) != nullptr) watched.push_back(id);
  }
  for (const ObjectId& id : watched) on_unwatch(peer, id);
}

// Those that were turned away count on this copy too, and no grant of theirs would find it gone.
void Seats::announce_gone(const ObjectId& id) {
  const Table* table = find_in(tables_, id);
  if (table == nullptr) return;
  for (const PeerId asker : table->askers.all()) tell(asker, id, wire::Holds::kNothing, false);
  tables_.erase(id);
}

void Seats::tell(PeerId peer, const ObjectId& id, wire::Holds holds, bool seated,
                 std::span<const Address> others) {
  if (holds == wire::Holds::kNothing && store_.was_lately_freed(id)) holds = wire::Holds::kFreed;
  peers_.send(peer, wire::Holding{id, holds, seated ? 1U : 0U}, others);
}

void Seats::announce_whole(const ObjectId& id) {
  const Table* table = find_in(tables_, id);
  if (table == nullptr) return;
  for (const Seat& seat : table->seats) tell(seat.peer, id, wire::Holds::kWhole, true);
}

}  // namespace plasmid
