#include "client/put/object_writer.h"

#include <algorithm>
#include <array>

#include "base/layout.h"
#include "os/process.h"

namespace plasmid {
namespace {

constexpr std::uint64_t kMostPending = 256 * kKiB;  // What stays in cache.
constexpr std::uint64_t kLeastToMap = 512 * kKiB;
// One core copies far more slowly than memory allows, so a larger object is shared among threads.
constexpr std::uint64_t kLeastForThreads = 32 * kMiB;
constexpr std::uint64_t kSliceBytes = 8 * kMiB;
constexpr std::size_t kMostHelpers = 15;

// Reads parts as if they were one buffer.
class Joined {
 public:
  explicit Joined(std::span<const Bytes> parts) : parts_(parts) {}

  // Returns a view of the source if one part has all the bytes, and otherwise a copy that is valid
  // until the next call.
  Bytes take(std::uint64_t length) {
    const Bytes first = take_at_most(length);
    if (first.size() == length) return first;
    seam_.assign(first.begin(), first.end());
    while (seam_.size() < length) {
      const Bytes more = take_at_most(length - seam_.size());
      seam_.insert(seam_.end(), more.begin(), more.end());
    }
    return seam_;
  }

  void skip(std::uint64_t length) {
    while (length > 0) length -= take_at_most(length).size();
  }

 private:
  Bytes take_at_most(std::uint64_t length) {
    for (; rest_.empty() && !parts_.empty(); parts_ = parts_.subspan(1)) rest_ = parts_.front();
    const Bytes taken = rest_.first(std::min(length, rest_.size()));
    rest_ = rest_.subspan(taken.size());
    return taken;
  }

  std::span<const Bytes> parts_;
  Bytes rest_;
  std::vector<std::byte> seam_;
};

Buffer copy_of(std::span<const Bytes> parts, Extent extent) {
  Joined joined(parts);
  joined.skip(extent.offset);
  const Bytes bytes = joined.take(extent.length);
  return {bytes.begin(), bytes.end()};
}

// A large object on its way into the store. The pages that it has to itself are written through a
// mapping. Its two ends share their pages with neighbours, so they are kept aside.
struct MappedObject {
  Layout layout;
  std::span<const Bytes> source;
  Buffer head;
  os::Mapping pages;
  Buffer tail;

  void copy_and_hash(std::size_t first_block, std::span<std::uint64_t> sums) const {
    const std::array<Bytes, 3> stored_parts{head, pages.bytes(), tail};
    const std::uint64_t start = first_block * layout.block_size();
    Joined given(source);
    Joined stored(stored_parts);
    given.skip(start);
    stored.skip(start);
    for (std::size_t i = 0; i < sums.size(); ++i) {
      const Extent block = layout.extent(static_cast<std::uint32_t>(first_block + i));
      const Bytes bytes = given.take(block.length);
      if (const Extent part = in_pages(block); part.length > 0) {
        pages.write(part.offset,
                    bytes.subspan(part.offset + head.size() - block.offset, part.length));
      }
      sums[i] = checksum_of(stored.take(block.length));
    }
    pages.drop_resident(in_pages({start, sums.size() * layout.block_size()}));
  }

