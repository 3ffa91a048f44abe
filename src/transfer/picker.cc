#include "transfer/picker.h"

#include <bit>
#include <tuple>

namespace plasmid {
void Picker::forget_copies(const Bitmap& blocks) {
  for (std::uint32_t block = 0; block < copies_.size(); ++block) {
    if (blocks.test(block)) --copies_[block];
  }
}

bool Picker::wants_any(const Bitmap& offered) const {
  for (std::size_t i = 0; i < offered.words().size(); ++i) {
    if ((offered.words()[i] & wanted_.words()[i]) != 0) return true;
  }
  return false;
}

std::optional<std::uint32_t> Picker::pick(const Bitmap& offered, Random& random) const {
  std::ignore = random;
  for (std::size_t word = 0; word < offered.words().size(); ++word) {
    const std::uint64_t bits = offered.words()[word] & wanted_.words()[word];
    if (bits != 0) return static_cast<std::uint32_t>(word * Bitmap::kWordBits) + std::countr_zero(bits);
  }
  return std::nullopt;
}

}  // namespace plasmid
