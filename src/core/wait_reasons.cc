// What each kind of request is waiting for. They are together here, apart from the decisions, and
// each looks at only so many of its objects.
#include <ranges>

#include "core/drafts.h"
#include "core/gather.h"
#include "core/owner_request.h"
#include "core/push_request.h"
#include "core/stream.h"

namespace plasmid {
namespace {

using enum WaitReason::Kind;

constexpr std::size_t kMostExamined = 64;

}  // namespace

Request::Pending Gather::pending() const {
  if (AllocationRequest::is_linked()) return {"get", {kRoom}, reads_.size()};
  while (known_settled_ < reads_.size() && !reads_[known_settled_].wait_reason()) {
    ++known_settled_;
  }
  WaitReason worst;
  for (const Read& read :
       reads_ | std::views::drop(known_settled_) | std::views::take(kMostExamined)) {
    worst.consider(read.wait_reason());
  }
  return {"get", worst, unsettled_};
}

Request::Pending StreamRequest::pending() const {
  WaitReason worst{ListHook<AllocationRequest>::is_linked() ? kRoom : kNone};
  std::size_t examined = 0;
  for (auto next = reads_.begin(); next != reads_.end() && examined++ < kMostExamined; ++next) {
    worst.consider(next->first->wait_reason());
  }
  return {"stream", is_asked_ ? worst : WaitReason{}, refs_.size() - begun_ + reads_.size()};
}

Request::Pending Drafts::pending() const {
  if (AllocationRequest::is_linked()) return {staged_ ? "scatter" : "put", {kRoom}, sizes_.size()};
  return {.draft_bytes = needed_};
}

// The destination that is named is a silent one, if there is one among the last objects.
Request::Pending PushRequest::pending() const {
  PeerId to = order_->items.back().to;
  for (const auto& item : order_->items | std::views::reverse | std::views::take(kMostExamined)) {
    if (transfer_.detector().is_suspect(item.to)) to = item.to;
  }
  const bool is_scatter = order_->keep == wire::Keep::kScattered;
  return {
      is_scatter ? "scatter" : "push", {kDestination, to}, order_->items.size() - order_->settled};
}

Request::Pending OwnerRequest::pending() const { return {"request", {kOwner, owner_node_}}; }

}  // namespace plasmid
