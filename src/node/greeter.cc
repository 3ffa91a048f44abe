#include "node/greeter.h"

#include <sys/socket.h>

#include <vector>

#include "node/log.h"
#include "os/random.h"
#include "os/tcp.h"
#include "wire/codec.h"

namespace plasmid {
namespace {

// Enough for every node of a large cluster to call at once.
constexpr std::size_t kMostStrangers = 4096;

// What is not a node at all, such as a scan of ports, is not worth a line.
void log_refusal(const wire::Handshake& handshake, int socket) {
  const Cause cause = handshake.failure();
  if (cause == Cause::kNone || cause == Cause::kUnreachable) return;
  const std::string from = os::remote_host(socket).to_string();
  log::warn("peer_refused",
            cause == Cause::kWrongName ? "it dialed a name that is not this node's; see --advertise"
                                       : explain(cause),
            {{"host", from.substr(0, from.rfind(':'))},
             {"its_protocol", std::to_string(handshake.dialer_version())},
             {"protocol", std::to_string(wire::kProtocolVersion)}});
}

}  // namespace

Greeter::Greeter(const Settings& settings, const wire::Key& key, os::Poller& poller, Host& host)
    : settings_(settings), key_(key), poller_(poller), host_(host) {
  if (key != wire::key_from_secret("")) return;
  sockets_ = os::SocketTable::open();
  if (sockets_) return;
  log::warn("secret_weak",
            "this kernel cannot keep other users off the port; give a --secret-file");
}

// A connection that times out after an ICMP error also gives ECONNREFUSED, though it was accepted.
Cause Greeter::Greeting::last_failure() const {
  if (errno == ECONNREFUSED && !is_connected) return Cause::kRefused;
  return errno == ETIMEDOUT ? Cause::kSilent : Cause::kUnreachable;
}

Cause Greeter::Greeting::read() {
  const MutableBytes room = handshake.room();
  const ssize_t count = recv(socket.get(), room.data(), room.size(), 0);
  if (count < 0 && os::would_block()) return Cause::kNone;
  if (count <= 0) return count < 0 ? last_failure() : Cause::kUnreachable;
  handshake.mark_filled(count);
  return Cause::kNone;
}

Cause Greeter::Greeting::write() {
  Buffer& outbox = handshake.outbox();
  if (outbox.empty() || handshake.succeeded()) return Cause::kNone;
  const ssize_t count = send(socket.get(), outbox.data(), outbox.size(), MSG_NOSIGNAL);
  if (count < 0 && !os::would_block()) return last_failure();
  outbox.erase(outbox.begin(), outbox.begin() + std::max<ssize_t>(count, 0));
  socket.watch(true, !outbox.empty());
  if (count > 0) {
    is_connected = true;
    hedge.socket = {};
  }
  return Cause::kNone;
}

void Greeter::Hedge::on_ready(bool readable, bool writable) {
  greeting.socket = std::move(socket);
  greeting.socket.hand_to(greeting);
  greeting.on_ready(readable, writable);
}

void Greeter::dial(const Address& peer, os::Fd connecting) {
  Greeting& greeting = find_or_make(
      dials_, peer, *this, std::move(connecting),
      wire::Handshake::dial(key_, settings_.self, peer, os::unpredictable<wire::Nonce>()));
  greeting.dialed = peer;
  advance(greeting, false);
}

void Greeter::accept(os::Fd socket) {
  if (strangers_.size() == kMostStrangers) strangers_.pop_front();
  Greeting& greeting = strangers_.emplace_back(
      *this, std::move(socket),
      wire::Handshake::accept(key_, settings_.self, os::unpredictable<wire::Nonce>()));
  greeting.place = std::prev(strangers_.end());
  advance(greeting, true);  // On a busy node the Hello is here already.
}

void Greeter::advance(Greeting& greeting, bool readable) {
  Cause failure = readable ? greeting.read() : Cause::kNone;
  if (failure == Cause::kNone) failure = greeting.write();
  if (failure == Cause::kNone) failure = greeting.handshake.failure();
  if (failure != Cause::kNone) return end(greeting, failure);
  if (!greeting.handshake.succeeded()) return;
  end(greeting, is_trusted(greeting.socket.get()) ? Cause::kNone : Cause::kWrongSecret);
}

// Anyone on this machine can shake hands with a node that has no secret. Root is no exception, so
// that both ends agree: a dialer that alone took the handshake for a success would try for ever.
bool Greeter::is_trusted(int socket) const {
  if (!sockets_) return true;
  const std::optional<uid_t> user = sockets_->user_at_other_end(socket);
  if (!user) return false;
  if (*user == geteuid()) return true;
  log::warn("peer_refused", "it is another user's; give both the same --secret-file",
            {{"uid", std::to_string(*user)}});
  return false;
}

void Greeter::end(Greeting& greeting, Cause failure) {
  const bool dialed = greeting.dialed.has_value();
  if (!dialed) log_refusal(greeting.handshake, greeting.socket.get());
  Greeted greeted{greeting.dialed.value_or(greeting.handshake.dialer()), std::move(greeting.socket),
                  std::move(greeting.handshake.outbox()), greeting.age};
  if (dialed) {
    dials_.erase(greeted.peer);
  } else {
    strangers_.erase(greeting.place);
  }
  if (failure == Cause::kNone) return host_.on_greeted(std::move(greeted));
  if (dialed) host_.on_dial_failed(greeted.peer, failure);
}

bool Greeter::shed_stranger() {
  if (strangers_.empty() || strangers_.front().age < kBriefly) return false;
  strangers_.pop_front();
  return true;
}

// A connection that has not opened gets a fresh hedge at each tick: TCP's own retries are too far
// apart to notice a healed network in time. The first try stays, in case the way is merely long.
void Greeter::tick() {
  for (Greeting& stranger : strangers_) ++stranger.age;
  while (!strangers_.empty() && strangers_.front().age > kTicksPerTimeout) strangers_.pop_front();
  std::vector<Greeting*> late;
  for (auto& [peer, dial] : dials_) {
    if (++dial->age >= kSuspectAfter) late.push_back(dial.get());
    if (dial->age == 1 || dial->handshake.outbox().empty()) continue;
    dial->hedge.socket = {poller_, os::dial_tcp(peer, unacknowledged_limit(settings_.timeout)),
                          dial->hedge};
    if (dial->hedge.socket) dial->hedge.socket.watch(true, true);
  }
  for (Greeting* dial : late) end(*dial, Cause::kSilent);
}

}  // namespace plasmid
