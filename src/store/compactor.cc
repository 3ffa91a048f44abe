#include "store/compactor.h"

#include <algorithm>
#include <cstring>

namespace plasmid {
namespace {

// A step ends with the copy that takes it past this much, so that the node can turn to its peers.
// A long survey buys a longer step.
constexpr std::uint64_t kBytesInStep = 32 * kMiB;
constexpr std::uint64_t kBytesForEachPart = kKiB;
constexpr Duration kLeastRest = std::chrono::milliseconds(1);
constexpr Duration kRestForEachPart = std::chrono::microseconds(1);

}  // namespace

bool Compactor::step(std::uint64_t wanted, std::uint64_t least, Time now) {
  const std::vector<Part> parts = survey();
  rested_at_ = now + kLeastRest + kRestForEachPart * std::ssize(parts);
  const std::uint64_t before = moved_bytes_;
  const std::uint64_t until = before + kBytesInStep + kBytesForEachPart * parts.size();

  const std::vector<Run> stretches = stretches_of(parts);
  if (const Run run = cheapest_run(stretches, wanted); !run.empty()) {
    slide(run, until);
    return moved_bytes_ > before;
  }
  for (const Run stretch : stretches) {
    if (!cheapest_run(std::span(&stretch, 1), least).empty()) slide(stretch, until);
  }
  return moved_bytes_ > before;
}

std::vector<Compactor::Part> Compactor::survey() {
  std::vector<Part> parts;
  for (const auto& [offset, length] : store_.allocator_.holes()) {
    parts.push_back({{offset, length}, nullptr});
  }
  for (List<Copy>* unpinned : {&store_.idle_, &store_.cache_}) {
    for (Copy& copy : *unpinned) parts.push_back({copy.own.extent, &copy});
  }
  std::ranges::sort(parts, {}, [](const Part& part) { return part.extent.offset; });
  if (store_.files_.count() > 0) give_gaps_to_files(parts);
  return parts;
}

// A file starts on a page, so a hole before it that does not reach the previous page is no use.
void Compactor::give_gaps_to_files(std::vector<Part>& parts) {
  for (std::size_t i = 1; i < parts.size(); ++i) {
    Part& gap = parts[i - 1];
    Part& file = parts[i];
    if (gap.copy != nullptr || file.copy == nullptr || !file.copy->is_file) continue;
    if (gap.extent.end() != file.extent.offset || gap.extent.length >= kPage) continue;
    file.extent = {gap.extent.offset, gap.extent.length + file.extent.length};
    gap.extent.length = 0;
  }
  std::erase_if(parts, [](const Part& part) { return part.extent.length == 0; });
}

std::vector<Compactor::Run> Compactor::stretches_of(Run parts) {
  std::vector<Run> stretches;
  std::size_t first = parts.size();  // Of the holes in this stretch, as is `last`.
  std::size_t last = 0;
  for (std::size_t i = 0; i < parts.size(); ++i) {
    if (parts[i].copy == nullptr) first = std::min(first, last = i);
    if (i + 1 < parts.size() && parts[i + 1].extent.offset == parts[i].extent.end()) continue;
    if (first <= last) stretches.push_back(parts.subspan(first, last - first + 1));
    first = parts.size();
  }
  return stretches;
}

// Of the runs whose holes add up to `wanted`, the one with the fewest bytes to move.
Compactor::Run Compactor::cheapest_run(std::span<const Run> stretches, std::uint64_t wanted) {
  Run best;
  std::uint64_t best_cost = 0;
  for (const Run stretch : stretches) {
    std::uint64_t free = 0;
    for (std::size_t first = 0, last = 0; last < stretch.size(); ++last) {
      free += stretch[last].free();
      if (free < wanted) continue;
      while (first < last && free - stretch[first].free() >= wanted)
        free -= stretch[first++].free();
      const std::uint64_t cost = stretch[last].extent.end() - stretch[first].extent.offset - free;
      if (!best.empty() && cost >= best_cost) continue;
      best = stretch.subspan(first, last - first + 1);
      best_cost = cost;
    }
  }
  return best;
}

void Compactor::slide(Run run, std::uint64_t until_moved) {
  for (const auto& [from, copy] : run) {
    if (moved_bytes_ >= until_moved) return;
    if (copy == nullptr) continue;
    if (copy->is_file) return slide_file(*copy);
    const Extent to = copy->own.extent = store_.allocator_.slide_down(from);
    std::memmove(to.of(store_.memory_).data(), from.of(store_.memory_).data(), from.length);
    moved_bytes_ += from.length;
  }
}

// Nothing can follow it until the room that it has left is refilled.
void Compactor::slide_file(Copy& copy) {
  const std::optional<Extent> to = store_.files_.slide_down(copy.own.extent);
  if (!to) return;
  copy.own.extent = *to;
  moved_bytes_ += to->length;
}

}  // namespace plasmid
