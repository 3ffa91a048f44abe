#pragma once

#include <algorithm>
#include <array>
#include <memory>
#include <string_view>

#include "plasmid/error.h"
#include "plasmid/listing.h"

namespace plasmid::wire {

// In a node's answer to a worker: why a list may be incomplete. It is empty if the list is whole.
struct Gap {
  static Gap saying(std::string_view why) {
    Gap gap;
    std::ranges::copy(why.substr(0, gap.padded.size()), gap.padded.begin());
    return gap;
  }

  explicit operator bool() const { return padded.front() != '\0'; }
  std::string_view text() const { return {padded.begin(), std::ranges::find(padded, '\0')}; }
  Error error(PartialList found) const {
    return {ErrorCode::kNodeUnreachable, std::string(text()),
            std::make_shared<PartialList>(std::move(found))};
  }

  std::array<char, 1536> padded{};
};

}  // namespace plasmid::wire
