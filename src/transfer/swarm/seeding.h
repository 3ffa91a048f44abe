#pragma once

#include <cstdint>
#include <optional>

#include "base/bitmap.h"

namespace plasmid {

// The order in which a seeder shows an object's blocks. Each is shown to one watcher. A second lap
// shows again those that nobody took, so that every block has left before any leaves twice.
class Seeding {
 public:
  explicit Seeding(std::uint32_t blocks) : blocks_(blocks), taken_(blocks) {}

  bool is_over() const { return passed_ == kLaps * blocks_; }

  std::uint32_t passed() const { return passed_; }

  void note_taken(std::uint32_t block) {
    if (block < blocks_) taken_.set(block);
  }

  std::optional<std::uint32_t> next() {
    while (!is_over()) {
      const std::uint32_t block = passed_++ % blocks_;
      if (!taken_.test(block)) return block;
    }
    return std::nullopt;
  }

 private:
  static constexpr std::uint32_t kLaps = 2;

  std::uint32_t blocks_;
  std::uint32_t passed_ = 0;
  Bitmap taken_;
};

}  // namespace plasmid
