#include "requests/owners/owner_port.h"

#include "ownership/holder/shares.h"
#include "requests/worker.h"

namespace plasmid {
namespace {

// Beyond this, questions to an owner are dropped, and their senders are later told to ask again.
constexpr std::size_t kMostUnread = 4 * kMiB;
// Beyond this they are dropped too, if there is no heap for them.
constexpr std::size_t kAlwaysUnread = 64 * kKiB;
// A holder may have been lost just after the ping that it answers. The pong's age, the wait for the
// next warning and the next probe must together stay under one and a half timeouts.
constexpr Ticks kOldestPong =
    (kTicksPerTimeout * 3 / 2) - 1 - kAskAfter - Detector::kProbeAfter - Detector::kPatience;

}  // namespace

void HolderProbe::start() {
  started_ = tools_.context.now;
  heard_at_ = kNever;
  if (ListHook<HolderProbe>::is_linked()) return;
  Detector& detector = tools_.transfer.detector();
  if (detector.wait(*this, {holder_}, started_)) return answer(false);
  find_or_make(tools_.holder_probes, holder_).push_back(*this);
  detector.probe_now({holder_});
}

// After a pong that is too old the holder is asked again, and has over half a timeout to answer.
// Age is measured at the first pong, or a holder whose pongs are all slow could never pass.
void HolderProbe::on_pong(Time asked) {
  Detector& detector = tools_.transfer.detector();
  if (asked >= started_) {
    heard_at_ = std::min(heard_at_, tools_.context.now);
    const Time oldest = heard_at_ - tools_.context.length_of(kOldestPong);
    if (asked >= oldest) return answer(true);
    const bool is_first = heard_at_ == tools_.context.now;
    if (is_first && detector.wait(*this, {holder_}, oldest)) return answer(false);
  }
  detector.probe_now({holder_});
}

void HolderProbe::on_stored() {
  if (tools_.transfer.detector().wait(*this, {holder_}, tools_.context.now)) answer(false);
}

// The Detector would say the same only at its next tick, since this dial may be older than the
// probe. For a node that the view has absent the answer can end a put, so it waits for that.
void HolderProbe::on_link_lost() {
  if (!ListHook<HolderProbe>::is_linked() || !believes_refusals()) return;
  if (tools_.transfer.detector().is_absent(holder_)) return;
  const Failure why = tools_.transfer.detector().blame(ErrorCode::kNodeUnreachable, holder_);
  if (why.cause == Cause::kRefused) answer(false);
}

bool HolderProbe::believes_refusals() const {
  return failed_at_ < started_ - tools_.context.settings.timeout;
}

void HolderProbe::answer(bool is_alive) {
  failed_at_ = is_alive ? Time::min() : tools_.context.now;
  ListHook<HolderProbe>::unlink();
  Detector::Wait::unlink();
  const Peers& peers = tools_.transfer.peers();
  const bool has_timed_out =
      !is_alive && tools_.transfer.detector().has_timed_out(holder_, started_);
  const wire::Route route{owner_, peers.address(holder_)};
  wire::append(tools_.links.outbox(owner_),
               wire::Probed{route, is_alive ? 1U : 0U, peers.rack(holder_), has_timed_out,
                            tools_.transfer.roster().is_absent(route.node)});
}

Buffer& OwnerPort::inbox() { return tools_.links.outbox(id_); }

bool OwnerPort::takes_from_owner(const wire::Message& message) {
  return wire::FromOwnerKinds::include(message) ||
         wire::Kinds<wire::Pong, wire::Probe, wire::Guard, wire::Lacking>::include(message);
}

bool OwnerPort::from_owner(const wire::Message& message) {
  Peers& peers = tools_.transfer.peers();
  if (is_roster_stale_) on_new_roster();
  if (const auto pong = message.as<wire::Pong>()) {
    pulse_.on_pong(pong->objects);
    return true;
  }
  if (const auto lacking = message.as<wire::Lacking>()) {
    set_lacking(*lacking);
    return true;
  }
  if (const auto probe = message.as<wire::Probe>()) {
    const PeerId holder = peers.id_of(probe->route.node);
    add_holder(holder);
    probes_.try_emplace(holder, tools_, id_, holder).first->second.start();
    return true;
  }
  if (const auto guard = message.as<wire::Guard>()) {
    const PeerId holder = peers.id_of(guard->route.node);
    add_holder(holder);
    if (guard->is_wanted != 0 && guarded_.insert(holder).second)
      tools_.guards.add(holder, tools_.transfer.roster().view());
    if (guard->is_wanted == 0 && guarded_.erase(holder) > 0) tools_.guards.remove(holder);
    return true;
  }
  if (sizeof(wire::Prefix) + message.body.size() > wire::kMostMessageBytesInFrame) return false;
  if (!wire::FromOwnerKinds::dispatch(message, [](const auto& /*decoded*/) {})) return false;
  const auto route = load<wire::Route>(message.body);
  if (route.owner != id_) return false;
  peers.send(link_for(peers.id_of(route.node), message), message);
  return true;
}

void OwnerPort::forget_spent_probes() {
  std::erase_if(probes_, [](const auto& entry) { return entry.second.is_spent(); });
}

void OwnerPort::set_lacking(const wire::Lacking& lacking) {
  tools_.lacking -= std::exchange(lacking_, lacking);
  tools_.lacking += lacking;
}

// An owner answers lookups in order, each with any number of Found and then one Listed.
PeerId OwnerPort::link_for(PeerId peer, const wire::Message& message) {
  if (!wire::Kinds<wire::Found, wire::Listed>::include(message) || lookups_.empty()) return peer;
  const PeerId link = lookups_.front();
  if (message.kind == wire::Listed::kKind) lookups_.pop_front();
  return peer_at(link) == peer ? link : peer;
}

bool OwnerPort::has_room_for(const wire::Message& message) {
  const Buffer& unread = inbox();
  if (unread.size() < kAlwaysUnread) return true;
  if (unread.size() >= kMostUnread) return false;
  return unread.size() + sizeof(wire::Prefix) + message.body.size() <= unread.capacity() ||
         tools_.heap.take(2 * unread.capacity(), HeapBudget::Use::kCalls);
}

bool OwnerPort::to_owner(PeerId link, const wire::Message& message) {
  const PeerId peer = peer_at(link);
  add_holder(peer);
  pulse_.note_use();
  if (!has_room_for(message)) {
    pulse_.note_turned_away(peer);
    return true;
  }
  if (!first_partner_ && wire::Kinds<wire::Replicate, wire::Leaving>::include(message)) {
    // Owners on many nodes may each scatter a little to one home. A small ring keeps its order.
    Roster& roster = tools_.transfer.roster();
    const bool is_small = roster.nodes().size() <= Ring::kPartners + 1;
    const std::uint64_t offset = is_small ? 0 : checksum_of(bytes_of(tools_.context.settings.self));
    first_partner_ = static_cast<std::uint32_t>(offset + roster.take_first_partner());
    has_roster_ = false;
  }
  // No repair is possible until the owner has heard of a second holder, or been asked for one.
  const bool needs_roster =
      wire::Kinds<wire::Replicate, wire::Leaving, wire::Report>::include(message);
  if (needs_roster && !std::exchange(has_roster_, true)) on_new_roster();
  const bool is_sound = wire::ToOwnerKinds::dispatch(message, [](const auto& decoded) {
    if constexpr (requires { decoded.items; }) return decoded.items.size() <= wire::kMostItems;
  });
  if (!is_sound) return false;
  // Its own bytes are passed on, since both ends may know fields that this node does not.
  auto route = load<wire::Route>(message.body);
  route.node = tools_.transfer.peers().address(peer);
  Buffer& unread = inbox();
  const std::size_t route_at = unread.size() + sizeof(wire::Prefix);
  wire::append(unread, message);
  copy_bytes(bytes_of(route), MutableBytes(unread).subspan(route_at));
  if (message.kind == wire::Lookup::kKind) lookups_.push_back(link);
  return true;
}

void OwnerPort::add_holder(PeerId peer) {
  if (holders_.insert(peer).second) tools_.owners_by_holder[peer].insert(id_);
}

// LinkLost is only a hint, so it is not queued for an owner that has stopped reading.
void OwnerPort::on_link_lost(PeerId peer) {
  if (const auto probe = probes_.find(peer); probe != probes_.end()) probe->second.on_link_lost();
  if (inbox().size() >= kMostUnread) return;
  wire::append(inbox(), wire::LinkLost{{id_, tools_.transfer.peers().address(peer)}});
}

void OwnerPort::on_overdue(PeerId peer) {
  if (!guarded_.contains(peer) || inbox().size() >= kMostUnread) return;
  wire::append(inbox(), wire::Overdue{{id_, tools_.transfer.peers().address(peer)}});
}

void OwnerPort::on_timed_out(PeerId peer) {
  const wire::Route route{id_, tools_.transfer.peers().address(peer)};
  wire::append(inbox(), wire::Probed{.route = route, .is_alive = 0, .has_timed_out = 1});
}

void OwnerPort::on_restarted(PeerId peer) {
  wire::append(inbox(), wire::Restarted{{id_, tools_.transfer.peers().address(peer)}});
}

// An owner that can make no repair needs the roster only to count what it has lost.
void OwnerPort::on_new_roster() {
  const Roster& roster = tools_.transfer.roster();
  const auto is_absent = [&](PeerId holder) {
    return holder != kSelf && roster.is_absent(tools_.transfer.peers().address(holder));
  };
  const bool is_steward = roster.shares().is_share(id_);  // It takes the node's own Ring.
  if (!has_roster_ && !is_steward) {
    if (std::ranges::none_of(holders_, is_absent)) return;
    has_roster_ = true;
  }
  is_roster_stale_ = inbox().size() >= kMostUnread;
  if (is_roster_stale_) return;
  wire::append(inbox(),
               wire::Roster{.rack = tools_.context.settings.rack,
                            .first_partner = first_partner_.value_or(0)},
               is_steward ? std::span<const wire::RosterEntry>() : roster.ring().members());
}

void OwnerPort::end() {
  for (const PeerId peer : holders_) {
    Set<OwnerId>* owners = find_in(tools_.owners_by_holder, peer);
    if (owners != nullptr && owners->erase(id_) > 0 && owners->empty())
      tools_.owners_by_holder.erase(peer);
  }
  for (const PeerId link : pulse_.askers()) holders_.insert(link);
  if (tools_.transfer.roster().shares().is_share(id_))
    holders_ = {kSelf};  // It outlives a steward.
  for (const PeerId link : std::exchange(holders_, {})) {
    tools_.transfer.peers().send(link, wire::OwnerGone{id_, 1});
  }
  set_lacking({});
  probes_.clear();
  for (const PeerId holder : std::exchange(guarded_, {})) tools_.guards.remove(holder);
}

}  // namespace plasmid
