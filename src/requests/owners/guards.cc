#include "requests/owners/guards.h"

namespace plasmid {

// The holder may have been given its copy long ago, so the first ping comes sooner.
void Guards::add(PeerId holder, const membership::View& view) {
  Guard& guard = guards_[holder];
  if (guard.owners == 0 && are_kept_alive_) detector_.keep_alive(holder, true);
  if (guard.owners++ > 0 && !guard.is_absent) return;
  on_view_changed(holder, view);
  ping_at(holder, guard, context_.ticks + kAskAfter);
}

void Guards::remove(PeerId holder) {
  Guard& guard = guards_.at(holder);
  if (--guard.owners > 0) return;
  leave_alone(holder, guard);
  guards_.erase(holder);
  if (are_kept_alive_) detector_.keep_alive(holder, false);
}

void Guards::leave_alone(PeerId holder, const Guard& guard) {
  unpinged_.erase({guard.due, holder});
  warn_at_.erase(holder);
}

void Guards::ping_at(PeerId holder, Guard& guard, Ticks due) {
  leave_alone(holder, guard);
  unpinged_.emplace(guard.due = due, holder);
}

void Guards::on_answer(PeerId holder, Time asked) {
  Guard* guard = find_in(guards_, holder);
  if (guard == nullptr || asked > context_.now) return;
  const Ticks due = context_.tick_at(asked) + kPingAfter;
  if (due > guard->due) ping_at(holder, *guard, due);
}

// A holder that has restarted or come back is pinged first. Its pong tells the owners which it was.
void Guards::on_view_changed(PeerId holder, const membership::View& view) {
  Guard* guard = find_in(guards_, holder);
  const membership::Member* member = guard == nullptr ? nullptr : view.find(peers_.address(holder));
  if (member == nullptr) return;
  const bool was_absent = std::exchange(guard->is_absent, member->is_absent());
  const std::uint64_t before = std::exchange(guard->incarnation, member->record.incarnation);
  if (!guard->is_absent && (was_absent || before != guard->incarnation)) ping_at(holder, *guard, 0);
}

// The warning is repeated, since an owner that is not reading gets none. It does get the view.
std::vector<PeerId> Guards::tick() {
  std::vector<PeerId> late;
  if (idle()) return late;
  const bool are_many = guards_.size() > kMostPings * kPingAfter;
  if (std::exchange(are_kept_alive_, are_many) != are_many) {
    for (const auto& [holder, guard] : guards_) detector_.keep_alive(holder, are_many);
  }
  const std::size_t most = peers_.links().are_keepalives_prompt() ? kMostPings : guards_.size();
  for (std::size_t left = most; left > 0 && !unpinged_.empty(); --left) {
    const auto [due, holder] = *unpinged_.begin();
    if (due > context_.ticks) break;
    unpinged_.erase(unpinged_.begin());
    warn_at_[holder] = context_.ticks + kWarnAfter;
    peers_.send(holder, wire::NodePing{context_.now.time_since_epoch().count()});
  }
  for (auto& [holder, warn_at] : warn_at_) {
    if (warn_at > context_.ticks) continue;
    warn_at = context_.ticks + kAskAfter;
    late.push_back(holder);
  }
  for (const PeerId holder : late) {
    if (guards_.at(holder).is_absent) warn_at_.erase(holder);
  }
  return late;
}

}  // namespace plasmid