  // The part of the mapping that holds this part of the object.
  Extent in_pages(Extent part) const {
    const auto place = [this](std::uint64_t at) {
      return std::min(at - std::min(at, head.size()), pages.bytes().size());
    };
    return {place(part.offset), place(part.end()) - place(part.offset)};
  }
};

}  // namespace

void ObjectWriter::expect(Bytes object) {
  for (std::size_t at = 0; at < std::min(object.size(), kKiB); at += kGranule) {
    __builtin_prefetch(&object[at]);
  }
}

// The kernel lets one thread at a time write to a file, so a node's workers would take turns.
// If the pages cannot all be mapped, a system call says why, where a copy would get a signal.
void ObjectWriter::expect_to_fill(Extent room) {
  mapped_ = {};
  if (room.length < kLeastToMap || room.length >= kLeastForThreads) return;
  mapped_at_ = round_up(room.offset, os::page_size());
  const std::uint64_t end = room.end() - (room.end() % os::page_size());
  Result<os::Mapping> pages = memory_.map_for_writing({mapped_at_, end - mapped_at_});
  if (pages && os::populate(pages->bytes())) mapped_ = std::move(*pages);
}

std::uint64_t ObjectWriter::add(std::uint64_t offset, Bytes object) {
  if (Layout(object.size()).is_small()) return write(offset, object);
  return add_joined(offset, object.size(), std::span(&object, 1));
}

std::uint64_t ObjectWriter::add_joined(std::uint64_t offset, std::uint64_t size,
                                       std::span<const Bytes> parts) {
  if (size >= kLeastForThreads) return add_in_parallel(offset, size, parts);
  const Layout layout(size);
  Joined joined(parts);
  std::vector<std::uint64_t> sums(layout.data_blocks());
  for (std::uint32_t index = 0; index < sums.size(); ++index) {
    const Extent block = layout.extent(index);
    sums[index] = write(offset + block.offset, joined.take(block.length));
  }
  if (layout.is_small()) return sums.front();
  return write(offset + layout.extent(layout.root()).offset, std::as_bytes(std::span(sums)));
}

// The kernel lets one thread at a time write to a file, so the threads copy through a mapping.
std::uint64_t ObjectWriter::add_in_parallel(std::uint64_t offset, std::uint64_t size,
                                            std::span<const Bytes> parts) {
  if (!result_) return 0;
  const std::uint64_t head = round_up(offset, os::page_size()) - offset;
  const std::uint64_t tail = (offset + size) % os::page_size();
  Result<os::Mapping> pages = memory_.map_for_writing({offset + head, size - head - tail});
  if (!pages) {
    result_ = fail(pages.error());
    return 0;
  }
  const Layout layout(size);
  const MappedObject object{layout, parts, copy_of(parts, {0, head}), std::move(*pages),
                            copy_of(parts, {size - tail, tail})};
  std::vector<std::uint64_t> sums(layout.data_blocks());
  const std::size_t blocks_in_slice = (kSliceBytes / layout.block_size()) + 1;
  const std::size_t slices = (sums.size() + blocks_in_slice - 1) / blocks_in_slice;
  const std::size_t helpers = std::min({slices / 2, os::usable_cores() - 1, kMostHelpers});
  os::for_each_in_parallel(slices, helpers, [&](std::size_t slice) {
    const std::size_t first = slice * blocks_in_slice;
    const std::span rest = std::span(sums).subspan(first);
    // If the connection has ended meanwhile, the writes below fail too.
    std::ignore = memory_.while_writable(
        [&] { object.copy_and_hash(first, rest.first(std::min(rest.size(), blocks_in_slice))); });
  });
  write(offset, object.head);
  write(offset + size - tail, object.tail);
  return write(offset + layout.extent(layout.root()).offset, std::as_bytes(std::span(sums)));
}

// A gap shorter than a granule can only be the padding of the object before it.
std::uint64_t ObjectWriter::write(std::uint64_t offset, Bytes bytes) {
  if (offset >= mapped_at_ && offset + bytes.size() < mapped_at_ + mapped_.bytes().size()) {
    const MutableBytes place = mapped_.bytes().subspan(offset - mapped_at_, bytes.size());
    // If the connection has ended, the room may be another's by now.
    std::uint64_t checksum = 0;
    const auto copy_and_hash = [&] {
      copy_bytes(bytes, place);
      checksum = checksum_of(place);
    };
    if (result_) result_ = memory_.while_writable(copy_and_hash);
    return checksum;
  }
  const std::uint64_t gap = offset - (pending_at_ + pending_.size());
  if (pending_.empty() || gap >= kGranule || pending_.size() + bytes.size() > kMostPending) {
    flush();
    pending_at_ = offset;
  }
  pending_.resize(offset - pending_at_);
  extend(pending_, bytes);
  return checksum_of(Bytes(pending_).last(bytes.size()));
}

void ObjectWriter::flush() {
  if (result_ && !pending_.empty()) result_ = memory_.write(pending_at_, pending_);
  pending_.clear();
}

Result<> ObjectWriter::finish() {
  flush();
  mapped_ = {};
  return std::exchange(result_, {});
}

}  // namespace plasmid
