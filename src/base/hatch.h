// A way round the socket between a worker and its node, for a few bytes in one direction, through
// memory that the two share. The system calls are most of what a small call costs the node.
//
// A reader that is about to spin anyway *opens* the hatch, and says how much it has read from the
// socket. A writer that has sent exactly so much may *pass* the stream's next bytes through it,
// with one compare-and-swap. The reader *closes* it, by exchange, before it reads the socket again
// or sleeps, and takes what is there. So bytes keep their order, nobody has to be woken, and either
// side may freeze or die between any two instructions.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <utility>

#include "base/bytes.h"
#include "base/layout.h"

namespace plasmid {

// Each side has its own, over the same memory. The other side can write anything there at any time.
class Hatch {
 public:
  static constexpr std::size_t kSize = 2048;
  // Of the page that a worker shares with its node.
  static constexpr Extent kToNode{0, kSize};
  static constexpr Extent kToWorker{kSize, kSize};
  static constexpr Extent kBoth{0, 2 * kSize};

  Hatch() = default;  // One that nothing passes through.
  // REQUIRES: kSize bytes, aligned for words. `on_socket` have been sent, or read, so far.
  Hatch(MutableBytes memory, std::uint64_t on_socket)
      : word_(reinterpret_cast<std::uint64_t*>(memory.data())),
        room_(memory.subspan(sizeof *word_)),
        on_socket_(on_socket) {}

  void note_on_socket(std::uint64_t bytes) { on_socket_ += bytes; }

  // For the writer. If false, they must go over the socket.
  bool pass(Bytes bytes) {
    std::uint64_t expected = open_state();
    if (bytes.empty() || bytes.size() > room_.size() || state() != expected) return false;
    copy_bytes(bytes, room_);
    return std::atomic_ref(*word_).compare_exchange_strong(expected, bytes.size());
  }

  // The rest is for the reader.
  void open() {
    if (word_ != nullptr && !std::exchange(is_open_, true))
      std::atomic_ref(*word_).store(open_state());
  }
  bool is_open() const { return is_open_; }
  bool is_full() const { return is_open_ && state() != open_state(); }
  // Starts to load it from the writer's cache, so that a crowd's are not waited for one by one.
  void expect() const {
    __builtin_prefetch(word_, 1);
    __builtin_prefetch(&room_[kGranule]);
  }

  // Gives what was passed, if anything, which must be copied before it is looked at.
  Bytes close() {
    const std::uint64_t length =
        std::exchange(is_open_, false) ? std::atomic_ref(*word_).exchange(0) : 0;
    return room_.first(length <= room_.size() ? length : 0);
  }

 private:
  // The word is zero if it is closed, the length if it is full, and otherwise this.
  std::uint64_t open_state() const { return on_socket_ | (std::uint64_t{1} << 63); }
  std::uint64_t state() const { return std::atomic_ref(*word_).load(); }

  std::uint64_t* word_ = nullptr;
  MutableBytes room_;
  std::uint64_t on_socket_ = 0;
  bool is_open_ = false;
};

}  // namespace plasmid
