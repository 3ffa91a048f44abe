#include "sim/cluster/shell.h"

#include <algorithm>
#include <array>

#include "os/tcp.h"
#include "sim/engine/costs.h"

namespace plasmid::sim {
namespace {

constexpr std::array<std::byte, 1> kGreeting{};
constexpr std::size_t kMostDialsAtOnce = 32;

}  // namespace

Shell::Line::Line(Shell& of, std::shared_ptr<Socket> opened, Stage first)
    : shell(of), socket(std::move(opened)), stage(first) {
  socket->on_ready = [this] {
    enlist(shell.ready_, *this);
    shell.process_.wake();
  };
  Fabric& fabric = shell.world_.fabric;
  fabric.most_open_sockets = std::max(fabric.most_open_sockets, ++fabric.open_sockets);
}

Shell::Line::~Line() {
  shell.world_.wiretap.on_closed(end());
  --shell.world_.fabric.open_sockets;
  shell.process_.spend(costs::kClose);
  socket->close();
}

Shell::Shell(World& world, NodeId self, Memory memory, Core& core, Process& process)
    : world_(world),
      self_(self),
      memory_(std::move(memory)),
      core_(core),
      process_(process),
      ticker_(world.run.scenario.timeout),
      scratch_(world.run.dice.spread(kKiB, 64 * kKiB)),
      has_threads_(!world.run.scenario.is_experiment && world.run.dice.one_in(2)),
      copies_below_(world.run.scenario.is_experiment || world.run.dice.one_in(2)
                        ? os::kLeastForSendfile
                        : UINT64_MAX) {
  world.fabric.hosts[self].accept = [this](std::shared_ptr<Socket> socket) {
    strangers_.push_back(
        std::make_unique<Line>(*this, std::move(socket), Line::Stage::kAwaitsHello));
  };
}

PeerId Shell::peer_of(const Line& line) {
  const PeerId peer = core_.transfer().peers().id_of(address_of(line.socket->far_host()));
  return link_with(line.socket->purpose(), peer);
}

Shell::Link& Shell::link_to_flush(PeerId peer) {
  Link& link = find_or_make(links_, peer, *this, peer);
  enlist(to_flush_, link);
  return link;
}

Buffer& Shell::outbox(PeerId peer) { return link_to_flush(peer).channel.writer().messages(); }

std::size_t Shell::backlog_of(PeerId peer) {
  Link* link = find_stable(links_, peer);
  return link != nullptr ? link->channel.writer().backlog() : 0;
}

void Shell::send_piece(PeerId peer, wire::Piece piece, std::uint64_t offset) {
  link_to_flush(peer).channel.writer().add_piece(piece, offset);
}

void Shell::disconnect(PeerId peer) {
  world_.run.note("n{} drops its link to n{}", self_,
                  node_at(core_.transfer().peers().address(peer)));
  dials_.erase(peer);
  links_.erase(peer);
  name_proof_.on_closed(peer, world_.run.now());
}

void Shell::finish_reading(PeerId peer) {
  if (Link* link = find_stable(links_, peer); link != nullptr && link->read) fill(*link);
}

bool Shell::is_unacknowledged(PeerId peer) const {
  const Link* link = find_stable(links_, peer);
  return link != nullptr && link->line && link->line->socket->is_unacknowledged();
}

bool Shell::has_delivered_all(PeerId peer) {
  const Link* link = find_stable(links_, peer);
  if (link == nullptr || !link->line || !link->line->socket->has_delivered_all()) return false;
  world_.wiretap.on_delivered(link->line->end());
  return true;
}

bool Shell::is_unopened(PeerId peer) {
  return dials_.contains(peer) && !dials_.at(peer)->socket->is_established();
}

void Shell::keep_alive(PeerId peer, bool is_wanted) {
  is_wanted ? void(kept_alive_.insert(peer)) : void(kept_alive_.erase(peer));
  const Link* link = find_stable(links_, peer);
  if (link != nullptr && link->line) link->line->socket->keep_alive(is_wanted);
}

bool Shell::are_keepalives_prompt() const {
  return os::kSoonestIdleBreak <= world_.run.scenario.timeout / 2;
}

bool Shell::was_accepted(PeerId peer) const {
  const Link* link = find_stable(links_, peer);
  return link != nullptr && link->line && link->line->was_accepted;
}

// Where work takes no time, only the network can have made an answer late.
bool Shell::take_path_trouble(PeerId peer) {
  const Scenario& scenario = world_.run.scenario;
  const auto is_slow = [&](NodeId node) {
    return world_.fabric.hosts[node].bytes_per_second < scenario.bytes_per_second;
  };
  return !scenario.has_finite_cores() || is_slow(self_) ||
         is_slow(node_at(core_.transfer().peers().address(peer)));
}

void Shell::reset(PeerId peer, Cause cause) {
  disconnect(peer);
  core_.on_reset(peer, cause);
  any_reset_ = true;
}

void Shell::dial(PeerId peer) {
  if (resting_.contains(peer) || dials_.contains(peer)) return;
  if (is_dialed_by_peer(peer))
    return world_.run.violate("protocol", "n{} dials a caller back", self_);
  const NodeId to = node_at(core_.transfer().peers().address(peer));
  world_.run.note("n{} dials n{}{}", self_, to,
                  is_view_link(peer)      ? " for the view"
                  : is_catalog_link(peer) ? ", the catalog"
                  : is_stripe(peer)       ? " for a stripe"
                  : is_probe_link(peer)   ? " for probes"
                                          : "");
  core_.on_dial(peer);
  ++dials_in_round_;
  process_.spend(costs::kDial + costs::kSend);
  const Line& line =
      find_or_make(dials_, peer, *this, Socket::dial(world_.fabric, self_, to, purpose_of(peer)),
                   Line::Stage::kAwaitsAnswer);
  line.socket->write(kGreeting);
}

void Shell::greet(Line& line) {
  std::array<std::byte, 1> step{};
  const bool failed = line.socket->has_failed();
  if (!failed && line.socket->read(step) == 0) return;
  process_.spend(costs::kGreeting);
  if (line.stage == Line::Stage::kAwaitsAnswer) {
    const Cause cause = line.socket->was_refused() ? Cause::kRefused : Cause::kUnreachable;
    if (failed) return on_dial_failed(peer_of(line), cause);
    line.socket->write(kGreeting);
    line.is_unanswered_dial = true;
    if (proves_life(peer_of(line)))
      core_.transfer().detector().on_handshake(peer_of(line), line.socket->established_at());
    return on_greeted(std::move(dials_.at(peer_of(line))));
  }
  if (!failed && line.stage == Line::Stage::kAwaitsHello) {
    line.stage = Line::Stage::kAwaitsProof;
    line.socket->write(kGreeting);
    return enlist(to_serve_, line);
  }
  const auto place = std::ranges::find(strangers_, &line, &std::unique_ptr<Line>::get);
  std::unique_ptr<Line> taken = std::move(*place);
  strangers_.erase(place);
  if (!failed) on_greeted(std::move(taken));
}

void Shell::on_greeted(std::unique_ptr<Line> line) {
  const PeerId peer = peer_of(*line);
  if (line->was_accepted) name_proof_.on_dialed(world_.run.now());
  if (line->was_accepted && line->began < stale_before_[peer]) return;
  dials_.erase(peer);
  if (const Link* old = find_stable(links_, peer); old != nullptr && old->line) {
    const bool may_have_crossed = std::exchange(old->line->is_unanswered_dial, false);
    if ((may_have_crossed && self_ < line->socket->far_host()) || line->socket->has_hung_up())
      return;
    reset(peer, Cause::kReset);
  }
  if (line->was_accepted) stale_before_[peer] = line->began;
  if (line->was_accepted) name_proof_.on_opened(peer);
  if (proves_life(peer)) core_.transfer().detector().on_connected(peer);
  line->stage = Line::Stage::kAttached;
  line->socket->keep_alive(kept_alive_.contains(peer));
  line->attached_at = world_.run.now();
  enlist(to_serve_, *line);
  link_to_flush(peer).line = std::move(line);
}

void Shell::on_broken(Link& link) {
  const PeerId peer = link.peer;
  const bool was_short_lived = world_.run.now() - link.line->attached_at < kShortLived;
  if (was_short_lived && proves_life(peer) && link.line->socket->far_host() < self_)
    resting_.insert(peer);
  reset(peer, Cause::kReset);
}

void Shell::on_dial_failed(PeerId peer, Cause cause) {
  if (cause != Cause::kSilent && !is_catalog_link(peer)) resting_.insert(peer);
  reset(peer, cause);
}

void Shell::tick() {
  for (const PeerId peer : std::exchange(resting_, {})) {
    if (links_.contains(peer)) link_to_flush(peer);
  }
  if (core_.membership().discounts_tick()) return;
  for (const auto& stranger : strangers_) ++stranger->age;
  strangers_.remove_if([](const auto& stranger) { return stranger->age > kTicksPerTimeout; });
  std::vector<PeerId> late;
  for (auto& [peer, line] : dials_) {
    if (line->socket->is_established() && !std::exchange(line->has_connected, true)) line->age = 0;
    const Address far = address_of(line->socket->far_host());
    if (line->has_connected && core_.membership().discounts_tick_of(far)) continue;
    if (++line->age >= kConnectWithin) late.push_back(peer);
    if (line->age <= 1 || line->socket->is_established()) continue;
    process_.spend(costs::kDial + costs::kClose);
    line->socket->hedge();
  }
  for (const PeerId peer : late) on_dial_failed(peer, Cause::kSilent);
}

void Shell::begin_round() {
  to_serve_.splice(to_serve_.end(), ready_);
  to_serve_.splice(to_serve_.end(), overtaken_);
  to_flush_.splice(to_flush_.end(), to_dial_);
  dials_in_round_ = 0;
}

bool Shell::read_sockets() {
  while (!to_serve_.empty()) {
    if (process_.has_spent_its_turn()) return false;
    Line& line = take_front(to_serve_);
    if (line.stage != Line::Stage::kAttached) {
      greet(line);
    } else if (Link& link = link_to_flush(peer_of(line)); !read(link)) {
      on_broken(link);
    }
  }
  return true;
}

bool Shell::read(Link& link) {
  Socket& socket = *link.line->socket;
  process_.spend(costs::kReceive);
  while (link.read || socket.is_readable()) {
    if (!link.read) link.read = std::make_unique<Channel::SocketRead>(link.channel, scratch_);
    if (has_threads_ && world_.run.dice.one_in(4)) {
      enlist(overtaken_, *link.line);
      process_.wake();
      return true;
    }
    fill(link);
    if (link.filled == 0) return false;  // The connection broke meanwhile.
    link.line->is_unanswered_dial = false;
    if (!std::exchange(link.line->has_brought_data, true) && !link.line->was_accepted) {
      stale_before_[link.peer] = world_.run.now();
    }
    const std::uint64_t payload = socket.take_payload_read();
    process_.spend(costs::of_payload(payload) + costs::of_messages(link.filled - payload));
    world_.wiretap.on_read(link.line->end(), std::exchange(link.filled, 0));
    if (!link.channel.report(*std::exchange(link.read, nullptr))) return false;
  }
  return !socket.has_failed();
}

void Shell::fill(Link& link) {
  if (link.filled > 0 || !link.line->socket->is_readable()) return;
  const Channel::SocketRead fresh(link.channel, scratch_);
  const auto start = [](MutableBytes place) { return place.data(); };
  if (!std::ranges::equal(fresh.places(), link.read->places(), {}, start, start)) {
    world_.run.violate("one writer", "n{} reads into a place that it has revoked", self_);
  }
  for (const MutableBytes place : link.read->places())
    link.filled += link.line->socket->read(place);
  link.read->mark_filled(link.filled);
}

// A head goes whole, for the wiretap's sake. The network cuts it up.
// Messages wait behind the rest of a frame as they do in a socket. A cut or a pause does not count.
void Shell::note_waiting_messages(Link& link) {
  const Time now = world_.run.now();
  const Duration tick = world_.run.scenario.tick();
  const bool is_moving = now - std::exchange(link.payload_written, now) < tick;
  if (!is_moving || link.channel.writer().messages().empty()) link.messages_waiting_since = now;
  if (now - link.messages_waiting_since <= tick) return;
  for (const NodeId end : {self_, link.line->socket->far_host()}) world_.outages.note_backlog(end);
}

bool Shell::write(Link& link) {
  Socket& socket = *link.line->socket;
  wire::FrameWriter& writer = link.channel.writer();
  while (socket.room() > 0) {
    const wire::FrameWriter::Unsent unsent = writer.unsent();
    if (unsent.empty()) break;
    if (socket.has_failed()) return false;
    if (!unsent.head.empty()) {
      world_.wiretap.on_frame(link.line->end(), unsent, memory_);
      process_.spend(costs::kSend + costs::of_messages(unsent.head.size()));
      socket.write(unsent.head);
      link.channel.mark_sent(unsent.head.size());
      continue;
    }
    const Extent part{unsent.payload[0].offset, std::min(unsent.payload[0].length, socket.room())};
    note_waiting_messages(link);
    process_.spend(costs::of_payload(part.length));
    const bool is_copied = unsent.payload[0].length < copies_below_;
    is_copied ? socket.write(part.of(*memory_), true) : socket.write(memory_, part);
    if (unsent.payload.size() == 1 && part.length == unsent.payload[0].length)
      world_.wiretap.on_frame_written(link.line->end());
    link.channel.mark_sent(part.length);
  }
  return true;
}

bool Shell::dial_and_write() {
  if (ticker_.take_tick(world_.run.now())) tick();
  while (!to_flush_.empty()) {
    if (process_.has_spent_its_turn()) return false;
    Link& link = take_front(to_flush_);
    if (!link.line) {
      const bool must_wait = world_.run.scenario.has_finite_cores() &&
                             dials_in_round_ >= kMostDialsAtOnce && !is_view_link(link.peer) &&
                             !is_catalog_link(link.peer);
      must_wait ? to_dial_.push_back(link) : dial(link.peer);
    } else if (!write(link)) {
      on_broken(link);
    }
  }
  ticker_.run_if(!dials_.empty() || !strangers_.empty() || !resting_.empty(), world_.run.now());
  return true;
}

std::vector<std::shared_ptr<Socket>> Shell::sockets() const {
  std::vector<std::shared_ptr<Socket>> all;
  for (const auto& [peer, link] : links_) {
    if (link->line) all.push_back(link->line->socket);
  }
  for (const auto& [peer, line] : dials_) all.push_back(line->socket);
  for (const auto& line : strangers_) all.push_back(line->socket);
  return all;
}

}  // namespace plasmid::sim
