// What one life of a node leaves to the next: a few members. A node that is its own seed
// has nothing else by which to tell a cut from a new cluster.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "plasmid/address.h"

namespace plasmid::membership {

struct Acquaintances {
  static constexpr std::size_t kMost = 8;

  bool operator==(const Acquaintances&) const = default;
  // Those that its --peers did not name, if that life could have founded a cluster.
  std::vector<Address> of_founder() const {
    const auto count = std::min<std::ptrdiff_t>(unlisted_of_founder, std::ssize(members));
    return {members.begin(), members.begin() + count};
  }

  std::uint64_t origin = 0;  // Of the life that knew them. Other options may mean another cluster.
  std::vector<Address> members;
  std::uint8_t unlisted_of_founder = 0;  // They come first.
};

}  // namespace plasmid::membership
