#pragma once

#include <fuzzer/FuzzedDataProvider.h>

#include <algorithm>
#include <cstdint>
#include <iterator>

#include "base/bytes.h"
#include "base/check.h"

namespace plasmid::fuzz {

// The fuzzer's bytes, read as a series of choices. Once they run out, every choice is zero.
class Input {
 public:
  Input(const std::uint8_t* data, std::size_t size) : data_(data, size) {}

  bool is_used_up() { return data_.remaining_bytes() == 0; }

  // REQUIRES: bound > 0
  std::size_t below(std::size_t bound) {
    return data_.ConsumeIntegralInRange<std::size_t>(0, bound - 1);
  }

  bool one_in(std::size_t cases) { return below(cases) == cases - 1; }
  std::uint64_t word() { return data_.ConsumeIntegral<std::uint64_t>(); }
  Buffer bytes(std::size_t most) { return data_.ConsumeBytes<std::byte>(most); }
  Buffer rest() { return data_.ConsumeRemainingBytes<std::byte>(); }

  // REQUIRES: there is something to choose.
  template <class Choices>
  auto& pick(Choices& choices) {
    return choices[below(std::size(choices))];
  }

  void flip_a_bit(MutableBytes bytes) {
    if (!bytes.empty()) pick(bytes) ^= std::byte{1} << below(8);
  }

 private:
  FuzzedDataProvider data_;
};

// Each fuzzer defines this. It stops the process if it finds anything wrong.
void run(Input& input);

// The `run` of a fuzzer that takes steps until its input is used up, and then checks the result.
template <class Scene>
void play(Input& input) {
  Scene scene(input);
  while (!input.is_used_up()) scene.take_step();
  scene.wind_down();
}

// Copies as much of `from` as fits, takes that off it, and says how much it was.
inline std::size_t pour(Bytes& from, MutableBytes to) {
  const std::size_t count = std::min(from.size(), to.size());
  std::copy_n(from.data(), count, to.data());
  from = from.subspan(count);
  return count;
}

}  // namespace plasmid::fuzz
