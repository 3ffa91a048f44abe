#include "core/preemption.h"

#include "core/long_calls.h"

namespace plasmid {

void break_local_deadlock(WorkerTools& tools) {
  const Duration patience = tools.context.settings.full_timeout / 4;
  Scatter* youngest = nullptr;
  std::size_t waiting = 0;
  for (Scatter& call : tools.scatters) {
    if (call.held() == 0 || !call.waits_for_room()) continue;
    ++waiting;
    if (call.is_preemptible()) youngest = &call;
  }
  if (waiting < 2 || youngest == nullptr) return;
  // A put with several batches to go may be what the others are waiting for.
  const bool is_any_served = std::ranges::any_of(tools.scatters, [&](const Scatter& call) {
    return call.is_half_met() && call.served_at() + patience > tools.context.now;
  });
  // What a head lacks says nothing here, since it includes what the banker's rule asks for.
  const std::uint64_t all = 2 * tools.store.capacity();
  const Duration stalled = std::max(tools.admission.stalled_for(Admission::Rank::kWorker, all),
                                    tools.admission.stalled_for(Admission::Rank::kStaging, all));
  if (!is_any_served && stalled >= patience) youngest->preempt();
}

// Both may be waiting for a third party's free, and the put would then lose its turn for nothing.
// So it yields only when one of the two lines is about to run out of time. The margin is for the
// sender, whose next batch may have been waiting just as long for room on its own node.
bool yield_to_senders(WorkerTools& tools) {
  const Duration full_timeout = tools.context.settings.full_timeout;
  const Duration least_stall = full_timeout / 8;
  const Duration margin = std::min(tools.context.length_of(2), full_timeout / 8);
  const Duration patience = full_timeout - margin;
  Scatter* youngest = nullptr;
  for (Scatter& call : tools.scatters) {
    if (call.is_half_met() && call.served_at() + least_stall > tools.context.now) return false;
    if (call.is_local() && call.held() > 0 && call.waits_for_room() && call.is_preemptible())
      youngest = &call;
  }
  if (youngest == nullptr) return false;
  const Admission& admission = tools.admission;
  const std::uint64_t all = 2 * tools.store.capacity();
  const Duration puts = std::max(admission.stalled_for(Admission::Rank::kWorker, all),
                                 admission.stalled_for(Admission::Rank::kStaging, all));
  const Duration offers =
      admission.stalled_for(Admission::Rank::kPush, youngest->held() + admission.booked());
  if (std::max(puts, offers) < patience || std::min(puts, offers) < least_stall) return false;
  youngest->yield();
  return true;
}

// The lower node goes too in the end, since the higher one's call may be the seal of a draft.
void break_deadlock_with(WorkerTools& tools, PeerId peer, const PushQueues::Origin& offers) {
  const Settings& settings = tools.context.settings;
  const bool goes_first = settings.self > tools.transfer.peers().address(peer);
  const Duration patience = settings.full_timeout / (goes_first ? 4 : 2);
  Scatter* youngest = nullptr;
  std::uint64_t held = tools.store.staged_bytes();
  for (Scatter& call : tools.scatters) {
    if (call.served_at() + (patience / 2) > tools.context.now) continue;
    held += call.held();
    if (call.is_preemptible() && call.may_have_made(offers)) youngest = &call;
  }
  if (youngest != nullptr &&
      tools.admission.stalled_for(Admission::Rank::kPush, held) >= patience) {
    youngest->preempt();
  }
}

}  // namespace plasmid
