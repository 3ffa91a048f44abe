#include "node/peers/name_check.h"

#include "node/log.h"

namespace plasmid {

void NameCheck::flush(Time now, const Network& network, Core& core) {
  if (network.open_links() > 0) met_peer_at_ = std::min(met_peer_at_, now);
  Dialbacks& dialbacks = core.transfer().dialbacks();
  ask_if_in_doubt(now, network, core);
  if (const auto news = dialbacks.take_namesake()) on_namesake(now, *news, core);
  if (now >= poll_at_) give_way(now, core);
  if (has_namesake_ && core.context().draining) call_members(now, core);
}

void NameCheck::on_namesake(Time now, const wire::NameTaken& news, Core& core) {
  const Settings& settings = core.context().settings;
  const bool is_new = met_peer_at_ > now - (kTimeoutsNew * timeout_);
  is_hidden_ = is_hidden_ || (is_new && !core.transfer().dialbacks().has_proof());
  // The other's age was taken earlier, so two nodes never both find themselves the younger.
  const bool is_younger = now - settings.started_at < Duration(news.age_of_other);
  if (is_hidden_ || (is_younger && !core.is_in_use())) poll_at_ = std::min(poll_at_, now);
  if (std::exchange(has_namesake_, true)) return;
  log::warn("name_shared",
            "a peer reaches another node at this name, so calls may fail until one has stopped; "
            "give each node an --advertise of its own",
            {{"node", settings.self.to_string()}});
}

// This drain has no deadline, since nobody has asked the node to stop. What its own workers have
// made cannot be handed on, so a hidden node refuses their puts and waits for them to leave.
void NameCheck::give_way(Time now, Core& core) {
  Drain& drain = core.transfer().drain();
  const bool is_in_use = core.is_in_use();
  if (is_in_use && !is_hidden_) {
    drain.take_step(wire::Drain::kStop);
    poll_at_ = kNever;
    return;
  }
  poll_at_ = now + wire::Drain::kBetweenPolls;
  if (is_in_use) {
    if (!core.context().draining) drain.take_step(wire::Drain::kStart);
    return;
  }
  if (drain.idle()) drain.take_step(wire::Drain::kStart);
  must_stop_ = drain.take_step(wire::Drain::kPoll).objects == 0 ||
               (drain.lacks_only_nodes() && !drain.is_last_node());
}

// An owner may have any member fetch a copy from here, and that member's own dial would reach the
// namesake. A connection that this node has dialed leads here.
void NameCheck::call_members(Time now, Core& core) {
  if (must_stop_ || core.transfer().drain().idle() || now < call_at_) return;
  call_at_ = now + ticks_length(timeout_, kAskEvery);
  Peers& peers = core.transfer().peers();
  for (const Address& member : core.transfer().roster().nodes())
    peers.send(peers.id_of(member), wire::NodePing{now.time_since_epoch().count()});
}

void NameCheck::ask_if_in_doubt(Time now, const Network& network, Core& core) {
  Dialbacks& dialbacks = core.transfer().dialbacks();
  const Duration period = ticks_length(timeout_, kAskEvery);
  ask_at_ = kNever;
  const bool has_rival = core.membership().rival().seen_at > now - (2 * period);
  if (is_certain_ || (dialbacks.has_proof() && !has_rival)) {
    doubted_since_ = kNever;
    return;
  }
  // The doubt goes on, since a namesake keeps replacing this node's connections.
  if (network.open_links() == 0) return;
  doubted_since_ = std::min(doubted_since_, now);
  // Observers dial a new member unasked, and its own earlier life soon leaves the view.
  const Duration wait = dialbacks.has_proof() ? timeout_ : 2 * period;
  ask_at_ = std::max(doubted_since_ + wait, asked_at_ + period);
  if (now < ask_at_) return;
  asked_at_ = now;
  ask_at_ = now + period;
  // The members that reach a rival may be just those to which this node has no link.
  const auto members = core.transfer().roster().nodes();
  const std::size_t turn = turn_++ / 2;
  PeerId peer = kSelf;
  if (has_rival && turn_ % 2 == 0 && !members.empty())
    peer = core.transfer().peers().id_of(members[turn % members.size()]);
  if (peer == kSelf) peer = network.peer_of_open_link(turn % network.open_links());
  dialbacks.ask(spare_link_to(peer));
}

}  // namespace plasmid
