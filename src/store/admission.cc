#include "store/admission.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/units.h"

namespace plasmid {

void Admission::submit(Claim& claim, Rank rank, Time now) {
  const bool is_first = rank == Rank::kWorker ? workers_.empty() : idle();
  if (is_first && claim.try_take()) return;
  claim.since_ = now;
  (rank == Rank::kWorker ? workers_ : pushes_).push_back(claim);
  if (blocked_ == &claim) blocked_ = nullptr;  // A new claim where an old one was.
}

bool Admission::admit_waiting(Time now) {
  bool admitted = false;
  while (!idle()) {
    List<Claim>& queue = first_queue();
    if (&queue.front() == blocked_ && store_.releases() == releases_when_blocked_) break;
    if (store_.obtainable() > obtainable_when_blocked_) last_gain_ = now;
    Claim& claim = take_front(queue);
    if (claim.try_take()) {
      admitted = true;
      last_gain_ = now;
      continue;
    }
    queue.push_front(claim);
    blocked_ = &claim;
    releases_when_blocked_ = store_.releases();
    obtainable_when_blocked_ = store_.obtainable();
  }
  return admitted;
}

void Admission::expire(Time now) {
  for (List<Claim>* queue : {&workers_, &pushes_}) {
    for_each_member(*queue, [&](Claim& claim) {
      if (now - std::max(claim.since_, last_gain_) < full_timeout_) return;
      // One that would fit has only been waiting behind one that does not.
      if (claim.try_take() || claim.give_up()) claim.unlink();
    });
  }
}

Error Admission::refusal(std::uint64_t needed, const std::string& node) const {
  if (needed > store_.capacity()) return never_fits(needed, node, store_.capacity());
  const std::uint64_t pinned = store_.used() - store_.primary_bytes() - store_.cache_bytes();
  return {ErrorCode::kStoreFull,
          fmt::format("no room for {} on {} within --full-timeout: of its {}, primary copies hold "
                      "{} and views, drafts and transfers hold {}; free objects or release views",
                      format_size(needed), node, format_size(store_.capacity()),
                      format_size(store_.primary_bytes()), format_size(pinned))};
}

}  // namespace plasmid
