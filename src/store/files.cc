#include "store/files.h"

#include <algorithm>

namespace plasmid {
namespace {

// From this size a file is worth placing where its huge pages can be mapped as such.
constexpr std::uint64_t kLeastForHugePages = 16 * kHugePage;

}  // namespace

void Files::set_host(FileHost& host) {
  host_ = &host;
  least_length_ = round_up(allocator_.capacity() / host.most_files(), kPage);
}

std::optional<Extent> Files::allocate(std::uint64_t size) {
  const std::uint64_t length = length_for(size);
  const auto room =
      size >= kLeastForHugePages ? allocator_.allocate(length, kHugePage) : std::nullopt;
  return room ? room : allocator_.allocate(length, kPage);
}

bool Files::make(Extent room, std::uint64_t size) {
  if (!lacks_file(room)) return true;
  if (!host_->make(room, size)) return false;
  made_.insert(room.offset);
  return true;
}

std::optional<Extent> Files::slide_down(Extent room) {
  const Extent to{round_up(allocator_.hole_before(room.offset).offset, kPage), room.length};
  if (host_ == nullptr || to.offset == room.offset) return std::nullopt;
  if (!host_->move(room.offset, to.offset)) return std::nullopt;
  made_.erase(room.offset);
  made_.insert(to.offset);

  const Extent hole = allocator_.release(room);
  const std::uint64_t left_from = std::max(to.end(), room.offset);
  const Extent left{left_from, room.end() - left_from};
  allocator_.take(hole, to);
  allocator_.take({to.end(), hole.end() - to.end()}, left);
  refill(left);
  return to;
}

bool Files::refill_if_made(Extent room) {
  if (made_.erase(room.offset) == 0) return false;
  refill(room);
  return true;
}

void Files::refill(Extent room) {
  refilling_ += room.length;
  host_->refill(room);
}

void Files::on_refilled(Extent room) {
  refilling_ -= room.length;
  allocator_.release(room);
}

}  // namespace plasmid
