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

void Throttle::flush() {
  const std::uint64_t backlog = worker_.backlog(wire::Push::kKind);
  const bool has_few = backlog < context_.settings.throttle_bytes;
  if (has_few && worker_.may_push_to(to_)) {
    unlink();
    return reply<wire::Done>({});
  }
  const Time stuck_since = std::max(asked_at_, transfer_.pushes().last_push_ended());
  if (context_.now - stuck_since < context_.settings.full_timeout) return;
  unlink();
  reject(has_few ? too_many_abandoned(worker_.tools(), to_)
                 : too_much_pending(worker_.tools(), backlog));
}

}  // namespace plasmid
