#include "transfer/picker.h"

#include <bit>

namespace plasmid {
namespace {

// The rarest of a sample is nearly as good as the rarest of all, and its cost is bounded.
constexpr int kSample = 64;

}  // namespace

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
  const std::size_t words = offered.words().size();
  // From a random block on, so that neighbours with the same choice do not make the same one.
  const std::size_t start = random.below(words);
  const auto turn = static_cast<int>(random.below(Bitmap::kWordBits));
  std::optional<std::uint32_t> rarest;
  int sampled = 0;
  for (std::size_t i = 0; i < words && sampled < kSample; ++i) {
    const std::size_t word = start + i < words ? start + i : start + i - words;
    std::uint64_t bits = std::rotr(offered.words()[word] & wanted_.words()[word], turn);
    for (; bits != 0; bits &= bits - 1, ++sampled) {
      const auto bit = (std::countr_zero(bits) + turn) % Bitmap::kWordBits;
      const auto block = static_cast<std::uint32_t>((word * Bitmap::kWordBits) + bit);
      if (!rarest || copies_[block] < copies_[*rarest]) rarest = block;
      if (copies_[block] == 0) return rarest;
    }
  }
  return rarest;
}

}  // namespace plasmid
