#include "requests/get/gather_replies.h"

#include "requests/worker.h"

namespace plasmid {

void GatherReplies::send(wire::Tag tag, std::vector<ReadTarget>& targets, Views::Booking booking) {
  WorkerTools& tools = worker_.tools();
  const std::size_t count = targets.size();
  if (count <= tools.pace.step()) {
    const std::vector<wire::Outcome> outcomes = add_views(targets);
    return wire::append(worker_.outbox(), wire::Got{tag}, outcomes);
  }
  LongReply& reply =
      long_replies_.emplace_back(std::exchange(targets, {}), std::move(booking), tools.heap);
  begin_long_reply(reply.message, wire::Got{tag}, count);
  tools.pace.resume_later(*this);
}

std::vector<wire::Outcome> GatherReplies::add_views(std::span<ReadTarget> targets) {
  std::vector<wire::Outcome> outcomes;
  outcomes.reserve(targets.size());
  for (ReadTarget& target : targets) {
    const std::uint64_t offset = target.failure ? 0 : worker_.views().add(std::move(target.copy));
    outcomes.push_back({offset | (target.is_checked ? wire::Got::kChecked : 0), target.failure});
  }
  return outcomes;
}

void GatherReplies::flush() {
  Pace& pace = worker_.tools().pace;
  if (long_replies_.empty() || !pace.take_step(*this)) return;
  LongReply& reply = long_replies_.front();
  const std::size_t count = std::min(pace.step(), reply.targets.size() - reply.done);
  const auto outcomes = add_views(std::span(reply.targets).subspan(reply.done, count));
  extend(reply.message, std::as_bytes(std::span(outcomes)));
  reply.done += count;
  reply.booking.reduce_to(reply.targets.size() - reply.done);
  if (reply.done == reply.targets.size()) {
    send_long_reply(reply.message, worker_.outbox());
    pace.discard(std::move(reply.targets), &ReadTarget::copy);
    long_replies_.pop_front();
  }
  if (!long_replies_.empty()) pace.resume_later(*this);
}

void GatherReplies::clear() {
  for (LongReply& reply : std::exchange(long_replies_, {})) {
    worker_.tools().pace.discard(std::move(reply.targets), &ReadTarget::copy);
  }
}

}  // namespace plasmid
