#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace plasmid {

// A set of blocks. Its words are exposed: they go on the wire, and are scanned 64 blocks at a time.
class Bitmap {
 public:
  static constexpr std::uint32_t kWordBits = 64;

  Bitmap() = default;
  explicit Bitmap(std::uint32_t bits) : bits_(bits), words_((bits + kWordBits - 1) / kWordBits) {}

  static Bitmap full(std::uint32_t bits) {
    Bitmap bitmap(bits);
    for (auto& word : bitmap.words_) word = ~std::uint64_t{0};
    if (bits % kWordBits != 0) bitmap.words_.back() = mask(bits) - 1;
    return bitmap;
  }

  static std::uint64_t mask(std::uint32_t bit) { return std::uint64_t{1} << (bit % kWordBits); }

  std::uint32_t size() const { return bits_; }
  bool test(std::uint32_t bit) const { return (words_[bit / kWordBits] & mask(bit)) != 0; }
  void set(std::uint32_t bit) { words_[bit / kWordBits] |= mask(bit); }
  void reset(std::uint32_t bit) { words_[bit / kWordBits] &= ~mask(bit); }

  std::span<const std::uint64_t> words() const { return words_; }

 private:
  std::uint32_t bits_ = 0;
  std::vector<std::uint64_t> words_;
};

}  // namespace plasmid
