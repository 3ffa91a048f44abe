#include "requests/get/views.h"

#include <algorithm>
#include <bit>

#include "requests/worker.h"
#include "store/warming.h"

namespace plasmid {
namespace {

constexpr std::size_t kLargestTableKept = 4096;
constexpr std::size_t kMostReleasedAtOnce = 65536;
constexpr std::uint64_t kMostGranules = (1 << 12) - 1;

}  // namespace

bool Views::Booking::raise_to(std::size_t places, HeapBudget& heap) {
  const std::size_t booked = views_.booked_ - places_ + places;
  if (!views_.make_room_for(booked, heap)) return false;
  views_.booked_ = booked;
  places_ = places;
  return true;
}

Views::~Views() {
  for (Table& table : tables_) {
    pace_.discard(std::move(table), [](auto& entry) -> Pin& { return entry.second.copy; });
  }
}

// A table has a power of two of groups, of 15 slots and 16 bytes more, and is full at seven
// eighths.
bool Views::make_room_for(std::size_t more, HeapBudget& heap) {
  const Table& last = tables_.back();
  if (last.size() + more <= last.max_load()) return true;
  const bool is_large = last.size() > pace_.step();
  std::size_t held = 0;
  for (const Table& table : tables_) held += table.size();
  // Erasures lower max_load().
  const std::size_t wanted =
      is_large ? more + held : std::max(last.size() + more, last.bucket_count());
  const std::uint64_t groups = std::bit_ceil((wanted * 8 / 7 / 15) + 1);
  const std::uint64_t bytes = groups * (15 * sizeof(Table::value_type) + 16);
  if (!heap.take(bytes, HeapBudget::Use::kCalls)) return false;
  Table& table = is_large ? tables_.emplace_back() : tables_.back();
  table.reserve(wanted);
  // Or each view that is kept for good could keep a whole table.
  for (Table& older : std::span(tables_).first(is_large ? tables_.size() - 1 : 0)) {
    if (older.size() > kLargestTableKept) continue;
    for (auto& [offset, viewed] : std::exchange(older, {}))
      table.emplace(offset, std::move(viewed));
  }
  return true;
}

Views::Table& Views::table_for(std::uint64_t offset) {
  return *std::find_if(tables_.begin(), tables_.end() - 1,
                       [&](const Table& table) { return table.contains(offset); });
}

void Views::uncount(OwnerId owner) {
  const auto count = by_owner_.find(owner);
  if (--count->second == 0) by_owner_.erase(count);
}

void Views::uncount(std::uint64_t offset, const Viewed& viewed) {
  uncount(viewed.copy->id.owner);
  auto next = sharers_.lower_bound({offset, OwnerId{}});
  for (; next != sharers_.end() && next->first == offset; next = sharers_.erase(next))
    uncount(next->second);
}

std::uint64_t Views::add(Pin copy) {
  copy->host().count_read();
  const auto [offset, length] = copy->storage().extent;
  Viewed& viewed = table_for(offset)[offset];
  ++by_owner_[copy->id.owner];
  if (viewed.copy) {
    const OwnerId before = viewed.copy->id.owner;
    if (before == copy->id.owner || !sharers_.emplace(offset, before).second) uncount(before);
  }
  viewed.copy = std::move(copy);
  if (viewed.views++ > 0) return offset;
  viewed.began_at = admission_.closings();
  viewed.granules = length / kGranule <= kMostGranules ? (length / kGranule) & kMostGranules : 0;
  bytes_ += length;
  worker_.note_use_of({offset, length}, true);
  return offset;
}

bool Views::release(std::span<const std::uint64_t> offsets) {
  const auto warm = [&table = tables_.back()](std::span<const std::uint64_t> next) {
    for (const std::uint64_t offset : next.first(std::min(next.size(), kWarmedAtOnce))) {
      const Viewed* viewed = find_in(table, offset);
      if (viewed != nullptr && viewed->copy) prefetch_all(*viewed->copy);
    }
  };
  for (std::size_t index = 0; index < offsets.size(); ++index) {
    if (index % kWarmedAtOnce == 0) warm(offsets.subspan(index));
    const std::uint64_t offset = offsets[index];
    Table& table = table_for(offset);
    const auto found = table.find(offset);
    if (found == table.end()) return false;
    Viewed& viewed = found->second;
    if (!admission_.idle() && (viewed.views > 1 || viewed.copy->host().pins > 1)) {
      admission_.on_shared_view_ended(*viewed.copy, viewed.began_at);
    }
    viewed.began_at = admission_.closings();
    if (--viewed.views > 0) continue;
    bytes_ -= viewed.length();
    worker_.note_use_of({offset, viewed.length()}, false);
    uncount(offset, viewed);
    table.erase(found);
  }
  const auto last = tables_.end() - 1;
  tables_.erase(std::remove_if(tables_.begin(), last, std::mem_fn(&Table::empty)), last);
  Table& table = tables_.back();
  if (table.empty() && booked_ == 0 && table.bucket_count() > kLargestTableKept) table = Table();
  return true;
}

bool Views::release_all_but(const std::function<bool(Extent)>& is_read) {
  std::size_t left = kMostReleasedAtOnce;
  for (Table& table : tables_) {
    erase_if(table, [&](const Table::value_type& entry) {
      const auto& [offset, viewed] = entry;
      // The length has padding, which no view includes, but spares a look at the copy.
      if (left == 0 || is_read({offset, viewed.length()}) || is_read({offset, viewed.copy->size})) {
        return false;
      }
      --left;
      uncount(offset, viewed);
      bytes_ -= viewed.length();
      return true;
    });
  }
  return left > 0;
}

const Pin* Views::find(std::uint64_t offset) {
  const Viewed* viewed = find_in(table_for(offset), offset);
  return viewed == nullptr ? nullptr : &viewed->copy;
}

}  // namespace plasmid
