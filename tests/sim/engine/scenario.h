// What one seed is about: its cluster, its network, and how much work and harm come its way.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/layout.h"
#include "plasmid/ref.h"
#include "sim/engine/dice.h"
#include "sim/engine/kinds.h"

namespace plasmid::sim {

using NodeId = std::uint32_t;
using RackId = std::uint32_t;

Address address_of(NodeId node);
NodeId node_at(const Address& address);

struct Scenario {
  enum class Shape : std::uint8_t {
    kMixed,    // A few nodes do a little of everything.
    kCrumbs,   // Hundreds of tiny objects in each call.
    kSwarm,    // Broadcasts and gathers among dozens of nodes, or a thousand.
    kBacklog,  // One node pushes much to several, to see how it shares its link.
    kAmbush,   // It begins with one of the Ambushes.
  };

  static constexpr std::uint64_t kRoomyStore = 64 * kMiB;
  static constexpr std::uint64_t kLargestObject = 6 * kMiB;
  static constexpr std::uint64_t kThrottleBytes = kKiB;  // A push of a few objects is more.

  // One ordinary seed in 5,000 has 1,000 nodes: 999, 5,999 and so on.
  static Scenario draw(std::uint64_t seed, Dice& dice);

  // Nothing is ever evicted from a roomy store, and nothing waits for it.
  bool is_roomy() const { return store_bytes == kRoomyStore && heap_bytes == 0; }
  bool has_datasets() const {
    return kind == Kind::kDatasets || kind == Kind::kDatasetWaves || kind == Kind::kDatasetSpills;
  }
  bool is_of_jobs() const {
    return kind == Kind::kJobs || kind == Kind::kJobCases || kind == Kind::kDatasetWaves ||
           kind == Kind::kJobAmbush || kind == Kind::kOldCatalog;
  }
  bool has_some_detached() const {
    return kind == Kind::kDetached || kind == Kind::kDetachedLimits;
  }
  bool has_finite_cores() const { return cores > 0; }
  // Whether a push must report a lost object in time. After overlapping faults it is sometimes
  // late, so only these kinds ask for that. See journal/simulator.md.
  bool times_pushes() const {
    return kind == Kind::kLongCall || kind == Kind::kFar || kind == Kind::kScarceHeapPushes ||
           kind == Kind::kTimedPushes;
  }
  Duration tick() const;
  // From SIGTERM to a node's deadline.
  Duration grace() const { return timeout * 5 / 2; }
  std::string to_string() const;

  Kind kind = Kind::kOrdinary;
  Shape shape = Shape::kMixed;
  NodeId catalog() const { return nodes; }  // Its place on the network.

  NodeId nodes = 0;
  std::vector<RackId> racks;  // Of each node. Empty if they have no labels.
  Duration retire_after = std::chrono::minutes(5);
  bool loses_locks = false;  // A node that loses power has no proof of its end.
  bool joins = false;        // Calls begin while the nodes are still joining.
  std::uint64_t store_bytes = kRoomyStore;
  std::uint64_t heap_bytes = 0;  // Zero: no limit.
  bool is_thrifty = false;       // Its workers stream and adopt, and its nodes may spill.
  std::uint64_t spill_bytes = 0;
  std::uint64_t quota_bytes = 0;
  std::uint64_t inflight_bytes = 0;
  Duration timeout{};
  Duration full_timeout{};
  Duration orphan_time{};

  // An experiment's nodes have the limits of real ones, and its calls are counted, not judged.
  bool is_experiment = false;
  std::uint32_t cores = 0;     // Shared by all nodes and workers. Zero: their work takes no time.
  std::uint32_t slowdown = 1;  // Of each core, against those in costs.h.

  std::uint64_t bytes_per_second = 0;  // Of each node's link.
  Duration latency{};
  std::uint64_t socket_bytes = 0;

  Duration storm{};  // For how long calls and faults keep coming.
  std::uint64_t calls = 0;
  std::uint64_t faults = 0;
  std::uint64_t largest_object = 0;
  std::uint64_t traffic_bytes = 0;  // Beyond this much, only small objects are asked for.
};

}  // namespace plasmid::sim
