// The copies that one worker is reading in place. A worker names a view by its offset in the store.
// A copy stays pinned until the worker has released that offset as many times as it was given it.
#pragma once

#include <cstdint>
#include <span>

#include "base/containers.h"
#include "store/store.h"

namespace plasmid {

class Views {
 public:
  // Returns the offset for the worker.
  std::uint64_t add(Pin copy);
  void expect(std::size_t more) { make_room_in(by_offset_, more); }
  // False if the worker has no view at one of these.
  bool release(std::span<const std::uint64_t> offsets);

  // Null if the worker has no view there.
  const Pin* find(std::uint64_t offset);
  std::uint64_t bytes() const { return bytes_; }

 private:
  struct Viewed {
    Pin copy;
    std::uint64_t views = 0;
  };

  Map<std::uint64_t, Viewed> by_offset_;
  std::uint64_t bytes_ = 0;
};

}  // namespace plasmid
