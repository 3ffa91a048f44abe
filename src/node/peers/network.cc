#include "node/peers/network.h"

#include "catalog/client.h"
#include "node/log.h"
#include "os/process.h"
#include "os/tcp.h"

namespace plasmid {
namespace {

// In one round of the loop. A node that is short of CPU would seem dead while it dialed a whole
// cluster. In an all-to-all exchange, most peers will also have dialed this node by the next round.
constexpr std::size_t kMostDialsAtOnce = 32;
// A link that has just spoken is probably about to be answered.
constexpr Duration kQuiet = std::chrono::milliseconds(20);
// TCP's round trip can be nearly this long on any path, if the peer's process does not answer.
constexpr Duration kDelayedAcknowledgement = std::chrono::milliseconds(50);

// A life that has lost its name is another peer than its successor, so neither replaces the other's
// connections or is taken for the holder of its copies. It is known by an address in 100::/64,
// which leads nowhere (RFC 6666).
Address name_of_displaced(const Address& name, std::uint32_t term) {
  Address stand_in{{1}, name.port};
  copy_bytes(bytes_of(term), std::as_writable_bytes(std::span(stand_in.ip).last<4>()));
  return stand_in;
}

bool is_displaced(const Address& peer) { return load<std::uint64_t>(bytes_of(peer)) == 1; }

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
      greeter_(settings, keyring_, poller, *this, os::local_end(listening.get())),
      listener_(
          poller, std::move(listening),
          [this](os::Fd fd) {
            take_identity();
            greeter_.accept(std::move(fd));
          },
          [this] { return find_descriptor(); }),
      ticker_(settings.timeout),
      rests_(std::min<Duration>(settings.timeout, std::chrono::seconds(10))),
      sweeps_(settings.timeout, kTicksPerTimeout / 2) {}

Greeter::Endpoint Network::endpoint_of(PeerId link) {
  return {peers().address(link), purpose_of(link)};
}

PeerId Network::link_to(const Greeter::Endpoint& endpoint) {
  return link_with(endpoint.second, peers().id_of(endpoint.first));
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
  stale_before(peer);
  greeter_.hang_up(endpoint_of(peer));
  const Link* link = find_stable(links_, peer);
  ended_moving_.erase(peer);
  if (link != nullptr && link->is_attached() && link->has_passed_large_packets()) {
    ended_moving_.insert(peer);
  }
  links_.erase(peer);
  connected_.erase(peer);
  view_links_.erase(peer);
  name_proof_.on_closed(peer, os::now());
  probe_links_.erase(peer);
}

void Network::finish_reading(PeerId peer) {
  if (Link* link = find_stable(links_, peer)) link->finish_reading();
}

std::size_t Network::backlog_of(PeerId link) {
  Link* found = find_stable(links_, link);
  return found != nullptr ? found->writer().backlog() : 0;
}

std::uint16_t Network::protocol_of(PeerId link) const {
  if (link == kSelf) return wire::kProtocolVersion;
  const Link* found = find_stable(links_, link);
  return found != nullptr && found->is_attached() ? found->protocol()
                                                  : wire::kOldestProtocolVersion;
}

bool Network::was_accepted(PeerId peer) const {
  const Link* link = find_stable(links_, peer);
  return link != nullptr && link->was_accepted();
}

bool Network::is_unacknowledged(PeerId link) const {
  const Link* found = find_stable(links_, link);
  if (found == nullptr || !found->is_attached() || is_long(found->round_trip())) return false;
  return found->is_unacknowledged(tick_length(settings_.timeout) + kDelayedAcknowledgement);
}

std::uint64_t Network::copies_below() const {
  return keyring_.encrypts ? UINT64_MAX : os::kLeastForSendfile;
}

bool Network::has_delivered_all(PeerId link) {
  const Link* found = find_stable(links_, link);
  return found != nullptr && found->is_attached() && found->has_delivered_all();
}

void Network::keep_alive(PeerId peer, bool is_wanted) {
  is_wanted ? void(kept_alive_.insert(peer)) : void(kept_alive_.erase(peer));
  Link* link = find_stable(links_, peer);
  if (link == nullptr || !link->is_attached()) return;
  const Duration limit = unacknowledged_limit(settings_.timeout);
  link->set_idle_limit(is_wanted ? os::short_idle_limit(limit) : os::idle_limit(limit));
}

bool Network::are_keepalives_prompt() const {
  return os::kSoonestIdleBreak <= settings_.timeout / 2;
}

// Loss shows best on the usual link, which carries the payload.
bool Network::take_path_trouble(PeerId link) {
  const Duration long_trip = std::max(tick_length(settings_.timeout) / 2, kDelayedAcknowledgement);
  return std::ranges::any_of(std::array{link, peer_at(link)}, [&](PeerId id) {
    Link* found = find_stable(links_, id);
    return found != nullptr && found->is_attached() && found->take_path_trouble(long_trip);
  });
}

// A dialer sends its first messages together with its Proof, and both may be held up while it goes
// on to another connection. They must not be read after that one's. So a connection that was
// accepted before the time returned is refused. At worst its dialer has to dial again.
Time& Network::stale_before(PeerId peer) {
  Time& time = stale_before_.try_emplace(peer, Time::min()).first->second;
  if (const Link* link = find_stable(links_, peer)) time = std::max(time, link->answered_at());
  return time;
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
  const bool is_accepted = !greeted.connection.handshake().is_dialer();
  if (is_accepted) greeted.peer.second = wire::as_accepted(greeted.peer.second);
  if (is_accepted && greeted.peer.second != wire::Purpose::kCatalogCaller) {
    const std::uint32_t term = greeted.connection.handshake().peer_term();
    if (term < core_.membership().term_of(address))
      greeted.peer.first = name_of_displaced(address, term);
  }
  const PeerId peer = link_to(greeted.peer);
  if (is_accepted) name_proof_.on_dialed(os::now());
  if (is_accepted && greeted.began < stale_before(peer)) return;
  if (warned_.erase(peer) > 0)
    log::info("peer_back", "connected again", {{"peer", address.to_string()}});
  if (Link* old = find_stable(links_, peer); old != nullptr && old->is_attached()) {
    const bool has_lost = old->take_unanswered_dial() && settings_.self < address;
    if (has_lost || os::has_hung_up(greeted.socket.get())) return;
    reset(peer, Cause::kReset);
  }
  greeter_.hang_up(greeted.peer);
  if (is_accepted) stale_before(peer) = greeted.began;
  if (is_accepted) name_proof_.on_opened(peer);
  if (!is_catalog_link(peer)) (is_view_link(peer) ? view_links_ : connected_).insert(peer);
  if (proves_life(peer)) core_.transfer().detector().on_connected(peer);
  const int socket = greeted.socket.get();
  const bool is_for_probes = is_probe_link(peer) && !is_view_link(peer) && proves_life(peer);
  if (is_for_probes) probe_links_.insert(peer);
  if (!is_catalog_link(peer) && is_long(os::round_trip(socket)))
    core_.membership().note_slow_connection();
  if (kept_alive_.contains(peer))
    os::set_idle_limit(socket, os::short_idle_limit(unacknowledged_limit(settings_.timeout)));
  link_to_flush(peer).attach(std::move(greeted.socket), std::move(greeted.connection));
}

// On a shorter path there is time to reconnect after a cut.
bool Network::is_long(Duration round_trip) const {
  return round_trip >= tick_length(settings_.timeout) / 2;
}

void Network::on_opened(const Greeter::Endpoint& peer, Duration round_trip) {
  if (is_long(round_trip) && proves_life(link_to(peer)))
    core_.transfer().detector().on_far_dial_opened(link_to(peer));
}

void Network::on_answered(const Greeter::Endpoint& peer, Time asked) {
  if (proves_life(link_to(peer))) core_.transfer().detector().on_handshake(link_to(peer), asked);
}

bool Network::discounts_tick(const Greeter::Endpoint& peer) {
  return core_.membership().discounts_tick_of(peer.first);
}

// If both ends dialed again at once, each new connection could replace the other's for ever. So the
// higher address backs off, and the lower has a tick in which to dial alone.
void Network::on_broken(Link& link) {
  const PeerId peer = link.peer();
  const bool was_short_lived = os::now() - link.attached_at() < kShortLived;
  if (was_short_lived && proves_life(peer) && peers().address(peer) < settings_.self)
    resting_.insert(peer);
  if (!was_short_lived) may_be_dying_.insert(peer);
  reset(peer, Cause::kReset);
}

void Network::on_dial_failed(const Greeter::Endpoint& peer, Cause cause) {
  const PeerId id = link_to(peer);
  // The handshake is only to be repeated. Nothing was sent, so the Core need not hear of it.
  if (cause == Cause::kReset) return static_cast<void>(link_to_flush(id));
  // Members start and stop at any time, so only a misfit is worth a line when nothing waits for it.
  const bool is_misfit = is_view_link(id) && !Failure{.cause = cause}.is_silence();
  if (!is_probe_link(id) || is_misfit) log_failure(peer_at(id), cause);
  // A killed process closes its listener last, so the first dial is reset. The next is refused.
  const bool tries_again = may_be_dying_.erase(id) > 0 && cause == Cause::kUnreachable;
  // The catalog's client paces its own dials.
  if (cause != Cause::kSilent && !tries_again && !is_catalog_link(id)) resting_.insert(id);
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
  const Link* link = find_stable(links_, peer);
  return link != nullptr && !link->is_attached() && !resting_.contains(peer) &&
         !is_dialed_by_peer(peer) && !greeter_.is_dialing(endpoint_of(peer));
}

void Network::dial_some(Time now) {
  const bool is_short = std::exchange(retry_dials_at_, kNever) != kNever;
  while (!to_dial_.empty() && dials_in_round_ < kMostDialsAtOnce) {
    const PeerId peer = to_dial_.front();
    // A stripe is not worth another connection's descriptor.
    if (is_stripe(peer) && needs_dial(peer) && !has_descriptor(kept_for_callers()))
      reset(peer, Cause::kNoDescriptors);
    const bool is_needed = needs_dial(peer);
    if (is_needed && !find_descriptor_to_dial()) {
      if (is_view_link(peer)) core_.membership().fall_behind();
      retry_dials_at_ = now + Listener::kRest;
      return;
    }
    if (is_needed && is_short && std::exchange(is_callers_turn_, false) && listener_.accept_one())
      continue;
    to_dial_.pop_front();
    in_line_since_.erase(peer);
    if (is_needed) dial(peer);
  }
}

void Network::take_identity() {
  keyring_.cluster = core_.catalog().cluster();
  const std::uint32_t term = core_.membership().has_joined() ? core_.membership().term() : 0;
  if (std::exchange(keyring_.term, term) != term) end_rests();
}

void Network::drop_displaced_lives() {
  for (const Address& name : core_.membership().take_succeeded()) {
    const std::optional<PeerId> peer = peers().find(name);
    if (!peer) continue;
    const std::uint32_t term = core_.membership().term_of(name);
    std::vector<PeerId> earlier;
    for (const auto& [id, link] : links_) {
      if (peer_at(id) == peer && !is_catalog_link(id) && link->is_attached() && link->term() < term)
        earlier.push_back(id);
    }
    for (const PeerId id : earlier) reset(id, Cause::kReset);
  }
}

void Network::dial(PeerId peer) {
  const Address& address = peers().address(peer);
  if (keyring_.term == 0 && !is_catalog_link(peer)) return static_cast<void>(resting_.insert(peer));
  if (is_displaced(address)) return on_dial_failed(endpoint_of(peer), Cause::kNoMember);
  ++dials_in_round_;
  is_callers_turn_ = true;
  core_.on_dial(peer);
  const Time began = os::now();
  os::Fd socket = os::dial_tcp(address, unacknowledged_limit(settings_.timeout));
  if (socket)
    return greeter_.dial(endpoint_of(peer), std::move(socket), began,
                         core_.membership().term_of(address));
  const Cause failure = errno == ECONNREFUSED ? Cause::kRefused : Cause::kUnreachable;
  on_dial_failed(endpoint_of(peer), os::is_out_of_descriptors() ? Cause::kNoDescriptors : failure);
}

// So that an error, if it comes to one, blames this node. The dials keep their places.
void Network::report_starved_dials(Time now) {
  if (retry_dials_at_ == kNever) return;
  for (const PeerId peer : to_dial_) {
    const bool is_starved =
        in_line_since_.at(peer) + ticks_length(settings_.timeout, kAskAfter) <= now;
    if (!is_starved || is_probe_link(peer) || !needs_dial(peer)) continue;
    log_failure(peer, Cause::kNoDescriptors);
    reset(peer, Cause::kNoDescriptors);
  }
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

bool Network::has_descriptor(std::size_t more) const {
  return os::has_descriptor_to_spare(connected_.size() + greeter_.sockets(), more);
}

// If dials could take every descriptor, nodes that dial each other would all wait to be accepted.
std::size_t Network::kept_for_callers() const { return (greeter_.dials() + 1) / 2; }

bool Network::find_descriptor_to_dial() {
  while (!has_descriptor(kept_for_callers())) {
    if (!make_room(os::now())) return false;
  }
  return true;
}

bool Network::find_descriptor() {
  while (!has_descriptor(0)) {
    if (!make_room(os::now())) return false;
  }
  return true;
}

// A stranger goes first, then the link that has been idle longest, then a dial that has stalled,
// and then a busy link that has had its turn of a tick. A crowd of strangers does not cost a busy
// link its place. A view link goes only if there is nothing else to wait for.
bool Network::make_room(Time now) {
  if (greeter_.shed_stranger(now)) return true;
  const bool may_preempt = greeter_.strangers() <= connected_.size() / 2;
  std::optional<std::tuple<bool, Time, PeerId>> least_needed;
  const auto consider = [&](bool is_busy, Time since, PeerId peer) {
    const std::tuple need(is_busy, since, peer);
    if (!least_needed || need < *least_needed) least_needed = need;
  };
  for (const PeerId peer : connected_) {
    const Link& link = *links_.at(peer);
    if (is_idle(link) && link.used_at() + kQuiet <= now) {
      consider(false, link.used_at(), peer);
    } else if (may_preempt && link.attached_at() + tick_length(settings_.timeout) <= now) {
      consider(true, link.attached_at(), peer);
    }
  }
  const bool has_idle = least_needed && !std::get<bool>(*least_needed);
  if (!has_idle && may_preempt && greeter_.shed_dial()) return true;
  if (least_needed) reset(std::get<PeerId>(*least_needed), Cause::kReset);
  if (least_needed || view_links_.empty() || !connected_.empty() || greeter_.sockets() > 0) {
    return least_needed.has_value();
  }
  reset(*view_links_.begin(), Cause::kNoDescriptors);
  return true;
}

// One pause of one node would otherwise double its connections for good.
void Network::sweep_probe_links(Time now) {
  for (const PeerId id : std::vector(probe_links_.begin(), probe_links_.end())) {
    Link& link = *links_.at(id);
    link.measure_round_trip();  // A queue may have made the path long.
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
                                        retry_dials_at_, listener_.deadline()});
}

void Network::begin_round(Time now) {
  dials_in_round_ = 0;
  listener_.on_time(now);
  if (ticker_.take_tick(now) && !core_.membership().discounts_tick()) {
    greeter_.tick([this] { return has_descriptor(kept_for_callers()); });
    report_starved_dials(now);
  }
  if (rests_.take_tick(now)) end_rests();
  if (sweeps_.take_tick(now)) sweep_probe_links(now);
}

bool Network::flush(Time now) {
  take_identity();
  drop_displaced_lives();
  while (!to_flush_.empty()) {
    Link& link = take_front(to_flush_);
    if (link.is_attached()) {
      link.write();
    } else if (needs_dial(link.peer()) && in_line_since_.try_emplace(link.peer(), now).second) {
      is_view_link(link.peer()) || is_catalog_link(link.peer()) ? to_dial_.push_front(link.peer())
                                                                : to_dial_.push_back(link.peer());
    }
  }
  dial_some(now);
  ticker_.run_if(!greeter_.idle() || !to_dial_.empty(), now);
  rests_.run_if(!resting_.empty(), now);
  sweeps_.run_if(!probe_links_.empty(), now);
  return std::exchange(any_reset_, false);
}

}  // namespace plasmid
