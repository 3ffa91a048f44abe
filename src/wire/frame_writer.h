// Holds the messages and pieces that wait to be sent to one peer, and puts them in frames. Frames
// are made one at a time and kept short. So a new message overtakes all payload, except for that of
// the frame that is being written.
#pragma once

#include <cstdint>
#include <deque>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "wire/frame.h"

namespace plasmid::wire {

class FrameWriter {
 public:
  // What is left of the current frame: `head`, then those parts of the store.
  struct Unsent {
    Bytes head;
    std::span<const Extent> payload;

    bool empty() const { return head.empty() && payload.empty(); }
  };

  Buffer& messages() { return messages_; }
  void add_piece(Piece piece, std::uint64_t offset) { pieces_.push_back({piece, offset}); }

  // The memory that waiting messages and pieces take.
  std::size_t backlog() const { return messages_.size() + (pieces_.size() * sizeof(Queued)); }

  // Empty only if nothing is waiting.
  Unsent unsent();
  void mark_sent(std::size_t count);

 private:
  struct Queued {
    Piece piece;
    std::uint64_t offset;
  };

  Unsent rest_of_frame() const;
  void start_frame();
  std::uint32_t move_pieces_to_frame();
  std::uint32_t move_messages_to_frame();

  Buffer messages_;
  std::size_t messages_framed_ = 0;
  std::deque<Queued> pieces_;

  Buffer head_;
  std::size_t head_sent_ = 0;
  std::vector<Extent> payload_;
  std::size_t payload_sent_ = 0;
};

}  // namespace plasmid::wire
