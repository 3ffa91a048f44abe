// The truth about one dataset, as its workers' messages and its nodes' files show it.
#pragma once

#include <map>
#include <string>

#include "sim/truth/catalog.h"
#include "wire/manifest.h"

namespace plasmid::sim {

struct DatasetRecord {
  struct Holder {
    std::uint32_t images = 0;  // Two while one is being moved. One on disk counts too.
    Time since{};              // This and `until` are of its latest stay.
    Time until = kNever;
    bool died_with_it = false;
    bool is_on_disk = false;
    Time read_failed_at = Time::min();  // When its disk last failed a read, while it was there.
  };

  // Its put has given its name, and nobody has asked for a free.
  bool is_live() const { return is_named && !is_free_asked; }
  std::uint64_t count_holders(auto counts) const {
    return std::ranges::count_if(holders,
                                 [&](const auto& at) { return counts(at.first, at.second); });
  }

  std::string name;
  wire::DatasetKey key;  // That of a put changes once, when its node has given it a number.
  Content content;
  bool is_named = false;
  bool has_number = false;     // From a node, in place of the name that was made up.
  Time saved = kNever;         // When its put's node reported success.
  bool is_free_asked = false;  // Or its put was withdrawn.
  // When a free succeeded, or its put was withdrawn, and the node that must see to that.
  Time ended = kNever;
  NodeId ended_on = 0;
  std::map<NodeId, Holder> holders{};
};

}  // namespace plasmid::sim
