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
#include "datasets/census_turns.h"
#include "wire/dataset_messages.h"

namespace plasmid::datasets {

using Key = wire::DatasetKey;
using Status = wire::DatasetStatus;
using Advice = wire::DatasetAdvice;
using Room = wire::DatasetRoom;
using Need = wire::DatasetNeed;
using Role = Status::Role;
using RequestId = std::pair<OwnerId, wire::Tag>;

// The peers whose links have broken, and for each whether it has refused a dial.
using BrokenLinks = Map<Address, bool>;

// Puts a node's events in order. No life of a node repeats one of an earlier life.
using Serial = std::uint64_t;

// What the drains that are under way ask of every Handover, and have seen of its witnesses.
struct DrainMarks {
  Serial hash_after = 0;  // The witnesses' hashes must be later than this.
  Serial ask_after = 0;   // So must the questions. Zero if no drain is waiting.
  // How often each node has begun to fetch each dataset while a drain was waiting.
  std::map<std::pair<Key, Address>, std::size_t> fetches;
};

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

inline Need need_of(const wire::Shape& shape) {
  return {shape.room(), Layout(shape.image_size()).footprint()};
}

class Site {
 public:
  explicit Site(Core& core) : core_(core), serial_(settings().incarnation >> 1) { take_roster(); }

  Core& core() const { return core_; }
  HeapBudget& heap() const { return core_.tools().heap; }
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
  // The latest that a call may wait for a new connection, and still fail within --timeout.
  Duration longest_patience() const { return settings().timeout * 9 / 10; }

  Serial next_serial() { return ++serial_; }
  DrainMarks& drain_marks() { return drain_marks_; }
  // A drain that has got anywhere is given more time.
  void note_drain_gain() { ++drain_gains_; }
  std::uint64_t drain_gains() const { return drain_gains_; }

  // Those that are not gone, and this node. A member that is down may have copies, so it stays.
  const std::vector<Address>& members() const { return members_; }
  bool is_member(const Address& node) const { return std::ranges::binary_search(members(), node); }
  bool is_absent(const Address& node) const {
    return node != self() && core_.transfer().roster().is_absent(node);
  }
  // Those that may be asked to keep a key: all but the absent. Any node can do that job, and
  // several at once, so views that disagree cost only time.
  std::vector<Address> keepers() const;
  // A host that DNS does not know for now may have copies too.
  bool has_unknown_members() const { return core_.context().has_unknown_peers; }
  // Gives the members that are new.
  std::vector<Address> take_roster();

  // For a question to all that may have a copy. A node that was taken out of --peers keeps its
  // copies until it is drained, so it is asked until it refuses a dial, unless it has stayed
  // silent.
  std::vector<Address> whom_to_ask();
  void on_heard(const Address& node);
  void on_refused(const Address& node) { former_members_.erase(node); }

  // A firewall may have forgotten a member's connection, which only TCP's limit will replace. The
  // answer is true for a few beats more, in which a new connection can bring that member's word.
  bool has_found_dead_link();

  // For the end of an error: a member that runs but cannot be talked to, and why. Usually empty.
  std::string note_on_misfit() const;

  void note_rack(const Address& node, wire::Rack rack);
  // Of those whose racks are known.
  std::vector<Address> members_outside(const std::set<wire::Rack>& racks) const;
  // For a keeper to poll. Some may be dead, so it gives them only now and then, and otherwise none.
  std::vector<Address> take_members_of_unknown_rack();

  CensusTurns& census_turns() { return census_turns_; }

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
    reply(worker, wire::Rejected{tag, static_cast<std::uint64_t>(error.code)}, error.message);
  }
  std::uint64_t refusals_for_room() const { return refusals_for_room_; }

 private:
  Core& core_;
  Beats beats_ = 0;
  Serial serial_;
  DrainMarks drain_marks_;
  std::uint64_t drain_gains_ = 0;
  std::uint64_t refusals_for_room_ = 0;
  CensusTurns census_turns_;
  std::vector<Address> members_;
  Map<Address, wire::Rack> racks_;  // Of members, as each last told a keeper here.
  Beats ask_for_racks_at_ = 0;
  std::optional<Beats> links_checked_at_;
  Beats dead_link_until_ = 0;
  std::map<Address, std::optional<Beats>> former_members_;  // Since when each owes an answer.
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

// The nodes from which a holder that has missed a free hears of it, even if the free's node has
// restarted: the keeper and its successors.
inline constexpr std::size_t kRecordersOfFree = 4;

inline std::vector<Address> recorders_of_free(const Key& key, const std::vector<Address>& nodes) {
  std::vector<Address> first = ranked(key, nodes);
  first.resize(std::min(first.size(), kRecordersOfFree));
  return first;
}

inline Address first_ranked(const Key& key, const std::vector<Address>& nodes) {
  const auto rank = [&](const Address& node) { return rank_of(key, node); };
  return std::ranges::min(std::views::transform(nodes, rank)).second;
}

}  // namespace plasmid::datasets
