// A seed's billions say what kind it is, so a new kind leaves all other seeds as they were.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace plasmid::sim {

enum class Kind : std::uint8_t {
  kOrdinary,
  kExtraAmbush,
  kRacks,  // The nodes have labels, and a whole rack may fail.
  kLongCall,
  kRivalPuts,
  kLastCopies,
  kScarceHeap,  // Without pushes.
  kUnfairTcp,   // A backlog, over connections that TCP serves unequally.
  kFar,         // A round trip takes from half a tick to four.
  kBusy,        // The cores are finite and slow.
  kOverload,    // The same, and all the nodes need each other at once.
  kDatasets,
  kRivalScatters,
  kMixedGather,  // A long gather, some of whose nodes fall silent while others restart.
  kMembers,      // Upheavals come first, and the views must recover.
  kScarceHeapPushes,
  kTimedPushes,
  kJobs,            // All objects are in jobs, and nodes leave, are removed, or never return.
  kJobCases,        // The same, after one of the hard cases of journal/jobs.md.
  kDetached,        // Ordinary calls and faults, with detached objects among the workers' own.
  kDatasetWaves,    // Datasets, on nodes that leave, are removed, or never return.
  kRareAmbush,      // One that a planted bug needs. Add new ambushes to these.
  kJobAmbush,       // The same, before the calls and faults of kJobs.
  kDetachedLimits,  // As kDetached, in racks, on slow cores or with a scarce heap.
  kDatasetSpills,   // Datasets, in stores that hold only a few of them, and with disks.
  kOldCatalog,      // As kJobs, after a catalog has been restored from a copy.
};

struct KindOfSeed {
  std::string_view name;
  // A run of ordinary seeds brings one of this kind for so many. Zero for a kind that the system is
  // known to fail: journal/simulator.md has those seeds.
  std::uint64_t one_for;
};

// In the order of Kind.
inline constexpr std::array kKinds = std::to_array<KindOfSeed>({
    {"ordinary", 1},
    {"ambush", 20},
    {"racks", 10},
    {"long-call", 100},
    {"rival-puts", 20},
    {"last-copies", 50},
    {"scarce-heap", 10},
    {"unfair-tcp", 100},
    {"far", 0},
    {"busy", 10},
    {"overload", 0},
    {"datasets", 10},
    {"rival-scatters", 20},
    {"mixed-gather", 200},
    {"members", 50},
    {"scarce-heap-pushes", 10},
    {"timed-pushes", 10},
    {"jobs", 10},
    {"job-cases", 10},
    {"detached", 10},
    {"dataset-waves", 20},
    {"rare-ambush", 50},
    {"job-ambush", 10},
    {"detached-limits", 20},
    {"dataset-spills", 0},
    {"old-catalog", 25},
});

inline constexpr std::uint64_t kSeedsOfKind = 1'000'000'000;

}  // namespace plasmid::sim
