// What all the parts of the dataset layer share: the members, a way to reach them, and a clock.
#pragma once

#include <algorithm>
#include <ranges>
#include <vector>

#include "base/bytes.h"
#include "core/core.h"
#include "wire/dataset_messages.h"

namespace plasmid::datasets {

using Key = wire::DatasetKey;
using Status = wire::DatasetStatus;
using Advice = wire::DatasetAdvice;

// Time is counted in beats that this process has lived through, so a node that was itself frozen
// blames nobody. A beat here is one tick, and at most half a second. An owner's beat is longer.
using Beats = std::uint64_t;

inline constexpr Beats kAskEvery = 2;      // For as long as an answer is awaited.
inline constexpr Beats kAnswerWithin = 4;  // Or the node is passed over, which destroys nothing.

// A node's own image of a dataset, which others can fetch.
struct Source {
  Ref image;
  wire::Shape shape;
};

class Site {
 public:
  explicit Site(Core& core) : core_(core) {}

  Core& core() const { return core_; }
  const Settings& settings() const { return core_.context().settings; }
  const Address& self() const { return settings().self; }
  Time now() const { return core_.context().now; }
  bool is_draining() const { return core_.context().draining; }

  Beats beats() const { return beats_; }
  void beat() { ++beats_; }
  Duration beat_length() const {
    return std::min<Duration>(tick_length(settings().timeout), std::chrono::milliseconds(500));
  }
  // How long a silence must last to be called a failure. The rest of --timeout is for noticing it.
  Beats patience() const { return settings().timeout * 7 / 10 / beat_length(); }

  std::vector<Address> members() const {
    std::vector<Address> all = core_.context().roster;
    all.push_back(self());
    std::ranges::sort(all);
    all.erase(std::unique(all.begin(), all.end()), all.end());
    return all;
  }

  template <class M, class... Items>
  void send(const Address& to, const M& message, const Items&... items) const {
    Peers& peers = core_.transfer().peers();
    peers.send(peers.id_of(to), message, items...);
  }

  template <class M, class... Items>
  void reply(OwnerId worker, const M& message, const Items&... items) const {
    wire::append(core_.worker_links().outbox(worker), message, items...);
  }

  void reject(OwnerId worker, wire::Tag tag, const Error& error) const {
    reply(worker, wire::Rejected{tag, static_cast<std::uint64_t>(error.code)}, error.message);
  }

 private:
  Core& core_;
  Beats beats_ = 0;
};

// Rendezvous hashing: each key puts the nodes in an order of its own, the same on every node.
inline std::vector<Address> ranked(const Key& key, std::vector<Address> nodes) {
  struct Pair {
    Key key;
    Address node;
  };
  std::vector<std::pair<std::uint64_t, Address>> scored;
  scored.reserve(nodes.size());
  for (const Address& node : nodes)
    scored.emplace_back(checksum_of(bytes_of(Pair{key, node})), node);
  std::ranges::sort(scored);
  std::ranges::copy(std::views::values(scored), nodes.begin());
  return nodes;
}

}  // namespace plasmid::datasets
