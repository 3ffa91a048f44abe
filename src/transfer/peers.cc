#include "transfer/peers.h"

#include "wire/peer_messages.h"

namespace plasmid {

Peers::Peers(const Context& context, Links& links) : context_(context), links_(links) {
  id_of(context.settings.self);
}

PeerId Peers::id_of(const Address& address) {
  const auto [entry, is_new] = ids_.try_emplace(address, static_cast<PeerId>(peers_.size()));
  if (is_new) {
    Peer& peer = peers_.emplace_back();
    peer.id = entry->second;
    peer.address = address;
  }
  return entry->second;
}

Buffer& Peers::outbox(PeerId id) {
  Buffer& out = id == kSelf ? to_self_ : links_.outbox(id);
  if (Buffer& held = at(id).held; !held.empty()) {
    extend(out, held);
    held.clear();
  }
  return out;
}

void Peers::send_piece(PeerId id, wire::Piece piece, std::uint64_t offset) {
  if (!at(id).held.empty()) outbox(id);
  links_.send_piece(id, piece, offset);
}

void Peers::on_answered(PeerId id) {
  Peer& peer = at(id);
  peer.heard = true;
  peer.silence = 0;
  peer.trouble = Cause::kSilent;
  peer.answered_at = context_.now;
  peer.is_mid_piece = false;
}

void Peers::on_payload(PeerId id) {
  on_answered(id);
  at(id).is_mid_piece = true;
}

void Peers::on_reset(PeerId id, Cause cause) {
  Peer& peer = at(id);
  peer.trouble = cause;
  peer.held.clear();
  peer.pongs = peer.pings;
  peer.is_mid_piece = false;
}

std::uint64_t Peers::ping(PeerId id) {
  send(id, wire::Ping{});
  return ++at(id).pings;
}

bool Peers::is_answering(PeerId id) const {
  return context_.now - at(id).answered_at < context_.length_of(kAskAfter);
}

bool Peers::is_behind_payload(PeerId id, std::uint64_t ping) const {
  return !has_ponged(id, ping) && is_answering(id);
}

// One reset proves nothing: it is also how two nodes that dialed each other settle on one link.
bool Peers::is_suspect(PeerId id) const {
  const Peer& peer = at(id);
  return peer.silence >= kSuspectAfter ||
         (peer.trouble != Cause::kSilent && peer.trouble != Cause::kReset);
}

std::vector<PeerId> Peers::tick() {
  std::vector<PeerId> suspects;
  for_each_member(watched_, [&](Peer& peer) {
    if (peer.waits == 0) {
      peer.silence = 0;
      peer.heard = false;
      return peer.unlink();
    }
    // A sender's pings wait behind its payload, so on a slow link it must be answered unasked.
    if (std::exchange(peer.is_mid_piece, false)) send(peer.id, wire::Ack{0});
    if (std::exchange(peer.heard, false)) return;
    if (++peer.silence % kAskAfter == 0) ping(peer.id);
    if (is_suspect(peer.id)) suspects.push_back(peer.id);
  });
  return suspects;
}

}  // namespace plasmid
