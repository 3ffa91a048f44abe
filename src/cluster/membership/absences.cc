#include "cluster/membership/absences.h"

#include <algorithm>
#include <ranges>

#include "base/bytes.h"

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

// A member that has drained saves nothing more.
bool may_be_saving(const Record& record) {
  return !record.has(Record::kGone) && record.has_crashed == 0 &&
         (record.claims & Record::kDrained) == 0;
}

bool may_have_had_one_of(std::uint32_t copies, const Record& record) {
  return (record.claims & (copies == 1 ? Record::kDrained : Record::kReplaced)) == 0;
}

using Lives = std::vector<const Record*>;

// Those that were heard of, with the furthest reach first.
Lives unsettled_lives(const View& view) {
  Lives lives;
  for (const Member& member : std::views::values(view.members())) {
    if (has_fallen_silent(member) && member.is_heard_of() && reach_of(member.record) > 0)
      lives.push_back(&member.record);
  }
  for (const Record& tombstone : view.unsettled_tombstones()) lives.push_back(&tombstone);
  std::ranges::sort(lives, std::greater(), [](const Record* life) {
    return std::tuple(reach_of(*life), life->address, life->incarnation);
  });
  return lives;
}

// Whether these may have all the copies of an object, and they or the `forgetful` its only record.
// Ended lives alone hide nothing, since they hold nothing.
bool may_hide(std::span<const Record* const> fallen, std::uint32_t copies, const Lives& forgetful) {
  std::vector<std::uint64_t> holders;
  std::uint32_t saving = 0;
  bool is_any_silent = false;
  for (const Record* life : fallen) {
    if (!may_have_had_one_of(copies, *life)) continue;
    holders.push_back(checksum_of(bytes_of(life->address)));
    saving += may_be_saving(*life) ? 1 : 0;
    is_any_silent = is_any_silent || !life->has(Record::kGone);
  }
  if (!is_any_silent || holders.size() < copies) return false;
  const auto relied_on_them = [&](const Record* steward) {
    const auto is_its = [&](std::uint64_t hash) { return steward->holders.may_have(hash); };
    // What it left with too few copies may be anywhere.
    if ((steward->claims & (Record::kDrained | Record::kMadeDo)) != 0 &&
        (steward->claims & Record::kReplaced) == 0)
      return true;
    return steward->holders != wire::MemberSet{} &&
           std::ranges::count_if(holders, is_its) >= copies;
  };
  return saving >= copies || std::ranges::any_of(fallen, relied_on_them) ||
         std::ranges::any_of(forgetful, relied_on_them);
}

}  // namespace

std::vector<Address> missed(const View& view, const Subject& subject,
                            std::span<const Address> unheard) {
  std::vector<Address> needed;
  Lives fallen;
  Lives heirs;
  bool is_any_silent = false;
  for (const auto& [address, member] : view.members()) {
    const Record& record = member.record;
    const bool is_unheard = std::ranges::count(unheard, address) > 0;
    if (!member.is_absent() && (record.claims & Record::kHeir) != 0) heirs.push_back(&record);
    if (!is_unheard && (!has_fallen_silent(member) || record.stamp <= subject.stamp)) continue;
    // All who knew the claims of one that has not been heard of may have restarted.
    const bool saves_alone =
        record.counter > 0 || record.settled_from == 0
            ? subject.copies == 1 || (record.claims & (subject.claims | Record::kMadeDo)) != 0
            : record.settled_from != 0;
    if (saves_alone && may_have_had_one_of(1, record)) needed.push_back(address);
    if (!is_unheard && reach_of(record) <= subject.stamp) continue;
    fallen.push_back(&record);
    is_any_silent = is_any_silent || member.is_suspect();
  }
  for (const Record& tombstone : view.unsettled_tombstones()) {
    if (is_any_silent && reach_of(tombstone) > subject.stamp) fallen.push_back(&tombstone);
  }
  const bool is_on_record = subject.is_from_records && !may_hide(fallen, subject.copies, heirs);
  std::erase_if(fallen,
                [&](const Record* life) { return !may_have_had_one_of(subject.copies, *life); });
  for (const Record* life : fallen) {
    if (!is_on_record && fallen.size() >= subject.copies && !life->has(Record::kGone))
      needed.push_back(life->address);
  }
  std::ranges::sort(needed);
  needed.erase(std::ranges::unique(needed).begin(), needed.end());
  return needed;
}

std::size_t count_unsettled(const View& view) {
  return view.unsettled_tombstones().size() +
         std::ranges::count_if(std::views::values(view.members()), [](const Member& member) {
           return has_fallen_silent(member) && reach_of(member.record) > 0;
         });
}

bool may_be_outnumbered(const View& view, const std::function<bool(const Address&)>& is_reached) {
  std::size_t beyond = 0;
  std::size_t here = 0;
  for (const Member& member : std::views::values(view.members())) {
    if (!member.is_heard_of()) continue;
    if (is_reached ? is_reached(member.record.address) : !member.is_absent()) {
      ++here;
    } else if (may_be_saving(member.record) && member.record.settled_from != 0) {
      ++beyond;
    }
  }
  return beyond >= std::max<std::size_t>(here, 2);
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

std::uint32_t stamp_as_seen_here(const View& view, std::uint32_t stamp, const Address& maker,
                                 Time now, Duration timeout) {
  const Member* made_on = view.find(maker);
  if (made_on == nullptr) return stamp;
  const bool is_beyond =
      made_on->state() == State::kDown &&
      (made_on->record.stamp <= stamp || made_on->record.settled_from == UINT32_MAX);
  if (!is_beyond && made_on->returned_at <= now - timeout) return stamp;
  for (const Member& member : std::views::values(view.members())) {
    if (member.state() == State::kDown && member.absent_since >= made_on->absent_since - timeout)
      stamp = std::min(stamp, std::max(member.record.stamp, 1U) - 1);
  }
  return stamp;
}

// A life is settled only for the jobs for which all that have a part in them can be. Fewer lives
// never hide more.
std::optional<Settlement> next_settlement(const View& view) {
  const Lives lives = unsettled_lives(view);
  const auto is_falling = [&](const Record* life) {
    return !life->has(Record::kGone | Record::kDown);
  };
  if (std::ranges::any_of(lives, is_falling)) return std::nullopt;
  const auto beyond = std::ranges::partition_point(lives, [&](const Record* const& last) {
    return !may_hide({lives.data(), &last + 1}, 2, {});
  });
  Settlement settlement{beyond == lives.end() ? 0 : reach_of(**beyond)};
  for (const Record* life : lives) {
    if (reach_of(*life) > settlement.stamp)
      settlement.records.emplace_back(*life).settled_from = settlement.stamp;
  }
  return settlement.records.empty() ? std::nullopt : std::optional(settlement);
}

bool may_settle(const View& view, std::uint32_t stamp, const Address& self, Time forgot_until) {
  Lives lives = unsettled_lives(view);
  std::erase_if(lives, [&](const Record* life) { return reach_of(*life) <= stamp; });
  const bool has_forgotten = std::ranges::any_of(lives, [&](const Record* life) {
    return !life->has(Record::kGone) && view.find(life->address)->absent_since < forgot_until;
  });
  return !may_hide(lives, 2, has_forgotten ? Lives{&view.find(self)->record} : Lives{});
}

}  // namespace plasmid::membership
