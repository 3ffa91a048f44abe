#include "client/put/object_writer.h"

#include <algorithm>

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

}  // namespace

void ObjectWriter::expect(Bytes object) {
  for (std::size_t at = 0; at < std::min(object.size(), kKiB); at += kGranule) {
    __builtin_prefetch(&object[at]);
  }
}

void ObjectWriter::expect_to_fill(Extent room) {
  mapped_ = {};
  if (room.length >= kLeastToMap && room.length < kLeastForThreads) map(room);
}

// The kernel lets one thread at a time write to a file, so a node's workers would take turns.
// If the pages cannot all be mapped, a system call says why, where a copy would get a signal.
void ObjectWriter::map(Extent room) {
  mapped_at_ = round_up(room.offset, os::page_size());
  const std::uint64_t end = room.end() - (room.end() % os::page_size());
  if (end <= mapped_at_) return;
  Result<os::Mapping> pages = memory_.map_for_writing({mapped_at_, end - mapped_at_});
  if (pages && os::populate(pages->bytes())) mapped_ = std::move(*pages);
}

std::uint64_t ObjectWriter::add(Extent place, std::span<const Bytes> parts) {
  const Layout layout(place.length);
  if (layout.is_small()) return write(place.offset, Joined(parts).take(place.length));
  std::vector<std::uint64_t> sums(layout.data_blocks());
  const auto copy_blocks = [&](ObjectWriter& writer, std::size_t first, std::size_t end) {
    Joined joined(parts);
    joined.skip(first * layout.block_size());
    for (auto index = static_cast<std::uint32_t>(first); index < end; ++index) {
      const Extent block = layout.extent(index);
      sums[index] = writer.write(place.offset + block.offset, joined.take(block.length));
    }
  };
  const std::size_t in_slice = (kSliceBytes / layout.block_size()) + 1;
  std::vector<Result<>> slices(round_up(sums.size(), in_slice) / in_slice);
  // Each maps whole huge pages, as far as they are the object's.
  const auto copy_slice = [&](std::size_t slice) {
    const std::uint64_t from = place.offset + (slice * in_slice * layout.block_size());
    const std::uint64_t start = std::max(from - (from % kHugePage), place.offset);
    const std::uint64_t end = round_up(from + (in_slice * layout.block_size()), kHugePage);
    ObjectWriter own(memory_);
    own.map({start, std::min(end, place.end()) - start});
    copy_blocks(own, slice * in_slice, std::min((slice + 1) * in_slice, sums.size()));
    slices[slice] = own.finish();
  };
  if (place.length < kLeastForThreads) {
    copy_blocks(*this, 0, sums.size());
  } else if (result_) {
    const std::size_t helpers = std::min({slices.size() / 2, os::usable_cores() - 1, kMostHelpers});
    os::for_each_in_parallel(slices.size(), helpers, copy_slice);
    result_ = *std::ranges::min_element(slices, {}, [](const auto& of) { return of.has_value(); });
  }
  return write(place.offset + layout.extent(layout.root()).offset, std::as_bytes(std::span(sums)));
}

// A gap shorter than a granule can only be the padding of the object before it.
std::uint64_t ObjectWriter::write(std::uint64_t offset, Bytes bytes) {
  if (offset >= mapped_at_ && offset + bytes.size() <= mapped_at_ + mapped_.bytes().size()) {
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
