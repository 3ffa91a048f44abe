// Joins holes by sliding unpinned copies toward the start of the store. Nobody else knows their
// offsets, so that takes no message. Pins cut the store into stretches that nothing moves between.
//
// It keeps no index, which every put would pay for. It surveys the store when a claim has found the
// bytes that it needs free but scattered, and then rests for several times what that took.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/time.h"
#include "store/store.h"

namespace plasmid {

class Compactor {
 public:
  explicit Compactor(Store& store) : store_(store) {}

  // One step toward a hole of `wanted` bytes. If no stretch has that much free, it joins the holes
  // of those that have `least`. False if there was nothing to move.
  bool step(std::uint64_t wanted, std::uint64_t least, Time now);

  // REQUIRES of step(): it is no earlier than this.
  Time rested_at() const { return rested_at_; }
  std::uint64_t moved_bytes() const { return moved_bytes_; }

 private:
  struct Part {
    Extent extent;
    Copy* copy;  // Null for a hole.

    std::uint64_t free() const { return copy == nullptr ? extent.length : 0; }
  };

  // Neighbouring parts, from a hole to a hole.
  using Run = std::span<const Part>;

  std::vector<Part> survey();
  static void give_gaps_to_files(std::vector<Part>& parts);
  static std::vector<Run> stretches_of(Run parts);
  static Run cheapest_run(std::span<const Run> stretches, std::uint64_t wanted);
  void slide(Run run, std::uint64_t until_moved);
  void slide_file(Copy& copy);

  Store& store_;
  Time rested_at_ = Time::min();
  std::uint64_t moved_bytes_ = 0;
};

}  // namespace plasmid
