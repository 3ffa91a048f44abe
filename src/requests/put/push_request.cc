#include "requests/put/push_request.h"

#include <algorithm>
#include <ranges>

#include "requests/put/scatter.h"

namespace plasmid {
namespace {

std::vector<PushOrder::Item> one_item(const Ref& ref, PeerId to) {
  std::vector<PushOrder::Item> items;
  items.push_back({ref, to});
  return items;
}

// A destination that cannot hear from this node takes the owners here for dead.
Failure failure_of(const PushOrder::Item& item, Time since, WorkerTools& tools) {
  if (item.failure.code != ErrorCode::kOwnerDied || !item.failure.is_silence()) return item.failure;
  Worker* worker = find_stable(tools.workers, item.ref.id.owner);
  OwnerPort* owner = worker == nullptr ? nullptr : worker->owner();
  if (owner == nullptr || owner->pulse().was_silent_since(since)) return item.failure;
  return {ErrorCode::kNodeUnreachable, Cause::kSilent, tools.transfer.peers().address(item.to)};
}

}  // namespace

PushRequest::PushRequest(Worker& worker, wire::Tag tag, std::span<const Ref> refs, PeerId to)
    : PushRequest(worker, tag, one_item(refs.front(), to), wire::Keep::kCache,
                  worker.tools().context.now) {
  order_->items.reserve(refs.size());
  order_->intake =
      std::make_unique<PushOrder::Intake>(worker.handling(), refs, worker.tools().heap.promised());
}

void PushRequest::start() {
  if (const auto* scatter = worker_.find_request<Scatter>(order_->scatter))
    order_->due = scatter->due();
  transfer_.pushes().start(order_);
}

std::vector<wire::Outcome> PushRequest::next_outcomes(std::size_t most) {
  const std::size_t count = std::min(most, order_->items.size() - answered_);
  std::vector<wire::Outcome> outcomes;
  outcomes.reserve(count);
  for (const PushOrder::Item& item : std::span(order_->items).subspan(answered_, count)) {
    outcomes.push_back({0, failure_of(item, order_->since, worker_.tools())});
  }
  answered_ += count;
  return outcomes;
}

void PushRequest::on_done() {
  auto* scatter = order_->scatter != 0 ? worker_.find_request<Scatter>(order_->scatter) : nullptr;
  if (order_->keep == wire::Keep::kScattered) {
    for (const PushOrder::Item& item : order_->items) {
      if (item.failure.code == ErrorCode::kNodeUnreachable && scatter != nullptr)
        scatter->on_failed_at(item.to);
      if (item.failure) continue;
      worker_.open_puts().on_stored(item.ref.id);
      if (scatter != nullptr && item.to != kSelf) scatter->on_stored_at(item.to, item.ref.id);
    }
  }
  if (scatter != nullptr) scatter->on_sent();
  flush();
}

void PushRequest::flush() {
  Pace& pace = worker_.tools().pace;
  const std::size_t count = order_->items.size();
  if (wire::is_placement(order_->keep)) return reply<wire::Placed>(next_outcomes(count));
  if (count <= pace.step()) return reply<wire::Done>(next_outcomes(count));
  if (!pace.take_step(*this)) return;
  if (answered_ == 0) begin_long_reply(long_reply_, wire::Done{tag_}, count);
  const std::vector<wire::Outcome> outcomes = next_outcomes(pace.step());
  extend(long_reply_, std::as_bytes(std::span(outcomes)));
  if (answered_ < count) return pace.resume_later(*this);
  send_long_reply(long_reply_, outbox());
  mark_answered();
}

// The destination that is named is a silent one, if there is one among the last objects.
Request::Pending PushRequest::pending() const {
  PeerId to = order_->items.back().to;
  for (const auto& item : order_->items | std::views::reverse | std::views::take(kMostExamined)) {
    if (transfer_.detector().is_suspect(item.to)) to = item.to;
  }
  const bool is_scatter = order_->keep == wire::Keep::kScattered;
  return {is_scatter ? "scatter" : "push",
          {WaitReason::Kind::kDestination, to},
          order_->size() - order_->settled};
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
