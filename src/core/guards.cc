#include "core/guards.h"

namespace plasmid {

// The holder may have been given its copy long ago, so the first ping comes sooner.
void Guards::add(PeerId holder) {
  Guard& guard = guards_[holder];
  if (guard.owners++ == 0) guard.expect_proof_at(context_.ticks + kAskAfter);
}

void Guards::remove(PeerId holder) {
  if (--guards_.at(holder).owners == 0) guards_.erase(holder);
}

void Guards::on_pong(PeerId holder, Time asked) {
  Guard* guard = find_in(guards_, holder);
  if (guard == nullptr || asked > context_.now) return;
  const Ticks due = context_.tick_at(asked) + kPingAfter;
  if (due > guard->due) guard->expect_proof_at(due);
}

// The warning is repeated, since an owner that is not reading gets none.
std::vector<PeerId> Guards::tick() {
  std::vector<PeerId> late;
  if (idle()) return late;
  peers_.send_staggered([&] {
    for (auto& [holder, guard] : guards_) {
      if (guard.due <= context_.ticks && !std::exchange(guard.is_pinged, true)) {
        peers_.send(holder, wire::NodePing{context_.now.time_since_epoch().count()});
      }
      if (guard.warn_at > context_.ticks) continue;
      guard.warn_at = context_.ticks + kAskAfter;
      late.push_back(holder);
    }
  });
  return late;
}

}  // namespace plasmid
