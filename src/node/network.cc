#include "node/network.h"

#include "node/log.h"
#include "os/process.h"
#include "os/tcp.h"

namespace plasmid {
namespace {

// In one round of the loop. A node that is short of CPU would seem dead while it dialed a whole
// cluster. In an all-to-all exchange, most peers will also have dialed this node by the next round.
constexpr std::size_t kMostDialsAtOnce = 32;

}  // namespace

Network::Network(const Settings& settings, wire::Keyring keyring, os::Poller& poller,
                 os::Fd listening, const os::StoreFile& store, IoThreads& threads, Core& core,
                 OnVisitor on_visitor)
    : settings_(settings),
      store_(store),
      threads_(threads),
      core_(core),
      on_visitor_(std::move(on_visitor)),
      keyring_(std::move(keyring)),
      greeter_(settings, keyring_, poller, *this),
      listener_(
          poller, std::move(listening), [this](os::Fd fd) { greeter_.accept(std::move(fd)); },
          [this] { return make_room(); }),
      ticker_(settings.timeout),
      rests_(std::min<Duration>(settings.timeout, std::chrono::seconds(10))),
      sweeps_(settings.timeout, kTicksPerTimeout / 2) {}

Greeter::Endpoint Network::endpoint_of(PeerId link) {
  return {peers().address(link),
          is_probe_link(link) ? wire::Purpose::kProbes : wire::Purpose::kUsual};
}

PeerId Network::link_to(const Greeter::Endpoint& endpoint) {
  const PeerId peer = peers().id_of(endpoint.first);
  return endpoint.second == wire::Purpose::kProbes ? probe_link_to(peer) : peer;
}

Link& Network::link_to_flush(PeerId peer) {
  Link& link =
      find_or_make(links_, peer, static_cast<Link::Host&>(*this), threads_, core_, peer, store_);
  enlist(to_flush_, link);
  return link;
}

Buffer& Network::outbox(PeerId peer) { return link_to_flush(peer).writer().messages(); }

void Network::send_piece(PeerId peer, wire::Piece piece, std::uint64_t offset) {
  link_to_flush(peer).writer().add_piece(piece, offset);
}

void Network::disconnect(PeerId peer) {
  greeter_.hang_up(endpoint_of(peer));
  links_.erase(peer);
  probe_links_.erase(peer);
}

void Network::finish_reading(PeerId peer) {
  if (Link* link = find_stable(links_, peer)) link->finish_reading();
}

void Network::reset(PeerId peer, Cause cause) {
  disconnect(peer);
  core_.on_reset(peer, cause);
  any_reset_ = true;
}

// A node dials only when it has no connection, so a second one means that the first is dead at the
// far end. The exception is two nodes that dialed each other at once: the lower address's wins. It
// wins only once, since a peer that dials yet again has lost that connection too. A new connection
// that its dialer has already closed is such a loser, and replaces nothing.
void Network::on_greeted(Greeter::Greeted greeted) {
  const Address& address = greeted.peer.first;
  if (address == wire::kVisitor) return on_visitor_(greeted.socket.get(), greeted.connection);
  const PeerId peer = link_to(greeted.peer);
  if (warned_.erase(peer) > 0)
    log::info("peer_back", "connected again", {{"peer", address.to_string()}});
  if (Link* old = find_stable(links_, peer); old != nullptr && old->is_attached()) {
    const bool has_lost = old->take_unanswered_dial() && settings_.self < address;
    if (has_lost || os::has_hung_up(greeted.socket.get())) return;
    reset(peer, Cause::kReset);
  }
  greeter_.hang_up(greeted.peer);
  if (is_probe_link(peer)) probe_links_.insert(peer);
  link_to_flush(peer).attach(std::move(greeted.socket), std::move(greeted.connection));
}

// If both ends dialed again at once, each new connection could replace the other's for ever. So the
// higher address backs off, and the lower has a tick in which to dial alone.
void Network::on_broken(Link& link) {
  const PeerId peer = link.peer();
  const bool was_short_lived = os::now() - link.attached_at() < kShortLived;
  if (was_short_lived && peers().address(peer) < settings_.self) resting_.insert(peer);
  reset(peer, Cause::kReset);
}

void Network::on_dial_failed(const Greeter::Endpoint& peer, Cause cause) {
  const PeerId id = link_to(peer);
  if (!is_probe_link(id)) log_failure(id, cause);
  if (cause != Cause::kSilent) resting_.insert(id);
  reset(id, cause);
}

void Network::log_failure(PeerId id, Cause cause) {
  // An outage is logged once, and again if the peer comes back with the wrong options.
  const auto [warned, is_first] = warned_.try_emplace(id, cause);
  if (is_first || (cause != warned->second && !Failure{.cause = cause}.is_silence())) {
    warned->second = cause;
    log::warn("peer_unreachable", explain(cause), {{"peer", peers().address(id).to_string()}});
  }
}

bool Network::needs_dial(PeerId peer) {
  return !resting_.contains(peer) && !greeter_.is_dialing(endpoint_of(peer));
}

void Network::dial(PeerId peer) {
  const Address& address = peers().address(peer);
  const auto open = [&] { return os::dial_tcp(address, unacknowledged_limit(settings_.timeout)); };
  core_.on_dial(peer);
  os::Fd socket = open();
  Cause failure = errno == ECONNREFUSED ? Cause::kRefused : Cause::kUnreachable;
  if (!socket && os::is_out_of_descriptors()) {
    failure = Cause::kNoDescriptors;
    if (make_room()) socket = open();
  }
  if (!socket) return on_dial_failed(endpoint_of(peer), failure);
  greeter_.dial(endpoint_of(peer), std::move(socket));
}

void Network::set_keys(std::vector<wire::Key> keys) {
  keyring_.keys = std::move(keys);
  std::vector<PeerId> withdrawn;
  for (const auto& [peer, link] : links_) {
    if (link->is_attached() && !keyring_.accepts(link->key())) withdrawn.push_back(peer);
  }
  for (const PeerId peer : withdrawn) reset(peer, Cause::kReset);
}

bool Network::is_idle(const Link& link) {
  return link.is_attached() && !link.is_linked() && !core_.transfer().is_in_use(link.peer());
}

bool Network::make_room() {
  if (greeter_.shed_stranger()) return true;
  const Link* oldest = nullptr;
  for (const auto& [peer, link] : links_) {
    if (is_idle(*link) && (oldest == nullptr || link->used_at() < oldest->used_at()))
      oldest = link.get();
  }
  if (oldest != nullptr) reset(oldest->peer(), Cause::kReset);
  return oldest != nullptr;
}

// One pause of one node would otherwise double its connections for good.
void Network::close_idle_probe_links(Time now) {
  for (const PeerId id : std::vector(probe_links_.begin(), probe_links_.end())) {
    const Link& link = *links_.at(id);
    if (is_idle(link) && link.used_at() + settings_.timeout <= now) reset(id, Cause::kReset);
  }
}

void Network::end_rests() {
  for (const PeerId peer : std::exchange(resting_, {})) {
    if (links_.contains(peer)) link_to_flush(peer);
  }
}

Time Network::deadline() const {
  return has_more_to_dial() ? Time()
                            : std::min({ticker_.deadline(), rests_.deadline(), sweeps_.deadline(),
                                        listener_.deadline()});
}

void Network::begin_round(Time now) {
  dials_in_round_ = 0;
  listener_.on_time(now);
  if (ticker_.take_tick(now)) greeter_.tick();
  if (rests_.take_tick(now)) end_rests();
  if (sweeps_.take_tick(now)) close_idle_probe_links(now);
}

bool Network::flush(Time now) {
  List<Link> put_off;
  while (!to_flush_.empty()) {
    Link& link = take_front(to_flush_);
    const PeerId peer = link.peer();
    const bool is_to_dial = !link.is_attached() && needs_dial(peer);
    const bool must_wait = is_to_dial && ++dials_in_round_ > kMostDialsAtOnce;
    if (must_wait) {
      put_off.push_back(link);
    } else if (is_to_dial) {
      dial(peer);
    } else if (link.is_attached()) {
      link.write();
    }
  }
  to_flush_.swap(put_off);
  ticker_.run_if(!greeter_.idle(), now);
  rests_.run_if(!resting_.empty(), now);
  sweeps_.run_if(!probe_links_.empty(), now);
  return std::exchange(any_reset_, false);
}

}  // namespace plasmid
