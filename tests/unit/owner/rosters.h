#pragma once

#include <deque>

#include "unit/support.h"
#include "wire/repair_messages.h"

namespace plasmid {

// A ring on which the line of the first node has the others in the given order.
inline Items<wire::Roster> lined_up(const std::vector<Address>& nodes) {
  std::deque<wire::RosterEntry> ring;
  for (const Address& next : nodes) {
    ring.insert(ring.size() % 2 == 1 ? ring.end() : ring.begin(), wire::RosterEntry{next});
  }
  return {ring.begin(), ring.end()};
}

// Nodes 1 to `last`, and then node 0.
inline Items<wire::Roster> lined_up_to(int last) {
  std::vector<Address> nodes;
  for (int number = 1; number <= last + 1; ++number) nodes.push_back(node(number % (last + 1)));
  return lined_up(nodes);
}

}  // namespace plasmid
