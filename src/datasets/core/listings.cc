#include "datasets/core/listings.h"

#include <algorithm>
#include <ranges>

#include "ownership/holder/shares.h"

namespace plasmid::datasets {
namespace {

// A page must cross even a slow link well before its sender seems silent.
constexpr std::uint64_t kLargestPage = 64 * kKiB;
constexpr std::uint64_t kLargestPart = 4 * kMiB;
constexpr std::uint64_t kSmallestPart = 4 * kKiB;
// A part lies in a buffer that doubles, and then in the worker's outbox.
constexpr std::uint64_t kHeapForByte = 3;
constexpr Ticks kPatience = 12;
// `plasmid top` must show something while a node is silent, whatever the timeout.
constexpr Duration kLongestSilence = std::chrono::seconds(10);

}  // namespace

// Gives as many of the bytes as there is heap for. A listing never waits for heap: it gets slower.
std::uint64_t Listings::take_heap(std::uint64_t wanted) const {
  HeapBudget& heap = site_.core().tools().heap;
  while (wanted > kSmallestPart && !heap.take(kHeapForByte * wanted, HeapBudget::Use::kReading)) {
    wanted /= 4;
  }
  return wanted;
}

bool Listings::on_request(const RequestId& id, bool is_hasty) {
  if (std::ranges::count(std::views::values(parts_), id, &Part::id) > 0) return false;
  Cursors cursors;
  if (auto begun = between_parts_.extract(id)) {
    cursors = std::move(begun.mapped());
  } else {
    for (const Address& member : roster().everyone()) cursors.try_emplace(member);
  }
  const std::uint64_t members = cursors.size();
  const std::uint64_t bytes = take_heap(std::min(kLargestPart, members * kLargestPage));
  const wire::Tag number = next_number_++;
  Part& part = parts_
                   .try_emplace(number, id, std::move(cursors),
                                site_.core().tools().heap.promised(), kHeapForByte * bytes)
                   .first->second;
  part.is_hasty = is_hasty;
  part.page_bytes = static_cast<std::uint32_t>(bytes / members);
  for (const Address& member : std::views::keys(part.cursors)) {
    part.awaited.emplace(member, site_.beats());
    ask(number, part, member);
  }
  return true;
}

void Listings::ask(wire::Tag number, const Part& part, const Address& member) const {
  const std::optional<Key>& last = part.cursors.at(member);
  site_.send(member,
             wire::ListDatasets{number, last.value_or(Key{}), last ? 1U : 0U, part.page_bytes});
}

void Listings::end(const RequestId& id) {
  between_parts_.erase(id);
  std::erase_if(parts_, [&](const auto& entry) { return entry.second.id == id; });
}

void Listings::end_all_of(OwnerId worker) {
  std::erase_if(between_parts_, [&](const auto& entry) { return entry.first.first == worker; });
  std::erase_if(parts_, [&](const auto& entry) { return entry.second.id.first == worker; });
}

std::size_t Dataset::send_copy(const Address& to, wire::Tag tag) const {
  const Contents& contents = is_whole() ? image_->contents() : *spilled_contents_;
  const Duration idle = is_in_use() ? Duration() : site_.now() - last_use_;
  site_.send(to,
             wire::DatasetCopy{tag, key_, contents.file_bytes, idle.count(), contents.user,
                               site_.self(), is_primary()},
             contents.label);
  return sizeof(wire::DatasetCopy) + contents.label.size();
}

// A page that is not the last has at least one copy.
void Listings::send_page(const Address& to, const wire::ListDatasets& request) {
  const std::uint64_t most =
      take_heap(std::clamp<std::uint64_t>(request.most_bytes, 1, kLargestPage));
  const Shares& shares = site_.core().transfer().roster().shares();
  auto next = request.has_after != 0 ? datasets_.upper_bound(request.after) : datasets_.begin();
  for (std::uint64_t sent = 0; next != datasets_.end() && sent < most; ++next) {
    const auto& [key, dataset] = *next;
    // Its put may succeed without it, and it is then dropped though the dataset lives.
    if (!key.is_path() && shares.is_provisional(wire::named_by(key).id())) continue;
    if (dataset->is_visible() || dataset->is_fetched_anew())
      sent += dataset->send_copy(to, request.tag);
  }
  site_.send(to, wire::DatasetList{request.tag, next != datasets_.end() ? 1U : 0U});
}

void Listings::on_copy(const Address& from, const wire::In<wire::DatasetCopy>& copy) {
  const auto found = parts_.find(copy.tag);
  if (found == parts_.end() || !found->second.awaited.contains(from)) return;
  Part& part = found->second;
  std::optional<Key>& last = part.cursors.at(from);
  if (last && copy.key <= *last) return;
  last = copy.key;
  part.awaited[from] = site_.beats();
  wire::append(part.copies, copy);
}

// The member is not silent toward the parts that were asked for later: their turn has yet to come.
void Listings::on_end_of_page(const Address& from, const wire::DatasetList& end) {
  for (auto next = parts_.lower_bound(end.tag); next != parts_.end(); ++next) {
    auto& [number, part] = *next;
    const auto awaited = part.awaited.find(from);
    if (awaited == part.awaited.end()) continue;
    awaited->second = site_.beats();
    if (number != end.tag) continue;
    part.awaited.erase(awaited);
    if (end.has_more == 0) part.cursors.erase(from);
  }
}

void Listings::on_reset(const Address& peer, bool is_refused) {
  for (auto& [number, part] : parts_) {
    if (!part.awaited.contains(peer)) continue;
    if (!is_refused) {
      ask(number, part, peer);
    } else {
      part.awaited.erase(peer);
      part.cursors.erase(peer);
    }
  }
}

bool Listings::is_complete(const Part& part) const {
  const Duration longest =
      ticks_length(site_.settings().timeout, part.is_hasty ? kBriefly : kPatience);
  const Beats patience = std::min(longest, kLongestSilence) / site_.beat_length();
  return std::ranges::all_of(part.awaited, [&](const auto& entry) {
    return site_.is_absent(entry.first) || site_.beats() - entry.second >= patience;
  });
}

// A silent member is left out of the later parts too, so it costs the listing one wait.
void Listings::flush() {
  for (auto next = parts_.begin(); next != parts_.end();) {
    Part& part = next->second;
    if (!is_complete(part)) {
      ++next;
      continue;
    }
    for (const Address& member : std::views::keys(part.awaited)) part.cursors.erase(member);
    const bool has_more = !part.cursors.empty();
    site_.reply(part.id.first, wire::DatasetList{part.id.second, has_more ? 1U : 0U}, part.copies);
    if (has_more) between_parts_.emplace(part.id, std::move(part.cursors));
    next = parts_.erase(next);
  }
}

}  // namespace plasmid::datasets
