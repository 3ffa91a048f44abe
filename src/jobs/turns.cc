#include "jobs/turns.h"

#include <algorithm>
#include <ranges>

#include "wire/dataset_names.h"

namespace plasmid::jobs {

bool Turns::has_room() const {
  constexpr std::uint64_t kSpareForTurn =
      96 * kKiB;  // They take a tenth of it, and their repairs more.
  const HeapBudget& heap = cluster_.tools.heap;
  const std::uint64_t spare = heap.limit() - std::min(heap.limit(), heap.used());
  return heap.is_ample() ||
         turns_.size() <
             std::max<std::uint64_t>(spare / kSpareForTurn, cluster_.context.settings.fewest_turns);
}

// Datasets have a few shares for each life, and their last cached copies depend on a steward.
bool Turns::admits(OwnerId share) {
  if (wire::has_images(share)) return true;
  if (std::exchange(hurried_, {}) != share && !has_room()) {
    make_due(share, waiting_[share]);
    return false;
  }
  forget(share);
  if (!cluster_.tools.heap.is_ample()) turns_[share] = {cluster_.context.now, cluster_.context.now};
  return true;
}

void Turns::hurry(OwnerId share) {
  if (!waiting_.contains(share) || has_room() || turns_.empty()) return;
  const auto began = [](const auto& entry) { return entry.second.began; };
  const auto longest = std::ranges::min_element(turns_, {}, began);
  if (began(*longest) == cluster_.context.now) return;
  const OwnerId ended = longest->first;
  turns_.erase(longest);
  if (const auto steward = stewards_.find(ended); steward != stewards_.end())
    rest(ended, *steward->second, true);
  hurried_ = share;
}

void Turns::rest(OwnerId share, Steward& steward, bool is_due) {
  // Only in a turn does it hear that lost objects have been freed, or that their job has ended.
  Waiting& waiting = waiting_[share] = {false, steward.is_mended() && steward.seen().lost == 0};
  if (steward.knows_all() && !steward.is_partial() && !steward.share().has_ended)
    cluster_.uncounted.set_seen(share, steward.seen());
  has_unmended_ = has_unmended_ || !waiting.is_mended;
  if (is_due) make_due(share, waiting);
  resign_(share);
}

void Turns::on_use(OwnerId share) {
  if (const auto turn = turns_.find(share); turn != turns_.end())
    turn->second.used = cluster_.context.now;
}

void Turns::make_due(OwnerId share, Waiting& waiting) {
  waiting.is_mended = false;
  if (!std::exchange(waiting.is_due, true)) due_.push_back(share);
}

void Turns::on_new_view() {
  for (auto next = waiting_.begin(); next != waiting_.end();) {
    auto& [share, waiting] = *next++;
    cluster_.shares.steward_of(share) == kSelf ? make_due(share, waiting) : forget(OwnerId{share});
  }
  for (Turn& turn : std::views::values(turns_)) turn.has_view_changed = true;
}

// A caller asks again in each tick, so a turn lasts for two. The records of a large share outweigh
// its Steward, which then stays, and makes way for another turn.
bool Turns::ends(OwnerId share, const Turn& turn) {
  constexpr std::size_t kLargeShare = 4096;
  const auto found = stewards_.find(share);
  if (found == stewards_.end() || found->second->directory().objects() > kLargeShare) return true;
  Steward& steward = *found->second;
  const Context& context = cluster_.context;
  const auto has_lasted = [&](Ticks ticks) {
    return context.now - turn.began >= context.length_of(ticks) - (context.length_of(1) / 2);
  };
  const bool is_in_use = context.now - turn.used < context.length_of(1) / 2;
  if (!has_lasted(is_in_use ? kTicksPerTimeout : kBriefly) || !steward.is_at_rest()) return false;
  if (!steward.is_mended() && !has_lasted(kAskAfter)) return false;
  rest(share, steward, turn.has_view_changed);
  return true;
}

void Turns::tick() {
  if (++ticks_ % kTicksPerTimeout == 0 && due_.empty() && std::exchange(has_unmended_, false)) {
    for (auto& [share, waiting] : waiting_) {
      if (!waiting.is_mended) make_due(share, waiting);
    }
  }
  for (auto next = turns_.begin(); next != turns_.end() && !due_.empty();)
    next = ends(next->first, next->second) ? turns_.erase(next) : std::next(next);
  for (; !due_.empty() && has_room(); due_.pop_front()) {
    const auto found = waiting_.find(due_.front());
    if (found == waiting_.end() || !found->second.is_due) continue;
    forget(due_.front());
    Share& share = *cluster_.shares.find(due_.front());
    share.idle_rounds = 0;
    appoint_(share);
  }
}

}  // namespace plasmid::jobs
