#include "transfer/peers.h"

#include "wire/peer_messages.h"

namespace plasmid {

Peers::Peers(const Context& context, Links& links) : links_(links) { id_of(context.settings.self); }

PeerId Peers::id_of(const Address& address) {
  const auto [entry, is_new] = ids_.try_emplace(address, static_cast<PeerId>(peers_.size()));
  if (is_new) {
    Peer& peer = peers_.emplace_back();
    peer.id = entry->second;
    peer.address = address;
  }
  return entry->second;
}

void Peers::on_answered(PeerId id) {
  Peer& peer = at(id);
  peer.heard = true;
  peer.silence = 0;
  peer.trouble = Cause::kSilent;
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
    if (std::exchange(peer.heard, false)) return;
    if (++peer.silence % kAskAfter == 0) send(peer.id, wire::Ping{});
    if (is_suspect(peer.id)) suspects.push_back(peer.id);
  });
  return suspects;
}

}  // namespace plasmid
