#include "node/peers/greeter.h"

#include <vector>

#include "node/log.h"
#include "os/tcp.h"
#include "wire/codec.h"

namespace plasmid {
namespace {

// Enough for every node of a large cluster to call at once.
constexpr std::size_t kMostStrangers = 4096;
// A node sends its Hello as soon as it has connected, however long the path.
constexpr Duration kFairTimeForHello = std::chrono::milliseconds(100);
// Hedges for every dial of a large cluster can fill the very link that is holding those dials up.
// Each hedge that wins shows that a cut has ended, so the rest follow within a few round trips.
constexpr std::size_t kHedgesInTick = 16;
constexpr std::size_t kHedgesForASuccess = 4;

// What is not a node at all, such as a scan of ports, is not worth a line.
void log_refusal(const secure::Handshake& handshake, int socket) {
  const Cause cause = handshake.failure();
  if (cause == Cause::kNone || cause == Cause::kUnreachable || cause == Cause::kNoMember) return;
  log::warn("peer_refused",
            cause == Cause::kWrongName ? "it dialed a name that is not this node's; see --advertise"
            : cause == Cause::kOtherCluster ? "it is a node of another cluster"
                                            : explain(cause),
            {{"host", os::remote_host_name(socket)},
             {"its_protocol", std::to_string(handshake.peer_version())},
             {"protocol", std::to_string(wire::kProtocolVersion)}});
}

}  // namespace

Greeter::Greeter(const Settings& settings, const wire::Keyring& keyring, os::Poller& poller,
                 Host& host, const Address& listening)
    : settings_(settings),
      keyring_(keyring),
      poller_(poller),
      host_(host),
      guard_(listening, settings.self) {
  if (!keyring.accepts(wire::key_from_secret(""))) return;
  sockets_ = os::SocketTable::open();
  if (sockets_) return;
  log::warn("secret_weak",
            "this kernel cannot keep other users off the port; give a --secret-file");
}

void Greeter::Hedge::on_ready(bool readable, bool writable) {
  greeting.socket = std::move(socket);
  greeting.socket.hand_to(greeting);
  greeting.greeter.hedge_some(kHedgesForASuccess);
  greeting.on_ready(readable, writable);
}

void Greeter::dial(const Endpoint& peer, os::Fd connecting, Time began, std::uint32_t peer_term) {
  Greeting& greeting = find_or_make(
      dials_, peer, *this, std::move(connecting),
      Connection::dial(keyring_, settings_.self, peer.first, peer.second, began, peer_term));
  greeting.dialed = peer;
  advance(greeting, false);
}

void Greeter::accept(os::Fd socket) {
  if (strangers_.size() == kMostStrangers) strangers_.pop_front();
  Greeting& greeting = strangers_.emplace_back(
      *this, std::move(socket), Connection::accept(keyring_, settings_.self, &guard_));
  greeting.place = std::prev(strangers_.end());
  advance(greeting, true);  // On a busy node the Hello is here already.
}

void Greeter::advance(Greeting& greeting, bool readable) {
  Connection& connection = greeting.connection;
  const bool had_spoken = connection.has_spoken();
  const Cause failure = connection.shake_hands(greeting.socket.get(), readable);
  // Even if the connection is then thrown away, as the first to a node that has just started is.
  if (greeting.dialed && connection.handshake().succeeded()) {
    host_.on_answered(*greeting.dialed, greeting.spoke_at);
  }
  if (failure != Cause::kNone) return end(greeting, failure);
  if (greeting.dialed && !had_spoken && connection.has_spoken()) {
    host_.on_opened(*greeting.dialed, os::round_trip(greeting.socket.get()));
  }
  greeting.socket.watch(true, connection.awaits_writable());
  for (Hedge& hedge : greeting.hedges) {
    if (connection.has_spoken()) hedge.socket = {};
  }
  // Connecting and the Answer each get a time limit of their own. Otherwise busy nodes, or
  // nodes on a congested link, would throw away half-made connections and never finish one.
  if (greeting.dialed && had_spoken != connection.has_spoken()) greeting.age = 0;
  if (!had_spoken) greeting.spoke_at = os::now();
  if (!connection.is_open()) return;
  // The secret may have been withdrawn since the Hello.
  if (!keyring_.accepts(connection.handshake().key())) return end(greeting, Cause::kReset);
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
  const secure::Handshake& handshake = greeting.connection.handshake();
  if (!dialed) log_refusal(handshake, greeting.socket.get());
  Greeted greeted{greeting.dialed.value_or(Endpoint{handshake.dialer(), handshake.purpose()}),
                  std::move(greeting.socket), std::move(greeting.connection), greeting.began};
  if (dialed) {
    dials_.erase(greeted.peer);
  } else {
    strangers_.erase(greeting.place);
  }
  if (failure == Cause::kNone) return host_.on_greeted(std::move(greeted));
  if (dialed) host_.on_dial_failed(greeted.peer, failure);
}

bool Greeter::shed_stranger(Time now) {
  const auto shed = std::ranges::find_if(strangers_, [&](const Greeting& stranger) {
    return stranger.age >= kBriefly ||
           (!stranger.connection.has_spoken() && stranger.began + kFairTimeForHello <= now);
  });
  if (shed == strangers_.end()) return false;
  strangers_.erase(shed);
  return true;
}

bool Greeter::shed_dial() {
  const auto age = [](const auto& dial) { return dial.second->age; };
  const auto oldest = std::ranges::max_element(dials_, {}, age);
  if (oldest == dials_.end() || age(*oldest) < kBriefly) return false;
  end(*oldest->second, Cause::kReset);
  return true;
}

// A connection that has not opened gets a fresh hedge at each tick, or in its turn: TCP's own
// retries are too far apart to notice a healed network in time. The first try stays, in case the
// way is merely long. For the same reason a hedge lasts several ticks.
void Greeter::tick(const std::function<bool()>& may_hedge) {
  may_hedge_ = may_hedge;
  to_hedge_.clear();
  for (Greeting& stranger : strangers_) ++stranger.age;
  while (!strangers_.empty() && strangers_.front().age > kTicksPerTimeout) strangers_.pop_front();
  std::vector<Greeting*> late;
  for (auto& [peer, dial] : dials_) {
    if (dial->connection.has_spoken() && host_.discounts_tick(peer)) continue;
    if (++dial->age >= kConnectWithin) late.push_back(dial.get());
    if (dial->age > 1 && !dial->connection.has_spoken()) to_hedge_.push_back(peer);
  }
  std::ranges::sort(to_hedge_, {}, [this](const Endpoint& peer) {
    const Greeting& dial = *dials_.at(peer);
    return dial.age - dial.hedged_at;
  });
  for (Greeting* dial : late) end(*dial, Cause::kSilent);
  hedge_some(kHedgesInTick);
}

void Greeter::hedge_some(std::size_t count) {
  for (; count > 0 && !to_hedge_.empty(); to_hedge_.pop_back()) {
    Greeting* dial = find_stable(dials_, to_hedge_.back());
    if (dial == nullptr || dial->connection.has_spoken()) continue;
    --count;
    dial->hedged_at = dial->age;
    Hedge& hedge = dial->hedges[dial->age % dial->hedges.size()];
    hedge.socket = {};
    if (!may_hedge_()) continue;
    const Duration limit = unacknowledged_limit(settings_.timeout);
    hedge.socket = {poller_, os::dial_tcp(to_hedge_.back().first, limit), hedge};
    if (hedge.socket) hedge.socket.watch(true, true);
  }
}

}  // namespace plasmid
