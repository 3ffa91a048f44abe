#include "sim/checks/views.h"

namespace plasmid::sim {

using membership::Member;
using membership::State;

void Views::on_started(NodeId node, const membership::Membership& membership) {
  nodes_[node] = {&membership, membership.incarnation()};
  lives_[node].push_back(membership.incarnation());
}

// A look takes a pass over the members, so a large cluster gets few.
void Views::take(NodeId node) {
  Node& own = nodes_[node];
  // A node that is told that it is gone rejoins at once, so no look might find it gone.
  const std::uint64_t before = std::exchange(own.incarnation, own.membership->incarnation());
  if (before != own.incarnation && !removed_.contains({node, before})) {
    run_.violate("view gone", "n{} was told that it is gone, and nobody had removed it", node);
  }
  if (own.membership->has_joined()) own.joined_at = std::min(own.joined_at, run_.now());
  if (run_.now() < own.next_look) return;
  const Duration period = run_.scenario.tick() * run_.scenario.nodes / 25;
  const Time last_look = run_.now() - period;
  own.next_look = run_.now() + period;
  const membership::View& view = own.membership->view();
  for (const auto& [address, member] : view.members()) {
    const Life life{node_at(address), member.record.incarnation};
    const membership::Membership* real = nodes_[life.first].membership;
    if (real != nullptr && view.is_gone(address, real->incarnation()) &&
        !removed_.contains({life.first, real->incarnation()})) {
      run_.violate("view gone", "n{} has n{} gone, which lives", node, life.first);
    }
    if (member.state() == State::kGone) {
      own.gone.insert(life);
    } else if (member.is_heard_of() && own.gone.contains(life)) {
      run_.violate("view final", "n{} has brought n{} back from gone", node, life.first);
    }
    if (member.state() != State::kDown || member.absent_since < last_look || real == nullptr)
      continue;
    if (may_be_down({node, life.first}, member.absent_since)) continue;
    ++false_downs_;
    if (run_.scenario.kind != Kind::kMembers) continue;
    run_.violate("view down", "n{} has n{} down, without cause", node, life.first);
  }
}

// A wide cut can keep a refutation from a node that could itself reach the member.
bool Views::may_be_down(const Path& path, Time when) const {
  const Duration timeout = run_.scenario.timeout;
  const Duration least = timeout / 2;
  const Time since = when - (2 * timeout);
  return outages_.broken_since(path) <= when - least ||
         outages_.longest_break(path, since) >= least ||
         outages_.was_widely_cut(path.near, since) || outages_.was_widely_cut(path.far, since);
}

std::string Views::fault_in(NodeId node) const {
  const membership::View& view = nodes_[node].membership->view();
  for (NodeId other = 0; other < nodes_.size(); ++other) {
    const membership::Membership* real = nodes_[other].membership;
    const Member* member = view.find(address_of(other));
    const bool is_absent = member == nullptr || member->is_absent();
    if (real == nullptr ? is_absent
                        : !is_absent && !member->is_suspect() &&
                              member->record.incarnation == real->incarnation()) {
      continue;
    }
    constexpr std::array kStates{"up", "suspect", "draining", "down", "gone"};
    return fmt::format("n{} has n{}, which {}, as {}", node, other, real ? "lives" : "is dead",
                       member ? kStates.at(static_cast<std::size_t>(member->state())) : "unknown");
  }
  return {};
}

}  // namespace plasmid::sim
