// The members of a node's cluster, as that node last told its workers.
#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "plasmid/address.h"

namespace plasmid {

struct PeerList {
  // From the items of a Welcome or of Members.
  explicit PeerList(std::span<const char> items);

  std::vector<std::string> names;    // Those that are gone too.
  std::vector<std::string> present;  // Those that are not gone.
  std::vector<std::string> up;       // Neither gone, down nor draining.
  bool has_joined = true;            // Or else the node knows only itself so far.
  std::map<std::string, Address, std::less<>> addresses;
  std::map<Address, std::string> first_names;
};

}  // namespace plasmid
