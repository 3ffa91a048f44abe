#include "unit/membership/cluster.h"

#include <algorithm>

#include "base/check.h"

namespace plasmid::membership {
namespace {

constexpr Duration kLatency = std::chrono::milliseconds(1);

int node_at(const Address& address) {
  return (address.ip[13] << 16U) | (address.ip[14] << 8U) | address.ip[15];
}

}  // namespace

// End 0 is the dialer's.
struct Cluster::Connection {
  std::array<int, 2> hosts;
  std::array<ViewLink, 2> links;
  std::array<std::weak_ptr<Node>, 2> nodes{};
  std::array<Buffer, 2> unread{};  // On its way to that end.
  std::array<bool, 2> is_closed{};
  std::array<Time, 2> stuck_since{kNever, kNever};
  bool is_accepted = false;
};

struct Cluster::Node final : ViewLinks, std::enable_shared_from_this<Node> {
  Node(Cluster& of, int number, const Membership::Options& options)
      : cluster(of), host(number), name(options.self), membership(options, of.now_, *this) {}

  Buffer& outbox(const ViewLink& link) override {
    check(link.is_dialed || connections.contains(link), "an acceptor never dials");
    return outboxes[link];
  }
  void close(const ViewLink& link) override { cluster.drop(*this, link, true); }

