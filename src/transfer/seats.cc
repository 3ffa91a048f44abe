#include "transfer/seats.h"

#include <algorithm>
#include <map>

namespace plasmid {

void Seats::on_watch(PeerId peer, const wire::Watch& watch) {
  const ObjectId& id = watch.object;
  const Copy* copy = store_.find(id);
  if (copy == nullptr || copy->layout().is_small()) {
    const bool whole = copy != nullptr && copy->is_whole();
    return tell(peer, id, whole ? wire::Holds::kWhole : wire::Holds::kNothing, whole);
  }
  Table& table = tables_[id];
  if (watch.stripes == 0 && copy->is_whole()) return table.trees.add(peer);
  std::erase_if(table.seats, [&](const Seat& seat) { return seat.peer == peer; });
  table.seats.push_back({peer, watch.stripes});
  tell(peer, id, copy->is_whole() ? wire::Holds::kWhole : wire::Holds::kPart, true);
  if (copy->landed) peers_.send(peer, wire::Have{id, 0}, copy->landed->words());
}

void Seats::on_lagging(PeerId peer, const wire::In<wire::Lagging>& lagging) {
  Table* table = find_in(tables_, lagging.object);
  if (table == nullptr) return;
  lagging.items.empty() ? table->trees.demote(peer) : table->trees.on_lost(peer, peers_.id_of(lagging.items[0]));
}

void Seats::flush() {
  for (auto& [id, table] : tables_) {
    for (const auto& [peer, parents] : table.trees.take_changes()) {
      const Copy* copy = store_.find(id);
      if (copy == nullptr) break;
      std::vector<Address> names;
      for (const PeerId parent : parents) names.push_back(peers_.address(parent));
      const bool is_top = std::ranges::count(parents, kSelf) > 0;
      tell(peer, id, wire::Holds::kSeeding, is_top, names);
      if (!is_top) continue;
      Bitmap shown(copy->layout().all_blocks());
      for (std::uint32_t block = 0; block < copy->layout().all_blocks(); ++block) {
        if (parents[block % kStripes] == kSelf) shown.set(block);
      }
      peers_.send(peer, wire::Have{id, 0}, shown.words());
    }
  }
}

void Seats::on_unwatch(PeerId peer, const ObjectId& id) {
  Table* table = find_in(tables_, id);
  if (table != nullptr) std::erase_if(table->seats, [&](const Seat& seat) { return seat.peer == peer; });
}

void Seats::on_reset(PeerId peer) {
  for (auto& [id, table] : tables_) {
    on_unwatch(peer, id);
    table.trees.remove(peer);
  }
}

void Seats::announce_gone(const ObjectId& id) {
  tell_all(id, wire::Holds::kNothing);
  tables_.erase(id);
}

void Seats::tell(PeerId peer, const ObjectId& id, wire::Holds holds, bool seated,
                 std::span<const Address> others) {
  peers_.send(peer, wire::Holding{id, holds, seated ? 1U : 0U}, others);
}

void Seats::tell_all(const ObjectId& id, wire::Holds holds) {
  const Table* table = find_in(tables_, id);
  if (table == nullptr) return;
  for (const Seat& seat : table->seats) tell(seat.peer, id, holds, true);
}

}  // namespace plasmid
