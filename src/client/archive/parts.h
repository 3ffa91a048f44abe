// How the parts of a save or a load divide its bytes, without a word between them.
#pragma once

#include <fmt/core.h>

#include "plasmid/client.h"

namespace plasmid::archive {

inline Result<> check_part(SavePart part) {
  if (part.number < part.count && part.count <= SavePart::kMost) return {};
  return fail(
      ErrorCode::kInvalidArgument,
      fmt::format("there are 1 to {} parts, which are numbered from zero", SavePart::kMost));
}

// Gives each part a run of items, of about the same weight. It is told all their sizes twice.
class Dealer {
 public:
  explicit Dealer(SavePart part) : part_(part) {}

  void expect(std::uint64_t size) { total_ += size + kCostOfItem; }
  bool deals_here(std::uint64_t size) {
    const std::uint64_t middle = dealt_ + ((size + kCostOfItem) / 2);
    dealt_ += size + kCostOfItem;
    return middle / ((total_ / part_.count) + 1) % part_.count == part_.number;
  }

 private:
  static constexpr std::uint64_t kCostOfItem = 1024;

  SavePart part_;
  std::uint64_t total_ = 0;
  std::uint64_t dealt_ = 0;
};

}  // namespace plasmid::archive
