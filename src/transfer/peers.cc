#include "transfer/peers.h"

#include "wire/peer_messages.h"

namespace plasmid {

Peers::Peers(const Context& context, Links& links) : context_(context), links_(links) {
  id_of(context.settings.self);
}

PeerId Peers::id_of(const Address& address) {
  const auto [entry, is_new] = ids_.try_emplace(address, static_cast<PeerId>(peers_.size()));
  if (is_new) peers_.emplace_back(context_, entry->second, address);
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

void Peers::on_heard(PeerId id) {
  Peer& peer = at(id);
  peer.silence.on_heard();
  peer.heard = context_.ticks;
  peer.trouble = Cause::kSilent;
}

void Peers::on_reply(PeerId id, Time asked) {
  at(id).silence.note_round_trip(asked);
  on_heard(id);
}

void Peers::on_payload(PeerId id) {
  on_heard(id);
  at(id).is_mid_piece = true;
}

void Peers::on_piece(PeerId id, Time granted) {
  on_proof(id, granted);
  on_heard(id);
  at(id).is_mid_piece = false;
}

void Peers::on_connected(PeerId id, Ticks handshake_age) {
  Peer& peer = at(id);
  peer.silence.on_connected(handshake_age);
  peer.heard = context_.ticks;
  peer.trouble = Cause::kSilent;
}

void Peers::on_pong(PeerId id) {
  Peer& peer = at(id);
  peer.silence.on_answered(++peer.pongs);
  on_heard(id);
}

// A lost ping is replaced at once: after a cut, there is no time left to wait for the next.
void Peers::on_reset(PeerId id, Cause cause) {
  Peer& peer = at(id);
  peer.trouble = cause;
  peer.held.clear();
  peer.is_mid_piece = false;
  peer.silence.on_reset();
  const bool lost_a_ping = std::exchange(peer.pongs, peer.pings) < peer.pings;
  if (lost_a_ping && peer.waits > 0) ping(id);
}

std::uint64_t Peers::ping(PeerId id) {
  Peer& peer = at(id);
  send(id, wire::Ping{});
  peer.silence.on_asked(++peer.pings);
  return peer.pings;
}

// Suspicion costs a transfer its place, so even an old answer puts it off. And one reset proves
// nothing: it is also how two nodes that dialed each other settle on one link.
bool Peers::is_suspect(PeerId id) const {
  const Peer& peer = at(id);
  return std::min(peer.silence.length(), context_.ticks - peer.heard) >= kSuspectAfter ||
         is_given_up(id) || (peer.trouble != Cause::kSilent && peer.trouble != Cause::kReset);
}

std::vector<PeerId> Peers::tick() {
  std::vector<PeerId> doubted;
  for_each_member(watched_, [&](Peer& peer) {
    if (peer.watches == 0) {
      peer.silence.restart();
      return peer.unlink();
    }
    if (peer.is_dial_put_off) return;
    // A sender's pings wait behind its payload, so on a slow link it must be answered unasked.
    if (std::exchange(peer.is_mid_piece, false)) send(peer.id, wire::Ack{0});
    peer.silence.tick();
    if (is_doubted(peer.id)) doubted.push_back(peer.id);
  });
  return doubted;
}

void Peers::ask_the_quiet() {
  for (const Peer& peer : watched_) {
    if (!peer.is_dial_put_off && peer.silence.is_time_to_ask(backoff(peer.id))) ping(peer.id);
  }
}

}  // namespace plasmid
