// Chooses which block of a large object to ask a neighbour for: the rarest, so that what only one
// node has spreads first.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/bitmap.h"
#include "base/random.h"

namespace plasmid {

class Picker {
 public:
  explicit Picker(std::uint32_t blocks) : wanted_(Bitmap::full(blocks)), copies_(blocks) {}

  // A wanted block is neither here nor granted.
  bool is_wanted(std::uint32_t block) const { return wanted_.test(block); }
  void claim(std::uint32_t block) { wanted_.reset(block); }
  void release(std::uint32_t block) { wanted_.set(block); }

  std::uint32_t on_offer() const {
    std::uint32_t count = 0;
    for (std::uint32_t b = 0; b < copies_.size(); ++b) count += wanted_.test(b) && copies_[b] > 0;
    return count;
  }
  void count_copy(std::uint32_t block) { ++copies_[block]; }
  void forget_copies(const Bitmap& blocks);

  // These REQUIRE a bitmap of as many blocks.
  bool wants_any(const Bitmap& offered) const;
  std::optional<std::uint32_t> pick(const Bitmap& offered, Random& random) const;

 private:
  Bitmap wanted_;
  std::vector<std::uint16_t> copies_;  // Among the neighbours that are not whole.
};

}  // namespace plasmid
