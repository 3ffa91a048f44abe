#include "sim/engine/scenario.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <array>

#include "base/check.h"
#include "base/timeouts.h"

namespace plasmid::sim {
namespace {

using namespace std::chrono_literals;
using Shape = Scenario::Shape;

void draw_mixed(Scenario& scenario, Dice& dice) {
  scenario.nodes = static_cast<NodeId>(dice.between(2, 7));
  scenario.calls = dice.between(15, 70);
  scenario.largest_object = dice.spread(128 * kKiB, dice.one_in(8) ? 6 * kMiB : kMiB);
  if (dice.one_in(3)) scenario.store_bytes = scenario.largest_object * dice.between(4, 16) / 4;
}

void draw_crumbs(Scenario& scenario, Dice& dice) {
  scenario.nodes = static_cast<NodeId>(dice.between(2, 6));
  scenario.calls = dice.between(6, 20);
  scenario.largest_object = dice.spread(64, 8 * kKiB);
  if (dice.one_in(3)) scenario.store_bytes = scenario.largest_object * dice.between(32, 256);
}

void draw_swarm(Scenario& scenario, Dice& dice) {
  scenario.nodes = static_cast<NodeId>(dice.spread(8, 40));
  scenario.calls = dice.between(4, 12);
  scenario.largest_object = std::max(300 * kKiB, dice.between(4, 16) * kMiB / scenario.nodes);
  if (dice.one_in(6)) scenario.store_bytes = scenario.largest_object * dice.between(5, 12) / 4;
}

void draw_backlog(Scenario& scenario, Dice& dice) {
  scenario.nodes = static_cast<NodeId>(dice.between(3, 5));
  scenario.faults = 0;
  scenario.largest_object = kMiB;
  // The sender's link must be what binds, and not the round trip.
  scenario.bytes_per_second = dice.spread(8 * kMiB, 200 * kMiB);
  scenario.latency = dice.spread(20us, 100us);
}

void draw_ambush(Scenario& scenario, Dice& dice) {
  scenario.nodes = static_cast<NodeId>(dice.between(4, 6));
  scenario.calls = dice.between(2, 16);
  scenario.faults = dice.between(1, 3);
  scenario.largest_object = dice.spread(16 * kKiB, kMiB);
  if (dice.one_in(3)) scenario.store_bytes = scenario.largest_object * 4;
}

// The store is roomy, or small, or small with a disk.
void draw_rare_ambush(Scenario& scenario, Dice& dice, std::uint64_t roll) {
  draw_ambush(scenario, dice);
  scenario.shape = Shape::kAmbush;
  scenario.largest_object = dice.between(2 * Layout::kLargestSmallObject, kMiB);
  scenario.store_bytes = roll < 40 ? 4 * scenario.largest_object : Scenario::kRoomyStore;
  if (roll < 30) scenario.spill_bytes = 50 * scenario.store_bytes;
}

// The addresses follow the racks, alternate between them, or have nothing to do with them.
void draw_racks(Scenario& scenario, Dice& dice) {
  scenario.shape = dice.among({Shape::kAmbush, Shape::kMixed, Shape::kMixed, Shape::kSwarm});
  scenario.shape == Shape::kSwarm ? draw_swarm(scenario, dice) : draw_mixed(scenario, dice);
  if (scenario.shape != Shape::kSwarm) scenario.nodes = static_cast<NodeId>(dice.spread(4, 24));
  if (scenario.shape == Shape::kAmbush) scenario.store_bytes = Scenario::kRoomyStore;
  const std::uint64_t count = dice.between(2, 4);
  const std::uint64_t layout = dice.below(3);
  for (NodeId node = 0; node < scenario.nodes; ++node) {
    const std::array racks{node * count / scenario.nodes, node % count, dice.below(count)};
    scenario.racks.push_back(static_cast<RackId>(racks.at(layout)));
  }
}

void draw_thousand(Scenario& scenario, Dice& dice) {
  scenario.shape = Shape::kSwarm;
  scenario.nodes = 1000;
  scenario.calls = 40;
  scenario.faults = dice.between(0, 60);
  scenario.largest_object = dice.between(300, 600) * kKiB;
}

void draw_shape(Scenario& scenario, Dice& dice, Shape shape) {
  constexpr std::array kDraws{draw_mixed, draw_crumbs, draw_swarm, draw_backlog, draw_ambush};
  scenario.shape = shape;
  kDraws.at(static_cast<std::size_t>(shape))(scenario, dice);
}

// The script comes first, and few calls and faults follow it.
void draw_script(Scenario& scenario, Dice& dice, NodeId nodes, std::uint64_t store_bytes) {
  scenario.nodes = nodes;
  scenario.store_bytes = store_bytes;
  scenario.calls = dice.between(1, 14);
  scenario.faults = dice.between(0, 1);
  scenario.largest_object = std::min(store_bytes / 4, 256 * kKiB);
  scenario.bytes_per_second = dice.spread(100 * kMiB, 2 * kGiB);
}

void draw_long_call(Scenario& scenario, Dice& dice) {
  scenario.full_timeout = 5 * scenario.timeout;
  draw_script(scenario, dice, static_cast<NodeId>(dice.between(7, 9)), 40 * kMiB);
  scenario.latency = dice.spread(250us, 4ms);
  if (dice.one_in(2)) scenario.calls = 7;  // Which leaves gathers only a few open reads.
}

// An all-to-all gather keeps the cores busy for a quarter of a timeout, or for up to two.
void draw_overload(Scenario& scenario, Dice& dice) {
  constexpr Duration kForPair = 400us;
  draw_script(scenario, dice, static_cast<NodeId>(dice.between(16, 40)), Scenario::kRoomyStore);
  scenario.cores = static_cast<std::uint32_t>(dice.between(1, 3));
  const Duration work = dice.spread(scenario.timeout / 4, 2 * scenario.timeout) * scenario.cores;
  scenario.slowdown =
      static_cast<std::uint32_t>(1 + (work / kForPair / scenario.nodes / scenario.nodes));
}

void draw_busy(Scenario& scenario, Dice& dice, Shape shape) {
  draw_shape(scenario, dice, shape);
  scenario.cores = static_cast<std::uint32_t>(dice.between(1, scenario.nodes));
  scenario.slowdown = static_cast<std::uint32_t>(dice.spread(1, 16));
}

void draw_far(Scenario& scenario, Dice& dice, Shape shape) {
  scenario.latency = dice.spread(scenario.tick() / 4, scenario.tick());
  scenario.traffic_bytes = kMiB;
  draw_shape(scenario, dice, shape);
}

void draw_datasets(Scenario& scenario, Dice& dice) {
  draw_shape(scenario, dice, Shape::kMixed);
  scenario.nodes = static_cast<NodeId>(dice.spread(3, 16));
  scenario.orphan_time = 3600 * scenario.timeout;
}

void draw_dataset_spills(Scenario& scenario, Dice& dice) {
  draw_datasets(scenario, dice);
  scenario.nodes = static_cast<NodeId>(dice.between(2, 5));
  scenario.calls *= 2;
  scenario.store_bytes = scenario.largest_object * dice.between(4, 6) / 4;
  scenario.spill_bytes = scenario.store_bytes * dice.among({1, 3, 50, 50});
}

// Half of the storms are long, so that whole takeovers and repairs fit between two faults.
void draw_jobs(Scenario& scenario, Dice& dice, std::uint64_t roll) {
  draw_shape(scenario, dice, roll < 10 ? Shape::kCrumbs : Shape::kMixed);
  scenario.nodes = static_cast<NodeId>(dice.spread(3, 12));
  scenario.joins = dice.one_in(8);
  scenario.orphan_time = 3600 * scenario.timeout;
  if (dice.one_in(2)) scenario.storm = dice.spread(4 * scenario.timeout, 24 * scenario.timeout);
  const std::uint64_t racks = dice.among({0, 0, 0, 3});
  for (NodeId node = 0; racks > 0 && node < scenario.nodes; ++node)
    scenario.racks.push_back(static_cast<RackId>(node % racks));
}

// The cases of room need small stores, and those of silent creators a short orphan time.
void draw_job_case(Scenario& scenario, Dice& dice, std::uint64_t roll) {
  if (scenario.kind != Kind::kJobCases) roll = 50;
  const std::uint64_t store = roll < 10 ? dice.spread(256 * kKiB, 2 * kMiB) : Scenario::kRoomyStore;
  draw_script(scenario, dice, static_cast<NodeId>(dice.between(6, 8)), store);
  scenario.orphan_time = (roll >= 90 ? 8 : 3600) * scenario.timeout;
}

// Their scripts count on having whole stores, in memory.
bool is_scripted_for_room(Kind kind) {
  return kind == Kind::kLongCall || kind == Kind::kMixedGather || kind == Kind::kRivalPuts ||
         kind == Kind::kRivalScatters || kind == Kind::kLastCopies || kind == Kind::kJobCases ||
         kind == Kind::kRareAmbush;
}

Shape ordinary_shape(std::uint64_t roll) {
  return roll < 15   ? Shape::kSwarm
         : roll < 16 ? Shape::kBacklog
         : roll < 24 ? Shape::kCrumbs
         : roll < 32 ? Shape::kAmbush
                     : Shape::kMixed;
}

void draw_rivals(Scenario& scenario, Dice& dice, NodeId nodes) {
  draw_script(scenario, dice, nodes, dice.spread(256 * kKiB, 2 * kMiB));
}

void draw_kind(Scenario& scenario, Dice& dice, Kind kind, std::uint64_t roll) {
  const Shape unscripted = roll < 15 ? Shape::kSwarm : roll < 30 ? Shape::kCrumbs : Shape::kMixed;
  const auto nodes = [&](NodeId least, NodeId most) {
    return static_cast<NodeId>(dice.between(least, most));
  };
  switch (kind) {
    case Kind::kOrdinary:
      return draw_shape(scenario, dice, ordinary_shape(roll));
    case Kind::kExtraAmbush:
      return draw_shape(scenario, dice, Shape::kAmbush);
    case Kind::kRacks:
      return draw_racks(scenario, dice);
    case Kind::kLongCall:
    case Kind::kMixedGather:
      return draw_long_call(scenario, dice);
    case Kind::kRivalPuts:
    case Kind::kRivalScatters:
      return draw_rivals(scenario, dice, nodes(2, 4));
    case Kind::kLastCopies:
      return draw_script(scenario, dice, 7, dice.spread(256 * kKiB, 2 * kMiB));
    case Kind::kScarceHeap:
    case Kind::kScarceHeapPushes:
      scenario.heap_bytes = dice.spread(48 * kKiB, 4 * kMiB);
      return draw_shape(scenario, dice, roll < 50 ? Shape::kCrumbs : Shape::kMixed);
    case Kind::kTimedPushes:
    case Kind::kDetached:
      return draw_shape(scenario, dice, unscripted);
    case Kind::kUnfairTcp:
      return draw_shape(scenario, dice, Shape::kBacklog);
    case Kind::kFar:
      return draw_far(scenario, dice, roll < 50 ? Shape::kAmbush : Shape::kMixed);
    case Kind::kBusy:
      return draw_busy(scenario, dice, unscripted);
    case Kind::kMembers:
      draw_script(scenario, dice, static_cast<NodeId>(dice.spread(4, 64)), Scenario::kRoomyStore);
      scenario.joins = dice.one_in(2);
      return;
    case Kind::kJobs:
      return draw_jobs(scenario, dice, roll);
    case Kind::kJobCases:
    case Kind::kJobAmbush:
    case Kind::kOldCatalog:
      return draw_job_case(scenario, dice, roll);
    case Kind::kRareAmbush:
      return draw_rare_ambush(scenario, dice, roll);
    case Kind::kDetachedLimits:
      return draw_kind(scenario, dice, dice.among({Kind::kRacks, Kind::kBusy, Kind::kScarceHeap}),
                       roll);
    case Kind::kOverload:
      return draw_overload(scenario, dice);
    case Kind::kDatasetWaves:
      return draw_jobs(scenario, dice, 99);
    case Kind::kDatasetSpills:
      return draw_dataset_spills(scenario, dice);
    case Kind::kDatasets:
      return draw_datasets(scenario, dice);
  }
  check(false, "a seed is of a known kind");
}

}  // namespace

Address address_of(NodeId node) { return Address::from_ipv4(0x0a000000 + node, 7000); }

NodeId node_at(const Address& address) { return (address.ip[14] << 8) + address.ip[15]; }

Scenario Scenario::draw(std::uint64_t seed, Dice& dice) {
  Scenario scenario;
  scenario.timeout = dice.among<Duration>({2s, 2s, 10s});
  scenario.full_timeout = scenario.timeout * dice.among({1, 3});
  scenario.orphan_time = scenario.timeout * dice.among({6, 360, 360});
  scenario.inflight_bytes = dice.among({kMiB, kMiB, 4 * kMiB, 64 * kMiB});
  scenario.bytes_per_second = dice.spread(2 * kMiB, 2 * kGiB);
  scenario.latency = dice.spread(20us, 4ms);
  scenario.socket_bytes = dice.spread(32 * kKiB, 4 * kMiB);
  scenario.storm = dice.spread(scenario.timeout / 16, 4 * scenario.timeout);
  scenario.faults = dice.one_in(10) ? 0 : dice.spread(1, 12);
  scenario.traffic_bytes = 10 * kMiB;
  const std::uint64_t roll = dice.below(100);
  scenario.kind = static_cast<Kind>(seed / kSeedsOfKind);
  if (scenario.kind == Kind::kOrdinary && seed % 5000 == 999) {
    draw_thousand(scenario, dice);
  } else {
    draw_kind(scenario, dice, scenario.kind, roll);
  }
  if (is_scripted_for_room(scenario.kind)) return scenario;
  if (seed % 7 < 2) scenario.retire_after = scenario.timeout * static_cast<int>(1 + (seed % 3));
  scenario.loses_locks = seed % 11 < 4;
  scenario.is_thrifty = !scenario.is_roomy() && seed % 2 == 1;
  if (scenario.is_thrifty && scenario.kind != Kind::kDatasetSpills)
    scenario.spill_bytes = scenario.store_bytes * dice.among({0, 1, 50, 50});
  if (!scenario.is_roomy() && seed % 5 == 0 && !scenario.has_datasets())
    scenario.quota_bytes = scenario.store_bytes / 2;
  return scenario;
}

Duration Scenario::tick() const { return tick_length(timeout); }

std::string Scenario::to_string() const {
  constexpr std::array kShapes{"mixed", "crumbs", "swarm", "backlog", "ambush"};
  const auto ms = [](Duration length) { return std::chrono::duration<double, std::milli>(length); };
  return fmt::format(
      "{}, {}: {} nodes{}{}, cores {} slowed {} times, heap {}, store {}, spill {}, quota {}, "
      "inflight {}, timeout {}, full-timeout {}, "
      "orphan-time {}; "
      "links of "
      "{}/s and {}; {} calls and {} faults in {}",
      kKinds.at(static_cast<std::size_t>(kind)).name, kShapes.at(static_cast<std::size_t>(shape)),
      nodes, joins ? " that join" : "",
      racks.empty() ? "" : fmt::format(" in racks {}", fmt::join(racks, "")), cores, slowdown,
      format_size(heap_bytes), format_size(store_bytes), format_size(spill_bytes),
      format_size(quota_bytes), format_size(inflight_bytes), ms(timeout), ms(full_timeout),
      ms(orphan_time), format_size(bytes_per_second), ms(latency), calls, faults, ms(storm));
}

}  // namespace plasmid::sim
