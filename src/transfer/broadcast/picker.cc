#include "transfer/broadcast/picker.h"

#include <bit>

namespace plasmid {
namespace {

// The first block in all three from a random one on, so that neighbours with the same choice do not
// make the same one.
std::optional<std::uint32_t> first_in(const Bitmap& a, const Bitmap& b, const Bitmap& c,
                                      std::size_t start) {
  const std::size_t words = a.words().size();
  const std::size_t first_word = start / Bitmap::kWordBits;
  const auto turn = static_cast<int>(start % Bitmap::kWordBits);
  for (std::size_t i = first_word; i < first_word + words; ++i) {
    const std::size_t word = i < words ? i : i - words;
    const std::uint64_t bits = a.words()[word] & b.words()[word] & c.words()[word];
    if (bits == 0) continue;
    const auto bit = (std::countr_zero(std::rotr(bits, turn)) + turn) % Bitmap::kWordBits;
    return static_cast<std::uint32_t>((word * Bitmap::kWordBits) + bit);
  }
  return std::nullopt;
}

}  // namespace

Picker::Picker(std::uint32_t blocks) : wanted_(Bitmap::full(blocks)), copies_(blocks) {
  with_at_most_.fill(wanted_);
}

void Picker::count_copy(std::uint32_t block) {
  const std::size_t before = copies_[block]++;
  if (before < with_at_most_.size()) with_at_most_[before].reset(block);
}

void Picker::forget_copies(const Bitmap& blocks) {
  for (std::uint32_t block = 0; block < copies_.size(); ++block) {
    if (!blocks.test(block)) continue;
    const std::size_t left = --copies_[block];
    if (left < with_at_most_.size()) with_at_most_[left].set(block);
  }
}

bool Picker::wants_any(const Bitmap& offered, std::uint32_t likely) const {
  return first_in(offered, wanted_, wanted_, likely < offered.size() ? likely : 0).has_value();
}

std::optional<std::uint32_t> Picker::first_from(std::uint32_t block, const Bitmap& offered) const {
  std::uint64_t from_block = ~(Bitmap::mask(block) - 1);
  for (std::uint32_t word = block / Bitmap::kWordBits; word < offered.words().size(); ++word) {
    const std::uint64_t bits = offered.words()[word] & wanted_.words()[word] & from_block;
    if (bits != 0) return (word * Bitmap::kWordBits) + std::countr_zero(bits);
    from_block = ~std::uint64_t{0};
  }
  return std::nullopt;
}

std::optional<std::uint32_t> Picker::pick(const Bitmap& offered, Random& random) const {
  const std::size_t start = random.below(offered.words().size() * Bitmap::kWordBits);
  const std::optional<std::uint32_t> any = first_in(offered, wanted_, wanted_, start);
  if (!any) return std::nullopt;
  for (const Bitmap& rare : with_at_most_) {
    if (const auto block = first_in(offered, wanted_, rare, start)) return block;
  }
  return any;
}

}  // namespace plasmid
