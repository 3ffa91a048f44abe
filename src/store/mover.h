// Moves unpinned copies toward the start of the store. The Compactor decides which to move.
//
// A large copy is moved in steps, so that the node does not pause. At most one copy is on its way
// at a time. That copy already has its new extent, and its bytes are not to be read until it has
// arrived. Reads, grants and pushes wait for that. A pin would finish the move at once.
#pragma once

#include <cstdint>
#include <vector>

#include "store/allocator.h"
#include "store/files.h"
#include "store/lru_list.h"

namespace plasmid {

class Mover {
 public:
  // Every copy that can be moved is in `cache` or in `idle`.
  Mover(MutableBytes memory, Allocator& allocator, Files& files, LruList& cache, LruList& idle)
      : memory_(memory), allocator_(allocator), files_(files), cache_(cache), idle_(idle) {}

  // Copies are found by their place only once they are indexed: see LruList. This indexes at most
  // so many, and says how many.
  std::uint64_t index_oldest(std::uint64_t most);
  bool is_indexed() const { return cache_.is_indexed() && idle_.is_indexed(); }
  std::uint64_t region_end(std::uint64_t offset) const { return idle_.region_end(offset); }
  // The indexed copies that start between `offset` and region_end(offset), in that order.
  std::vector<Copy*> movable_from(std::uint64_t offset);

  // REQUIRES: the copy is not pinned, the hole ends where it starts, and no other is moving.
  void begin_slide(Copy& copy, Extent hole);
  // Moves at most so many bytes of the moving copy, and says how many.
  std::uint64_t slide_on(std::uint64_t bytes);
  // For a moving copy whose bytes are no longer wanted.
  void abandon() { end_move(); }
  // A file moves all at once, since its bytes are not copied. False if it stays where it is.
  bool slide_file(Copy& copy);

  bool is_busy() const { return move_.copy != nullptr; }
  bool is_moving(const Copy& copy) const { return move_.copy == &copy; }
  std::uint64_t moves_begun() const { return moves_begun_; }
  // The moving copy also holds the end of its old extent, until it has arrived.
  std::uint64_t extra_bytes_held() const { return move_.distance; }

 private:
  struct Move {
    Copy* copy = nullptr;
    std::uint64_t distance = 0;
    std::uint64_t done = 0;
  };

  void end_move();
  void note_moved(Copy& copy, std::uint64_t offset);

  MutableBytes memory_;
  Allocator& allocator_;
  Files& files_;
  LruList& cache_;
  LruList& idle_;
  Move move_;
  std::uint64_t moves_begun_ = 0;
};

}  // namespace plasmid
