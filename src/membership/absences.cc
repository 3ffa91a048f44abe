#include "membership/absences.h"

#include <algorithm>
#include <ranges>

namespace plasmid::membership {
namespace {

bool has_fallen_silent(const Member& member) {
  return member.is_suspect() && member.may_hold_any();
}

// It is unsettled for the jobs with a lower stamp. A tombstone's own stamp may come from a node
// that had yet to hear any other.
std::uint32_t reach_of(const Record& record) {
  return std::min(record.has(Record::kGone) ? UINT32_MAX : record.stamp, record.settled_from);
}

}  // namespace

std::vector<Address> missed(const View& view, const Subject& subject,
                            std::span<const Address> unheard) {
  std::vector<Address> needed;
  std::vector<Address> unsettled;
  for (const auto& [address, member] : view.members()) {
    const Record& record = member.record;
    const bool is_unheard = std::ranges::count(unheard, address) > 0;
    if (!is_unheard && (!has_fallen_silent(member) || record.stamp <= subject.stamp)) continue;
    // All who knew the claims of one that has not been heard of may have restarted.
    const bool saves_alone =
        member.is_heard_of()
            ? subject.copies == 1 || (record.claims & (subject.claims | Record::kMadeDo)) != 0
            : record.settled_from != 0;
    if (saves_alone) needed.push_back(address);
    if (is_unheard || reach_of(record) > subject.stamp) unsettled.push_back(address);
  }
  const bool is_any_silent = std::ranges::any_of(
      unsettled, [&](const Address& node) { return view.find(node)->is_suspect(); });
  const auto ended = std::ranges::count_if(view.unsettled_tombstones(), [&](const Record& record) {
    return is_any_silent && reach_of(record) > subject.stamp;
  });
  if (std::ssize(unsettled) + ended >= subject.copies)
    needed.insert(needed.end(), unsettled.begin(), unsettled.end());
  std::ranges::sort(needed);
  needed.erase(std::ranges::unique(needed).begin(), needed.end());
  return needed;
}

std::size_t count_unsettled(const View& view) {
  return missed(view, {.copies = 0}).size() + view.unsettled_tombstones().size();
}

std::uint32_t stamp_of_new_job(const View& view) {
  std::uint32_t last_down = 0;
  std::uint32_t first_suspect = UINT32_MAX;
  for (const Member& member : std::views::values(view.members())) {
    if (member.state() == State::kDown) {
      last_down = std::max(last_down, member.record.stamp);
    } else if (member.is_suspect()) {
      first_suspect = std::min(first_suspect, member.record.stamp);
    }
  }
  return std::min(last_down, std::max(first_suspect, 1U) - 1);
}

// A life is settled only for the jobs that no other unsettled life has a part in. Ended lives hold
// nothing, so they do not stand in each other's way.
std::optional<Settlement> next_settlement(const View& view) {
  const Record* last = nullptr;
  std::uint32_t others = 0;
  for (const Member& member : std::views::values(view.members())) {
    if (!has_fallen_silent(member) || !member.is_heard_of()) continue;
    if (!member.is_absent() && reach_of(member.record) > 0) return std::nullopt;
    const Record* record = &member.record;
    if (last == nullptr || reach_of(*record) > reach_of(*last)) std::swap(last, record);
    if (record != nullptr) others = std::max(others, reach_of(*record));
  }
  Settlement settlement{last == nullptr ? 0 : reach_of(*last)};
  for (const Record& tombstone : view.unsettled_tombstones()) {
    if (reach_of(tombstone) > settlement.stamp) settlement.records.push_back(tombstone);
    others = std::max(others, reach_of(tombstone));
  }
  if (last != nullptr && others < settlement.stamp) settlement = {others, {*last}};
  if (settlement.records.empty()) return std::nullopt;
  for (Record& record : settlement.records) record.settled_from = settlement.stamp;
  return settlement;
}

}  // namespace plasmid::membership
