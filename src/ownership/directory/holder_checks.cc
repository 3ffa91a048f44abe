#include "ownership/directory/holder_checks.h"

#include <algorithm>
#include <ranges>

namespace plasmid {
namespace {

constexpr std::size_t kScannedInStep = 65'536;

}  // namespace

void HolderChecks::add(const wire::CheckHolders& request) {
  const auto [entry, is_new] = checks_.try_emplace(holders_.index_of(request.route.node));
  Check& check = entry->second;
  check.rescans = 0;
  if (!is_new && check.round == request.round) return;
  check = {request.round, {}};
  for (const HolderIndex holder : holders_.relied_on()) {
    check.awaited.emplace_back(holder, holders_.next_turn(holder));
  }
}

// The checks that are ready together share one scan.
void HolderChecks::flush() {
  const bool may_join = !is_scanning();
  for (Check& check : std::views::values(checks_)) {
    std::erase_if(check.awaited,
                  [this](const auto& probe) { return holders_.await(probe.first, probe.second); });
    if (!may_join || check.stage != Stage::kProbing || !check.awaited.empty()) continue;
    check.stage = Stage::kScanning;
    scan_from_ = 0;
  }
  if (!is_scanning()) return;
  scan_from_ = records_.for_some(
      *scan_from_, kScannedInStep,
      [this](std::uint64_t /*number*/, const Record& record) { look_at(record); });
  if (is_scanning()) return;
  std::erase_if(checks_, [this](const auto& entry) {
    const auto& [asker, check] = entry;
    if (check.stage != Stage::kScanning) return false;
    wire::append(outbox_, wire::HoldersChecked{holders_.route_to(asker), check.round});
    return true;
  });
}

void HolderChecks::look_at(const Record& record) {
  const auto is_live_primary = [this](const Location& at) {
    return at.is_known_primary() && !at.is_unreadable() && !holders_.is_down(at.holder());
  };
  if (std::ranges::any_of(record.locations, is_live_primary)) return;
  for (const Location& at : record.locations) {
    if (at.has_copy() && !at.is_known_primary() && !at.is_unreadable()) hold_back(at.holder());
  }
  for (const HolderIndex holder : unrecorded_) hold_back(holder);
}

void HolderChecks::hold_back(HolderIndex asker) {
  const auto found = checks_.find(asker);
  if (found != checks_.end() && found->second.stage == Stage::kScanning) {
    found->second.stage = Stage::kHasLastCopies;
  }
}

bool HolderChecks::needs_tick() const {
  return std::ranges::any_of(std::views::values(checks_),
                             [](const Check& check) { return check.awaited.empty(); });
}

void HolderChecks::tick() {
  for (Check& check : std::views::values(checks_)) {
    if (check.stage != Stage::kHasLastCopies) continue;
    check.stage = Stage::kProbing;
    ++check.rescans;
  }
  std::erase_if(checks_, [](const auto& entry) { return entry.second.rescans > 2 * kAskAfter; });
}

}  // namespace plasmid
