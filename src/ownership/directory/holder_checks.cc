#include "ownership/directory/holder_checks.h"

#include <algorithm>
#include <ranges>

namespace plasmid {
namespace {

constexpr std::size_t kScannedInStep = 65'536;
constexpr std::size_t kMostRuns = wire::kMostItems;

}  // namespace

void HolderChecks::add(const wire::CheckHolders& request) {
  const auto [entry, is_new] = checks_.try_emplace(holders_.index_of(request.route.node));
  Check& check = entry->second;
  const bool is_repeated = !is_new && check.round == request.round;
  if (!is_repeated) check = {request.round, {}};
  check.rescans = 0;
  check.is_owed_list = true;
  check.has_unreported = request.has_unreported != 0;
  if (is_repeated) return;
  for (const HolderIndex holder : holders_.relied_on()) {
    check.awaited.emplace_back(holder, holders_.next_turn(holder));
  }
}

// A reader may be waiting, so a holder that the view suspects is not waited for.
bool HolderChecks::is_ready(Check& check) {
  std::erase_if(check.awaited,
                [this](const auto& probe) { return holders_.await(probe.first, probe.second); });
  const auto is_suspect = [this](const auto& probe) { return holders_.is_suspect(probe.first); };
  return check.stage == Stage::kProbing &&
         (check.is_late || std::ranges::all_of(check.awaited, is_suspect));
}

// The checks that are ready together share one scan.
void HolderChecks::flush() {
  const bool may_join = !is_scanning();
  for (Check& check : std::views::values(checks_)) {
    if (!is_ready(check) || !may_join) continue;
    check.stage = Stage::kScanning;
    for (const auto& [holder, turn] : check.awaited) unheard_.insert(holder);
    scan_from_ = 0;
  }
  if (!is_scanning()) return;
  scan_from_ = records_.for_some(
      *scan_from_, kScannedInStep,
      [this](std::uint64_t number, const Record& record) { look_at(number, record); });
  if (!is_scanning()) answer();
}

void HolderChecks::answer() {
  for (auto next = checks_.begin(); next != checks_.end();) {
    auto& [asker, check] = *next++;
    const wire::Route route = holders_.route_to(asker);
    if (check.has_unreported && !unsaved_.empty()) hold_back(asker);
    if (check.stage == Stage::kScanning) {
      wire::append(outbox_, wire::HoldersChecked{route, check.round});
      checks_.erase(HolderIndex{asker});
    } else if (check.stage == Stage::kHeldBack) {
      check.stage = Stage::kResting;
      if (std::exchange(check.is_owed_list, false) && unsaved_.size() <= kMostRuns)
        wire::append(outbox_, wire::Unsaved{route, check.round}, unsaved_);
    }
  }
  unheard_ = Set<HolderIndex>();
  unsaved_ = std::vector<NumberSet::Run>();
}

void HolderChecks::look_at(std::uint64_t number, const Record& record) {
  const auto is_live_primary = [this](const Location& at) {
    return at.is_known_primary() && !at.is_unreadable() && !holders_.is_down(at.holder()) &&
           !unheard_.contains(at.holder());
  };
  if (std::ranges::any_of(record.locations, is_live_primary)) return;
  const std::uint64_t word = number / NumberSet::kWordBits;
  if (unsaved_.size() <= kMostRuns && (unsaved_.empty() || unsaved_.back().first != word))
    unsaved_.push_back({word, word + 1, 0});
  unsaved_.back().bits |= std::uint64_t{1} << (number % NumberSet::kWordBits);
  for (const Location& at : record.locations) {
    if (at.has_copy() && !at.is_known_primary() && !at.is_unreadable()) hold_back(at.holder());
  }
  for (const HolderIndex holder : unrecorded_) hold_back(holder);
}

void HolderChecks::hold_back(HolderIndex asker) {
  const auto found = checks_.find(asker);
  if (found != checks_.end() && found->second.stage == Stage::kScanning) {
    found->second.stage = Stage::kHeldBack;
  }
}

void HolderChecks::tick() {
  for (Check& check : std::views::values(checks_)) {
    check.is_late = true;
    if (check.stage != Stage::kResting) continue;
    check.stage = Stage::kProbing;
    ++check.rescans;
  }
  std::erase_if(checks_, [](const auto& entry) { return entry.second.rescans > 2 * kAskAfter; });
}

}  // namespace plasmid
