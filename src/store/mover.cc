#include "store/mover.h"

#include <algorithm>
#include <cstring>
#include <optional>
#include <utility>

namespace plasmid {

std::uint64_t Mover::index_oldest(std::uint64_t most) {
  const std::uint64_t indexed = cache_.index_oldest(most);
  return indexed + idle_.index_oldest(most - indexed);
}

std::vector<Copy*> Mover::movable_from(std::uint64_t offset) {
  std::vector<Copy*> copies;
  cache_.collect_from(offset, copies);
  idle_.collect_from(offset, copies);
  std::ranges::sort(copies, {}, [](const Copy* copy) { return copy->own.extent.offset; });
  return copies;
}

void Mover::begin_slide(Copy& copy, Extent hole) {
  allocator_.take(hole, hole);
  note_moved(copy, hole.offset);
  move_ = {&copy, hole.length};
  ++moves_begun_;
}

std::uint64_t Mover::slide_on(std::uint64_t bytes) {
  const Extent to = move_.copy->own.extent;
  bytes = std::min(bytes, to.length - move_.done);
  std::byte* next = memory_.subspan(to.offset + move_.done).data();
  std::memmove(next, next + move_.distance, bytes);
  move_.done += bytes;
  if (move_.done == to.length) end_move();
  return bytes;
}

void Mover::end_move() {
  const Move move = std::exchange(move_, {});
  allocator_.release({move.copy->own.extent.end(), move.distance});
}

bool Mover::slide_file(Copy& copy) {
  const std::optional<Extent> to = files_.slide_down(copy.own.extent);
  if (to) note_moved(copy, to->offset);
  return to.has_value();
}

void Mover::note_moved(Copy& copy, std::uint64_t offset) {
  copy.own.extent.offset = offset;
  (copy.is_idle() ? idle_ : cache_).index(copy);
}

}  // namespace plasmid
