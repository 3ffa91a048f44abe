#include "node/peers/connection.h"

#include <sys/socket.h>

#include "node/log.h"
#include "os/process.h"

namespace plasmid {
namespace {

secure::Seed new_seed() {
  secure::Seed seed;
  randombytes_buf(seed.data(), seed.size());
  return seed;
}

}  // namespace

Connection Connection::dial(const wire::Keyring& keyring, const Address& self, const Address& peer,
                            wire::Purpose purpose, Time began, std::uint32_t peer_term) {
  return {secure::Handshake::dial(keyring, self, peer, new_seed(), purpose, peer_term), began,
          nullptr};
}

Connection Connection::accept(const wire::Keyring& keyring, const Address& self, PortGuard* guard) {
  const Duration listened = guard != nullptr ? guard->listened() : Duration::max();
  return {secure::Handshake::accept(keyring, self, new_seed(), listened), {}, guard};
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
         guard_->is_intercepted(socket, handshake_.source(), handshake_.hello_digest());
}

Cause Connection::shake_hands(int socket, bool readable) {
  Cause failure = readable ? read_step(socket) : Cause::kNone;
  if (is_intercepted(socket)) return Cause::kUnreachable;
  if (failure == Cause::kNone) failure = write_step(socket);
  if (failure == Cause::kNone) failure = handshake_.failure();
  if (failure != Cause::kNone || !handshake_.succeeded()) return failure;
  if (handshake_.is_dialer() && is_older_than_listener()) return Cause::kReset;
  if (handshake_.encrypts()) records_.emplace(handshake_.take_session());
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
  // Only now, since a hedge may have taken the first socket's place.
  if (owes_hello()) handshake_.say_hello(os::local_end(socket));
  Buffer& outbox = handshake_.outbox();
  if (outbox.empty() || handshake_.succeeded()) return Cause::kNone;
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

// A new socket has room for the whole Proof, so one send is enough.
bool Connection::finish_handshake(int socket, bool more_follows) {
  if (handshake_.outbox().empty()) return true;
  const Buffer proof = std::exchange(handshake_.outbox(), {});
  const int flags = MSG_NOSIGNAL | (more_follows ? MSG_MORE : 0);
  return ::send(socket, proof.data(), proof.size(), flags) == std::ssize(proof);
}

os::Received Connection::receive(int socket, std::span<const MutableBytes> places, bool may_read) {
  if (!records_) return os::receive_into(socket, places);
  const os::Received got = records_->receive(socket, places, may_read);
  if (got.count >= 0 || errno != EBADMSG) return got;
  // Alerts know the event by this name.
  log::warn("tls_failed", "the traffic was damaged or tampered with, so the connection is closed",
            {{"host", os::remote_host_name(socket)}});
  errno = EBADMSG;
  return got;
}

ssize_t Connection::send(int socket, Bytes head, std::span<const Extent> payload,
                         const os::StoreFile& store) {
  return records_ ? records_->send(socket, head, payload, store.bytes())
                  : os::send_from(socket, head, payload, store);
}

}  // namespace plasmid
