// Chooses which block of a large object to ask a neighbour for: the rarest, so that what only one
// node has spreads first.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/containers.h"
#include "base/random.h"

namespace plasmid {

class Picker {
 public:
  explicit Picker(std::uint32_t blocks);

  // A wanted block is neither here nor granted.
  bool is_wanted(std::uint32_t block) const { return wanted_.test(block); }
  void claim(std::uint32_t block) { wanted_.reset(block); }
  void release(std::uint32_t block) { wanted_.set(block); }

  void count_copy(std::uint32_t block);
  void forget_copies(const Bitmap& blocks);

  // These REQUIRE a bitmap of as many blocks. The search starts at `likely`.
  bool wants_any(const Bitmap& offered, std::uint32_t likely) const;
  std::optional<std::uint32_t> first_from(std::uint32_t block, const Bitmap& offered) const;
  std::optional<std::uint32_t> pick(const Bitmap& offered, Random& random) const;

 private:
  Bitmap wanted_;
  std::vector<std::uint16_t> copies_;  // Among the neighbours that are not whole.
  // Element n has the blocks with at most n copies. Commoner blocks are not ranked.
  std::array<Bitmap, 5> with_at_most_;
};

}  // namespace plasmid
