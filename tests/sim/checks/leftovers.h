#pragma once

#include <fmt/core.h>

#include <string>

#include "core/core.h"

namespace plasmid::sim {

// What a node still holds, of all that must go when the work is over (4c). Empty if nothing.
inline std::string leftovers_in(Core& core) {
  std::string text;
  const auto add = [&](std::string_view name, std::uint64_t value) {
    if (value != 0) text += fmt::format(" {}={}", name, value);
  };
  // Paths' datasets stay, as cache.
  if (const Layer* layer = core.layer(); layer != nullptr && layer->usage().count > 0) {
    add("dataset_primaries", layer->usage().primaries);
    add("unevictable_bytes", core.store().used() - layer->usage().evictable_bytes);
    add("inflight_bytes", core.transfer().counts().inflight_bytes);
    add("fetches", core.transfer().counts().fetches);
    return text;
  }
  for (const auto& [name, value] : core.stats()) {
    for (const char* gauge :
         {"store_used_bytes", "store_primary_bytes", "store_evictable_bytes", "objects",
          "inflight_bytes", "fetches", "queued_pushes", "detached_objects", "spilled_bytes"}) {
      if (name == gauge) add(name, value);
    }
  }
  add("staged_bytes", core.store().staged_bytes());
  add("idle_bytes", core.store().idle_bytes());
  add("served_swarms", core.transfer().counts().served_swarms);
  add("needs_ticks", core.needs_ticks() ? 1 : 0);
  return text;
}

}  // namespace plasmid::sim
