#include "datasets/relocator.h"

#include <algorithm>
#include <functional>

namespace plasmid::datasets {
namespace {

constexpr std::size_t kMostHoles = 1024;
// A search looks at every dataset, and a request that waits is tried again and again.
constexpr Duration kRestForEachDataset = std::chrono::microseconds(10);

std::uint64_t whole_pages_of(Extent hole) {
  const std::uint64_t end = hole.end() / kPage * kPage;
  return end - std::min(end, round_up(hole.offset, kPage));
}

// From the end of the store downward, those that take more than every hole above them.
std::vector<Extent> holes_to_fill(const Allocator& allocator) {
  std::vector<Extent> holes = allocator.largest_holes(kMostHoles);
  std::ranges::sort(holes, std::greater(), &Extent::offset);
  std::vector<Extent> growing;
  for (const Extent hole : holes) {
    if (growing.empty() || whole_pages_of(hole) > whole_pages_of(growing.back())) {
      growing.push_back(hole);
    }
  }
  return growing;
}

}  // namespace

bool Relocator::ask_for_move() {
  if (is_asked_ || site_.now() < rests_until_) return is_asked_;
  is_asked_ = find_move().has_value();
  if (!is_asked_) rests_until_ = site_.now() + (kRestForEachDataset * std::ssize(datasets_));
  return is_asked_;
}

std::optional<Key> Relocator::begin_move() {
  const std::optional<Move> move = std::exchange(is_asked_, false) ? find_move() : std::nullopt;
  if (!move) return std::nullopt;
  datasets_.at(move->key).begin_move(site_.core().store().reserve_at(move->hole, move->room));
  return move->key;
}

std::optional<Relocator::Move> Relocator::find_move() const {
  if (datasets_.empty()) return std::nullopt;
  const std::vector<Extent> holes = holes_to_fill(site_.core().store().allocator());
  std::optional<Move> move;
  std::uint64_t lowest = site_.core().store().capacity();
  for (const auto& [key, dataset] : datasets_) {
    const std::optional<Extent> room = dataset.movable_room();
    if (!room || room->offset >= lowest) continue;
    const auto hole = std::ranges::lower_bound(holes, room->length, {}, whole_pages_of);
    if (hole == holes.end() || hole->offset < room->offset) continue;
    lowest = room->offset;
    move = {key, *hole, {(hole->end() / kPage * kPage) - room->length, room->length}};
  }
  return move;
}

}  // namespace plasmid::datasets
