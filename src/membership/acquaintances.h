// What one life of a node leaves to the next: a few members. A node that is its own seed
// has nothing else by which to tell a cut from a new cluster.
#pragma once

#include <cstdint>
#include <vector>

#include "plasmid/address.h"

namespace plasmid::membership {

struct Acquaintances {
  static constexpr std::size_t kMost = 8;

  bool operator==(const Acquaintances&) const = default;

  std::uint64_t origin = 0;  // Of the life that knew them. Other options may mean another cluster.
  std::vector<Address> members;
};

}  // namespace plasmid::membership
