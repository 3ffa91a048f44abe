// Named runs that measure, where seeds judge: each prints what a workload costs on simulated cores.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "sim/engine/scenario.h"

namespace plasmid::sim {

// What the command line may change. Each experiment has its own defaults.
struct Knobs {
  std::uint64_t seed = 0;
  bool prints_trace = false;
  std::optional<NodeId> nodes;
  std::optional<std::uint32_t> cores;
  std::uint32_t slowdown = 1;
  double timeout_seconds = 10;
};

// Each is true if the system meets the goal that it prints.
bool storm(const Knobs& knobs);
bool all_to_all(const Knobs& knobs);
bool faults_under_load(const Knobs& knobs);
bool cut_under_load(const Knobs& knobs);
bool slow_source(const Knobs& knobs);
bool thawed_node(const Knobs& knobs);
bool idle_owners(const Knobs& knobs);
bool idle_things(const Knobs& knobs);
bool cut_from_a_holder(const Knobs& knobs);
bool dead_node(const Knobs& knobs);
bool members(const Knobs& knobs);
bool unit_costs(const Knobs& knobs);
bool stalled_link(const Knobs& knobs);
bool lost_link(const Knobs& knobs);
bool silent_wave(const Knobs& knobs);
bool wave_with_notice(const Knobs& knobs);

inline const std::map<std::string, bool (*)(const Knobs&)> kExperiments{
    {"storm", storm},
    {"all-to-all", all_to_all},
    {"idle-owners", idle_owners},
    {"idle-things", idle_things},
    {"cut-from-a-holder", cut_from_a_holder},
    {"dead-node", dead_node},
    {"members", members},
    {"costs", unit_costs},
    {"faults-under-load", faults_under_load},
    {"cut-under-load", cut_under_load},
    {"slow-source", slow_source},
    {"thawed-node", thawed_node},
    {"stalled-link", stalled_link},
    {"lost-link", lost_link},
    {"silent-wave", silent_wave},
    {"wave-with-notice", wave_with_notice},
};

}  // namespace plasmid::sim
