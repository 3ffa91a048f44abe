// A node's --peers, as that node last read it and looked its hosts up.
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

  std::vector<std::string> names;
  std::vector<std::string> unknown;  // Those that the node has not found.
  std::map<std::string, Address, std::less<>> addresses;
  std::map<Address, std::string> first_names;
};

}  // namespace plasmid