  Cluster& cluster;
  int host;
  Address name;
  Membership membership;
  std::map<ViewLink, Buffer> outboxes;
  std::map<ViewLink, std::shared_ptr<Connection>> connections;
  Time wakes_at = kNever;
  Time paused_until{};
  Counts counts;
};

Cluster::~Cluster() = default;

Membership& Cluster::start(int node) {
  vanished_.erase(node);
  const Membership::Options options{.self = address(node),
                                    .incarnation = checksum_of(bytes_of(++lives_)),
                                    .timeout = kTimeout,
                                    .most_absent = most_absent_,
                                    .ended_lives = lives_on_[node]};
  if (!options.ended_lives.empty()) record(node, wire::LifeFate::kEnded);
  lives_on_[node].push_back(options.incarnation);
  nodes_[node] = std::make_shared<Node>(*this, node, options);
  latest_[node] = {
      .incarnation = options.incarnation, .term = version_ + 1, .address = options.self};
  record(node, wire::LifeFate::kMember);
  for (const auto& [other, life] : latest_) {
    if (other == node || life.fate == wire::LifeFate::kMember) (*this)[node].learn(life);
  }
  (*this)[node].note_joined(false);
  return (*this)[node];
}

void Cluster::record(int node, wire::LifeFate fate) {
  wire::Life& life = latest_.at(node);
  if (fate != life.fate && fate < wire::LifeFate::kLeft) ++life.lapses;
  life.fate = fate;
  life.changed_at = ++version_;
  for (const auto& [other, running] : nodes_) {
    if (hears_catalog(other)) (*this)[other].learn(life);
  }
}

// The nodes' ticks are out of step, as real ones are.
void Cluster::start_all(int count) {
  for (int node = 0; node < count; ++node) {
    start(node);
    run(2 * kTick / count);
  }
}

void Cluster::kill(int node) {
  Node& dying = *nodes_.at(node);
  wire::Life& life = latest_.at(node);
  life.rejoins = static_cast<std::uint32_t>(life.incarnation - dying.membership.incarnation());
  while (!dying.connections.empty()) drop(dying, dying.connections.begin()->first, true);
  nodes_.erase(node);
}

void Cluster::vanish(int node) {
  vanished_.insert(node);
  lives_on_.erase(node);
  nodes_.erase(node);
}

void Cluster::pause(int node, Duration length) { nodes_.at(node)->paused_until = now_ + length; }

void Cluster::leave(int node) {
  (*this)[node].leave();
  step(*nodes_.at(node));
  kill(node);
  record(node, wire::LifeFate::kLeft);
}

Membership& Cluster::operator[](int node) {
  wake(*nodes_.at(node), now_);
  return nodes_.at(node)->membership;
}

std::optional<State> Cluster::state(int in_view_of, int member) const {
  const Member* found = nodes_.at(in_view_of)->membership.view().find(address(member));
  return found == nullptr ? std::nullopt : std::optional(found->state());
}

bool Cluster::all_have(int member, State wanted) const {
  return std::ranges::all_of(nodes_, [&](const auto& node) {
    return node.second->paused_until > now_ || state(node.first, member) == wanted;
  });
}

bool Cluster::is_whole() const {
  return std::ranges::all_of(nodes_, [&](const auto& viewer) {
    const View& view = viewer.second->membership.view();
    return view.members().size() >= nodes_.size() &&
           std::ranges::all_of(nodes_, [&](const auto& node) {
             const Member* member = view.find(address(node.first));
             return member != nullptr && member->state() == State::kUp &&
                    member->record.incarnation == node.second->membership.incarnation();
           });
  });
}

std::size_t Cluster::links(int node) const { return nodes_.at(node)->connections.size(); }

const Cluster::Counts& Cluster::counts(int node) const { return nodes_.at(node)->counts; }

void Cluster::after(Duration wait, std::function<void()> happen) {
  events_.push({now_ + wait, ++events_made_, std::move(happen)});
}

void Cluster::run(Duration length) {
  const Time end = now_ + length;
  while (!events_.empty() && events_.top().at <= end) {
    const Event event = events_.top();
    events_.pop();
    now_ = event.at;
    event.happen();
  }
  now_ = end;
}

Duration Cluster::run_until(const std::function<bool()>& is_done, Duration limit, Duration step) {
  for (Duration taken{}; taken <= limit; taken += step) {
    if (is_done()) return taken;
    run(step);
  }
  return Duration::max();
}

void Cluster::wake(Node& node, Time at) {
  at = std::max({at, now_, node.paused_until});
  if (at >= node.wakes_at) return;
  node.wakes_at = at;
  after(at - now_, [this, at, weak = node.weak_from_this()] {
    const auto woken = weak.lock();
    if (!woken || woken->wakes_at != at) return;
    woken->wakes_at = kNever;
    // After a pause, a node reads its sockets before it looks at the time.
    woken->paused_until > now_ ? wake(*woken, woken->paused_until + kLatency) : step(*woken);
  });
}

void Cluster::step(Node& node) {
  ++node.counts.wakeups;
  node.membership.flush();
  for (auto& [link, bytes] : std::exchange(node.outboxes, {})) {
    std::shared_ptr<Connection>& connection = node.connections[link];
    if (!connection) {
      connection = std::make_shared<Connection>(
          Connection{{node.host, node_at(link.peer)}, {link, {node.name, false}}});
      connection->nodes[0] = node.weak_from_this();
    }
    const int to = link.is_dialed ? 1 : 0;
    ++node.counts.packets;
    node.counts.bytes += bytes.size();
    const bool is_under_way = !connection->unread[to].empty();
    extend(connection->unread[to], bytes);
    if (!is_under_way) after(kLatency, [this, connection, to] { carry(connection, to); });
  }
  wake(node, node.membership.deadline());
}

// As in TCP, a cut in either direction stops a connection, which breaks if that lasts.
void Cluster::carry(const std::shared_ptr<Connection>& connection, int to) {
  const auto [dialer, acceptor] = connection->hosts;
  const auto again = [&](Duration wait) {
    after(wait, [this, connection, to] { carry(connection, to); });
  };
  const auto reset = [&](int end, bool is_vacant = false) {
    const auto node = connection->nodes[end].lock();
    if (!node || connection->is_closed[end]) return;
    drop(*node, connection->links[end], false);
    node->membership.on_reset(connection->links[end], is_vacant);
    wake(*node, now_);
  };
  Time& stuck_since = connection->stuck_since[to];
  if (!reaches(dialer, acceptor) || !reaches(acceptor, dialer) ||
      vanished_.contains(connection->hosts[to])) {
    stuck_since = std::min(stuck_since, now_);
    return now_ - stuck_since < kConnectWithin * kTick ? again(kTick) : reset(1 - to);
  }
  stuck_since = kNever;
  if (!connection->is_accepted && nodes_.contains(acceptor))
    connection->nodes[1] = nodes_[acceptor];
  const auto node = connection->nodes[to].lock();
  if (!node || connection->is_closed[to]) return reset(1 - to, !node && !connection->is_accepted);
  if (node->paused_until > now_) return again(node->paused_until - now_);
  deliver(connection, to);
  if (connection->is_closed[1 - to]) reset(to);
}

void Cluster::deliver(const std::shared_ptr<Connection>& connection, int to) {
  Node& node = *connection->nodes[to].lock();
  const ViewLink link = connection->links[to];
  if (!std::exchange(connection->is_accepted, true)) {
    if (node.connections.contains(link)) {
      drop(node, link, true);
      node.membership.on_reset(link);
    }
    node.connections[link] = connection;
  }
  const Buffer bytes = std::exchange(connection->unread[to], {});
  for (Bytes unread = bytes; const auto message = wire::take_message(unread);) {
    if (node.membership.on_message(link, *message)) continue;
    check(message->kind == wire::HeartbeatAck::kKind, "members understand each other");
    drop(node, link, true);
    node.membership.on_reset(link);
    break;
  }
  wake(node, now_);
}

void Cluster::drop(Node& node, const ViewLink& link, bool tells_peer) {
  node.outboxes.erase(link);
  const auto found = node.connections.find(link);
  if (found == node.connections.end()) return;
  const std::shared_ptr<Connection> connection = found->second;
  const int end = link.is_dialed ? 0 : 1;
  node.connections.erase(found);
  connection->is_closed[end] = true;
  if (tells_peer) after(kLatency, [this, connection, end] { carry(connection, 1 - end); });
}

}  // namespace plasmid::membership
