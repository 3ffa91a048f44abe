#include "core/push_request.h"

#include <algorithm>
#include <ranges>

namespace plasmid {

// The destination that is named is a silent one, if there is one among the last objects.
Request::Pending PushRequest::pending() const {
  PeerId to = order_->items.back().to;
  for (const auto& item : order_->items | std::views::reverse | std::views::take(kMostExamined)) {
    if (transfer_.detector().is_suspect(item.to)) to = item.to;
  }
  const bool is_scatter = order_->keep == wire::Keep::kScattered;
  return {is_scatter ? "scatter" : "push",
          {WaitReason::Kind::kDestination, to},
          order_->items.size() - order_->settled};
}

void Throttle::start() { worker_.tools().throttles.push_back(*this); }

// A worker that has few pushes of its own waits only for the queue to its chosen node.
Time Throttle::last_progress(bool has_few) const {
  if (has_few) return transfer_.pushes().last_push_ended(to_);
  Time last;
  for (const auto& [tag, request] : worker_.requests()) {
    const auto* push = dynamic_cast<const PushRequest*>(request.get());
    if (push != nullptr) last = std::max(last, push->last_progress());
  }
  return last;
}

void Throttle::flush() {
  const std::uint64_t backlog = worker_.backlog(wire::Push::kKind);
  const bool has_few = backlog < context_.settings.throttle_bytes;
  if (has_few && worker_.may_push_to(to_)) {
    unlink();
    return reply<wire::Done>({});
  }
  if (backlog < least_backlog_ && !has_few) progress_ = context_.now;
  least_backlog_ = std::min(least_backlog_, backlog);
  const auto is_stuck = [this] {
    return context_.now - progress_ >= context_.settings.full_timeout;
  };
  if (is_stuck()) progress_ = std::max(progress_, last_progress(has_few));
  if (!is_stuck()) return;
  unlink();
  reject(has_few ? too_many_abandoned(worker_.tools(), to_)
                 : too_much_pending(worker_.tools(), backlog));
}

}  // namespace plasmid
