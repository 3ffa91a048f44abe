#include "node/peers/connection.h"

#include <sys/socket.h>

#include "os/process.h"

namespace plasmid {

Connection Connection::dial(const wire::Keyring& keyring, const Address& self, const Address& peer,
                            wire::Purpose purpose, Time began, std::uint32_t peer_term) {
  return {wire::Handshake::dial(keyring, self, peer, os::unpredictable<wire::Nonce>(), purpose,
                                peer_term),
          began, nullptr};
}

Connection Connection::accept(const wire::Keyring& keyring, const Address& self, PortGuard* guard) {
  const Duration listened = guard != nullptr ? guard->listened() : Duration::max();
  return {wire::Handshake::accept(keyring, self, os::unpredictable<wire::Nonce>(), listened),
          {},
          guard};
}

// While a node is down, any user of its machine can listen on its port, take a dial, and pass the
// handshake on once the node is back. Such a connection is older than the node's listener. No two
// clocks are compared, only two lengths of time, with a margin for the clocks' rates.
bool Connection::is_older_than_listener() const {
  const Duration age = os::now() - began_;
  return age + (age / 256) > handshake_.listened();
}

// Before the Answer, since an intruder needs his socket to pass that on, but not for long after.
bool Connection::is_intercepted(int socket) const {
  return guard_ != nullptr && handshake_.awaits_proof() && !has_spoken_ &&
         guard_->is_intercepted(socket, handshake_.source());
}

Cause Connection::shake_hands(int socket, bool readable) {
  if (!handshake_.succeeded()) {
    Cause failure = readable ? read_step(socket) : Cause::kNone;
    if (is_intercepted(socket)) return Cause::kUnreachable;
    if (failure == Cause::kNone) failure = write_step(socket);
    if (failure == Cause::kNone) failure = handshake_.failure();
    if (failure != Cause::kNone || !handshake_.succeeded()) return failure;
    if (handshake_.is_dialer() && is_older_than_listener()) return Cause::kReset;
  }
  if (handshake_.encrypts()) return shake_hands_in_tls(socket);
  is_open_ = true;
  return Cause::kNone;
}

Cause Connection::read_step(int socket) {
  const MutableBytes room = handshake_.room();
  const ssize_t count = recv(socket, room.data(), room.size(), 0);
  if (count < 0) return os::would_block() ? Cause::kNone : last_failure();
  if (count == 0) return Cause::kUnreachable;
  handshake_.mark_filled(count);
  return Cause::kNone;
}

// The Proof is left for finish_handshake().
Cause Connection::write_step(int socket) {
  Buffer& outbox = handshake_.outbox();
  if (outbox.empty() || handshake_.succeeded()) return Cause::kNone;
  // Only now, since a hedge may have taken the first socket's place.
  if (handshake_.is_dialer() && !has_spoken_) handshake_.set_source(os::local_end(socket));
  const ssize_t count = ::send(socket, outbox.data(), outbox.size(), MSG_NOSIGNAL);
  if (count < 0) return os::would_block() ? Cause::kNone : last_failure();
  outbox.erase(outbox.begin(), outbox.begin() + count);
  has_spoken_ = true;
  return Cause::kNone;
}

// A connection that times out after an ICMP error also gives ECONNREFUSED, though it was accepted.
Cause Connection::last_failure() const {
  if (errno == ECONNREFUSED && !has_spoken_) return Cause::kRefused;
  return errno == ETIMEDOUT ? Cause::kSilent : Cause::kUnreachable;
}

// The peer has proved the secret by now, so only the network can make this fail.
Cause Connection::shake_hands_in_tls(int socket) {
  if (!tls_) {
    if (!finish_handshake(socket, true)) return Cause::kUnreachable;
    const Tls::Role role = handshake_.is_dialer() ? Tls::Role::kClient : Tls::Role::kServer;
    tls_ = std::make_unique<Tls>(role, handshake_.key_for_tls(), socket);
  }
  const Tls::Progress progress = tls_->shake_hands();
  is_open_ = progress == Tls::Progress::kDone;
  return progress == Tls::Progress::kFailed ? Cause::kUnreachable : Cause::kNone;
}

// A new socket has room for the whole Proof, so one send is enough.
bool Connection::finish_handshake(int socket, bool more_follows) {
  if (handshake_.outbox().empty()) return true;
  const Buffer proof = std::exchange(handshake_.outbox(), {});
  const int flags = MSG_NOSIGNAL | (more_follows ? MSG_MORE : 0);
  return ::send(socket, proof.data(), proof.size(), flags) == std::ssize(proof);
}

os::Received Connection::receive(int socket, std::span<const MutableBytes> places) {
  return tls_ ? tls_->receive(places) : os::receive_into(socket, places);
}

ssize_t Connection::send(int socket, Bytes head, std::span<const Extent> payload,
                         const os::StoreFile& store) {
  return tls_ ? tls_->send(head, payload, store.bytes())
              : os::send_from(socket, head, payload, store);
}

}  // namespace plasmid
