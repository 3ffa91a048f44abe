// Many Memberships on a made-up clock, joined by connections that can be cut, and that wait while a
// node is paused. A stand-in for the catalog tells all of each life at once.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <queue>
#include <vector>

#include "cluster/membership/membership.h"

namespace plasmid::membership {

class Cluster {
 public:
  static constexpr Duration kTimeout = std::chrono::seconds(10);
  static constexpr Duration kTick = kTimeout / 20;

  struct Counts {
    std::uint64_t wakeups = 0;
    std::uint64_t packets = 0;
    std::uint64_t bytes = 0;
  };

  explicit Cluster(std::size_t most_absent = 16'384) : most_absent_(most_absent) {}
  ~Cluster();

  static Address address(int node) { return Address::from_ipv4(0x0a000000 + node, 7000); }

  Membership& start(int node);
  void start_all(int count);
  // Records that node's latest life, but tells only the nodes that `hears_catalog`.
  void record(int node, wire::LifeFate fate);
  std::function<bool(int node)> hears_catalog = [](int) { return true; };
  // Its connections break, and dials are refused.
  void kill(int node);
  // Its machine stops, so nothing answers at its address, and no proof of its end is left.
  void vanish(int node);
  void pause(int node, Duration length);
  void leave(int node);
  // Whether packets from one node reach another.
  std::function<bool(int from, int to)> reaches = [](int, int) { return true; };

  // Wakes the node too, for what the caller may tell it.
  Membership& operator[](int node);
  std::optional<State> state(int in_view_of, int member) const;
  // Whether every running node has the member in that state.
  bool all_have(int member, State state) const;
  // Whether every running node has every other up.
  bool is_whole() const;
  std::size_t links(int node) const;
  const Counts& counts(int node) const;

  void run(Duration length);
  // Returns how long it took, or Duration::max().
  Duration run_until(const std::function<bool()>& is_done, Duration limit,
                     Duration step = kTick / 5);
  Time now() const { return now_; }

 private:
  struct Node;
  struct Connection;
  struct Event {
    Time at;
    std::uint64_t order;
    std::function<void()> happen;

    bool operator<(const Event& other) const {
      return std::tie(at, order) > std::tie(other.at, other.order);
    }
  };

  void after(Duration wait, std::function<void()> happen);
  void wake(Node& node, Time at);
  void step(Node& node);
  void carry(const std::shared_ptr<Connection>& connection, int to);
  void deliver(const std::shared_ptr<Connection>& connection, int to);
  void drop(Node& node, const ViewLink& link, bool tells_peer);

  const std::size_t most_absent_;
  Time now_{std::chrono::hours(1)};
  std::uint64_t events_made_ = 0;
  std::uint64_t lives_ = 0;
  std::priority_queue<Event> events_;
  std::map<int, std::shared_ptr<Node>> nodes_;
  Set<int> vanished_;
  std::map<int, std::vector<std::uint64_t>> lives_on_;
  std::map<int, wire::Life> latest_;
  std::uint32_t version_ = 0;
};

}  // namespace plasmid::membership
