#pragma once

#include <vector>

#include "ownership/directory/ring.h"
#include "unit/support.h"
#include "wire/repair_messages.h"

namespace plasmid {

// A ring on which the line of the first node has the others in the given order.
inline Items<wire::Roster> lined_up(const std::vector<Address>& nodes) {
  Items<wire::Roster> ring;
  for (const Address& next : nodes) ring.push_back({next});
  std::size_t next = 1;
  Ring(ring).walk(nodes.at(0), 0, [&](Ring::Place place) {
    ring[place] = {nodes[next++]};
    return false;
  });
  return ring;
}

// Nodes 1 to `last`, and then node 0.
inline Items<wire::Roster> lined_up_to(int last) {
  std::vector<Address> nodes;
  for (int number = 1; number <= last + 1; ++number) nodes.push_back(node(number % (last + 1)));
  return lined_up(nodes);
}

}  // namespace plasmid
