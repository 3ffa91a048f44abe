// How objects that have another node to go to leave the queues of a destination that is late.
#include "transfer/push/push_queues.h"
#include "wire/repair_messages.h"

namespace plasmid {

bool PushOrder::is_scatter_of_job() const {
  return keep == wire::Keep::kScattered && items.front().ref.is_of_job();
}

bool PushOrder::may_go_elsewhere() const { return is_scatter_of_job() || wire::is_placement(keep); }

// An owner that has found no other node insists, with another Keep. A drain has its own rules.
bool PushOrder::may_pass_over() const {
  return is_scatter_of_job() || (keep == wire::Keep::kIfRoomy && !is_handover);
}

void PushQueues::watch_for_lateness(Queue& queue) {
  Destination& to = queue.to;
  if (!to.lateness && lateness_.is_known(to.peer)) to.lateness.emplace(lateness_, to.peer);
  queue.may_pass_over = to.lateness.has_value();
}

// A refusal or a verdict may come before the destination is late.
bool PushQueues::is_reason_to_pass_over(const PushOrder& order, const PushOrder::Item& item) const {
  const Failure& why = item.failure;
  return why.code == ErrorCode::kNodeUnreachable && order.is_scatter_of_job() &&
         why.node == peers_.address(item.to) && lateness_.is_known(item.to) &&
         lateness_.may_pass_over(why);
}

std::vector<OwnerId> PushQueues::scattering_to(PeerId peer) const {
  std::vector<OwnerId> owners;
  const Destination* to = find_stable(destinations_, peer);
  if (to == nullptr) return owners;
  for (const Queue& queue : to->queues) {
    if (queue.key.keep == wire::Keep::kScattered) owners.push_back(queue.key.owner);
  }
  return owners;
}

void PushQueues::on_late(PeerId peer) {
  Destination* to = find_stable(destinations_, peer);
  if (to == nullptr) return;
  for (Queue& queue : to->queues) {
    if (queue.may_pass_over) enlist(changed_, queue);
  }
}

void PushQueues::pass_over(Queue& queue) {
  const Failure late{ErrorCode::kNodeUnreachable, Cause::kLate, peers_.address(queue.to.peer)};
  queue.may_pass_over = false;
  queue.has_cancelled = true;
  for_each_open(queue, [&](Entry& entry, bool is_offered) {
    if (!entry.order->may_pass_over()) return;
    if (is_offered) withdraw(queue, entry);
    settle(entry, late);
  });
}

}  // namespace plasmid
