#pragma once

#include <algorithm>
#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "plasmid/address.h"

namespace plasmid::wire {

// In a node's answer to a worker: why a list may be incomplete. It is empty if the list is whole.
struct Gap {
  static Gap without(std::vector<Address> nodes) {
    constexpr std::size_t kRoomForNames = 700;
    if (nodes.empty()) return {};
    std::ranges::sort(nodes);
    nodes.erase(std::ranges::unique(nodes).begin(), nodes.end());
    std::string why = "the list may be incomplete";
    std::size_t named = 0;
    for (; named < nodes.size() && why.size() < kRoomForNames; ++named)
      why += (named == 0 ? " without " : ", ") + nodes[named].to_string();
    if (named < nodes.size()) why += " and " + std::to_string(nodes.size() - named) + " more";
    Gap gap;
    std::ranges::copy(why + "; try again", gap.padded.begin());
    return gap;
  }

  explicit operator bool() const { return padded.front() != '\0'; }
  std::string_view text() const { return {padded.begin(), std::ranges::find(padded, '\0')}; }

  std::array<char, 832> padded{};
};

}  // namespace plasmid::wire
