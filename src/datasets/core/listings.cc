#include "datasets/core/listings.h"

#include <algorithm>
#include <ranges>

#include "jobs/audits.h"
#include "ownership/holder/shares.h"

namespace plasmid::datasets {
namespace {

// A page must cross even a slow link well before its sender seems silent.
constexpr std::uint64_t kLargestPage = 64 * kKiB;
constexpr std::uint64_t kLargestPart = 4 * kMiB;
constexpr std::uint64_t kSmallestPart = 4 * kKiB;
// A part lies in a buffer that doubles, and then in the worker's outbox.
constexpr std::uint64_t kHeapForByte = 3;
// `plasmid top` must show something while a node is silent, whatever the timeout.
constexpr Duration kLongestSilence = std::chrono::seconds(10);

Buffer without(const Set<Address>& members, Bytes copies) {
  Buffer rest;
  while (const auto message = wire::take_message(copies)) {
    const auto copy = message->as<wire::DatasetCopy>();
    if (copy && !members.contains(copy->node)) wire::append(rest, *copy);
  }
  return rest;
}

}  // namespace

// Gives as many of the bytes as there is heap for. A listing never waits for heap: it gets slower.
std::uint64_t Listings::take_heap(std::uint64_t wanted) const {
  HeapBudget& heap = site_.core().tools().heap;
  while (wanted > kSmallestPart && !heap.take(kHeapForByte * wanted, HeapBudget::Use::kReading)) {
    wanted /= 4;
  }
  return wanted;
}

bool Listings::on_request(const RequestId& id) {
  if (std::ranges::count(std::views::values(parts_), id, &Part::id) > 0) return false;
  Cursors cursors;
  const bool is_first = !between_parts_.contains(id);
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
  part.began = site_.beats();
  if (is_first) part.attendance.emplace(roster());
  part.page_bytes = static_cast<std::uint32_t>(bytes / members);
  for (const Address& member : std::views::keys(part.cursors)) {
    if (is_first) part.asked_at.emplace(member, site_.beats());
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
  site_.send(to, wire::DatasetList{request.tag, next != datasets_.end() ? 1U : 0U,
                                   roster().lives_if_current()});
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
    ++part.pages;
    if (part.attendance) part.attendance->on_answer(from, end.lives);
    if (end.has_more == 0) part.cursors.erase(from);
  }
}

void Listings::on_reset(const Address& peer, bool is_refused) {
  for (auto& [number, part] : parts_) {
    if (!part.awaited.contains(peer)) continue;
    if (!is_refused) {
      ask(number, part, peer);
    } else if (part.attendance && part.attendance->on_refused(peer)) {
      part.awaited.erase(peer);
      part.cursors.erase(peer);
      ++part.pages;
    } else {
      refused_at_.try_emplace(peer, site_.beats());
    }
  }
}

Beats Listings::patience() const {
  const Ticks ticks = roster().membership().is_caught_up() ? Detector::kVerdictAfter : kGiveUpAfter;
  return std::min(ticks_length(site_.settings().timeout, ticks), kLongestSilence) /
         site_.beat_length();
}

// None while the part waits. A member that knew of other members than this node is asked again from
// the start, since one that it did not know may have handed it copies.
std::optional<wire::Gap> Listings::conclude(wire::Tag number, Part& part) {
  const Beats now = site_.beats();
  std::vector<Address> missing;
  for (const auto& [member, news] : part.awaited) {
    const bool is_absent = site_.is_absent(member);
    if (!is_absent && now - news < patience()) return std::nullopt;
    if (!is_absent || !part.attendance) missing.push_back(member);
  }
  const std::tuple state{now, roster().version(), part.pages};
  if (std::exchange(part.concluded_at, state) == state) return std::nullopt;
  const bool has_time = part.attendance && missing.empty() && now - part.began < patience();
  Set<Address> asked_anew;
  const Attendance attendance = part.attendance.value_or(Attendance(roster()));
  for (const Address& member : part.attendance ? attendance.unheard() : std::vector<Address>()) {
    missing.push_back(member);
    const auto [asked, is_new] = part.asked_at.try_emplace(member, now);
    if (!has_time || (std::exchange(asked->second, now) == now && !is_new)) continue;
    if (is_new) part.page_bytes = 1;  // The part's heap has been shared out.
    asked_anew.insert(member);
    part.cursors[member] = std::nullopt;
    part.awaited[member] = is_new ? part.began : now;
    ask(number, part, member);
  }
  if (!asked_anew.empty()) part.copies = without(asked_anew, part.copies);
  const membership::Subject subject = jobs::subject_of({wire::kDatasetJob});
  std::ranges::copy(missed(roster().view(), subject), std::back_inserter(missing));
  const Ticks waited = (now - part.began) * site_.beat_length().count() /
                       tick_length(site_.settings().timeout).count();
  const bool is_whole_and_late = missing.empty() && now - part.began >= site_.patience();
  const bool may_end_well = !roster().membership().is_caught_up() ||
                            (!is_whole_and_late && attendance.is_worth_waiting(missing, waited));
  if (has_time && may_end_well) return std::nullopt;
  return attendance.gap(missing);
}

// A silent member is left out of the later parts too, so it costs the listing one wait.
void Listings::flush() {
  std::erase_if(refused_at_, [this](const auto& refusal) {
    if (refusal.second != site_.beats()) on_reset(refusal.first, false);
    return refusal.second != site_.beats();
  });
  for (auto next = parts_.begin(); next != parts_.end();) {
    Part& part = next->second;
    const std::optional<wire::Gap> gap = conclude(next->first, part);
    if (!gap) {
      ++next;
      continue;
    }
    for (const Address& member : std::views::keys(part.awaited)) part.cursors.erase(member);
    const wire::Rejected incomplete{0, static_cast<std::uint32_t>(ErrorCode::kNodeUnreachable)};
    if (*gap) wire::append(part.copies, incomplete, gap->text());
    const bool has_more = !part.cursors.empty();
    site_.reply(part.id.first, wire::DatasetList{part.id.second, has_more ? 1U : 0U}, part.copies);
    if (has_more) between_parts_.emplace(part.id, std::move(part.cursors));
    next = parts_.erase(next);
  }
}

}  // namespace plasmid::datasets
