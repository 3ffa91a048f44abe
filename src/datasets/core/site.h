// What all the parts of the dataset layer share: the members, a way to reach them, and a clock.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <ranges>
#include <set>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "core/core.h"
#include "wire/dataset_messages.h"
#include "wire/dataset_names.h"

namespace plasmid::datasets {

using Key = wire::DatasetKey;
using Status = wire::DatasetStatus;
using Advice = wire::DatasetAdvice;
using Asks = Status::Asks;
using Step = Advice::Step;
using RequestId = std::pair<OwnerId, wire::Tag>;

// The peers whose links have broken, and for each whether it has refused a dial.
using BrokenLinks = Map<Address, bool>;

// Puts a node's events in order. No life of a node repeats one of an earlier life.
using Serial = std::uint64_t;

// Time is counted in beats that this process has lived through, so a node that was itself frozen
// blames nobody. A beat here is one tick, and at most half a second. An owner's beat is longer.
using Beats = std::uint64_t;

inline constexpr Beats kAskEvery = 2;      // For as long as an answer is awaited.
inline constexpr Beats kAnswerWithin = 4;  // Or the node is passed over, which destroys nothing.

// A node's whole image of a dataset, which others can fetch.
struct Source {
  Ref image;
  wire::Shape shape;
};

// From a DatasetStatus or a DatasetAdvice. Empty unless it has a sound shape that fits its image.
std::optional<Source> source_in(const auto& said) {
  Source source{said.image, {{said.items.begin(), said.items.end()}, said.unpacked_bytes}};
  if (!source.shape.is_sound() || source.shape.image_size() != source.image.size) return {};
  return source;
}

// What a primary takes of a node.
struct Need {
  std::uint64_t room = 0;
  std::uint64_t quota = 0;
};

inline Need need_of(const wire::Shape& shape) {
  return {shape.room(), Layout(shape.image_size()).footprint()};
}

class Site {
 public:
  explicit Site(Core& core) : core_(core), serial_(settings().incarnation >> 1) { take_roster(); }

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

  Serial next_serial() { return ++serial_; }

  // Those that are not gone, and this node. A member that is down may have copies, so it stays.
  const std::vector<Address>& members() const { return members_; }
  bool is_member(const Address& node) const { return std::ranges::binary_search(members(), node); }
  bool is_absent(const Address& node) const {
    return node != self() && core_.transfer().roster().is_absent(node);
  }
  // Those that may be asked to keep a key: all but the absent. Any node can do that job, and
  // several at once, so views that disagree cost only time.
  std::vector<Address> keepers() const;
  void take_roster();

  template <class M, class... Items>
  void send(const Address& to, const M& message, const Items&... items) const {
    Peers& peers = core_.transfer().peers();
    peers.send(peers.id_of(to), message, items...);
  }

  template <class M, class... Items>
  void reply(OwnerId worker, const M& message, const Items&... items) const {
    wire::append(core_.worker_links().outbox(worker), message, items...);
  }

  void reject(OwnerId worker, wire::Tag tag, const Error& error) {
    if (error.code == ErrorCode::kStoreFull) ++refusals_for_room_;
    reply(worker, wire::Rejected{tag, static_cast<std::uint32_t>(error.code)}, error.message);
  }
  std::uint64_t refusals_for_room() const { return refusals_for_room_; }

 private:
  Core& core_;
  Beats beats_ = 0;
  Serial serial_;
  std::uint64_t refusals_for_room_ = 0;
  std::vector<Address> members_;
};

// Rendezvous hashing: each key puts the nodes in an order of its own, the same on every node.
using Rank = std::pair<std::uint64_t, Address>;

inline Rank rank_of(const Key& key, const Address& node) {
  struct Pair {
    Key key;
    Address node;
  };
  return {checksum_of(bytes_of(Pair{key, node})), node};
}

inline std::vector<Address> ranked(const Key& key, std::vector<Address> nodes) {
  std::vector<Rank> ranks;
  ranks.reserve(nodes.size());
  for (const Address& node : nodes) ranks.push_back(rank_of(key, node));
  std::ranges::sort(ranks);
  std::ranges::copy(std::views::values(ranks), nodes.begin());
  return nodes;
}

inline Address first_ranked(const Key& key, const std::vector<Address>& nodes) {
  const auto rank = [&](const Address& node) { return rank_of(key, node); };
  return std::ranges::min(std::views::transform(nodes, rank)).second;
}

}  // namespace plasmid::datasets
