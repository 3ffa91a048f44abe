// The stream between two nodes is a series of frames:
//
//     FrameHeader | Piece... | message... | padding up to kLeadSize | payload of each piece
//
// Everything before the payload is the frame's head. A head that has pieces is never shorter than
// kLeadSize. So a reader can always ask for that many bytes beyond its current frame without taking
// any payload into a buffer, and a stream of blocks costs one system call for each. A head with no
// pieces is not padded, since a node may have to prove to a thousand others that it lives.
#pragma once

#include <algorithm>
#include <array>
#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <limits>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/fifo.h"
#include "wire/codec.h"
#include "wire/route.h"

namespace plasmid::wire {

inline constexpr std::size_t kLeadSize = 128;
inline constexpr std::size_t kMostPiecesInFrame = 256;
// A frame takes no more pieces once it has this many bytes. Each frame costs a wakeup at both ends,
// but a message waits behind a whole one.
inline constexpr std::uint64_t kUsualFrame = 256 << 10;
inline constexpr std::uint64_t kLongFrame = 700 << 10;
inline constexpr std::size_t kMostMessageBytesInFrame = 131072;

// An idle link keeps no buffer. All take one of this size from malloc, which gives the last one
// that was freed, and so the one that is in cache.
inline Buffer& with_room(Buffer& buffer) {
  buffer.reserve(1024);
  return buffer;
}

// Answers a Grant: the oldest unanswered one, unless it overtakes some.
struct Piece {
  static constexpr std::uint32_t kMissing = std::numeric_limits<std::uint32_t>::max();
  static constexpr std::uint32_t kAncient = std::numeric_limits<std::uint32_t>::max();

  std::uint32_t length = kMissing;
  std::uint32_t lease_age_ms = kAncient;  // Since the owner last vouched for the sender's copy.
  std::uint32_t overtakes = 0;
  Holds holds = Holds::kNothing;  // Why it is missing, if it is.
  std::uint8_t needs_ack = 1;     // Zero: its sender's socket has copied it.
  std::uint8_t is_unasked = 0;    // It is that of the oldest Offer with bytes that has had none.
  std::uint8_t was_on_disk = 0;
  std::uint64_t slice_sum = 0;  // See Sender::sum_of_slice().

  bool is_missing() const { return length == kMissing; }
  std::uint32_t payload_size() const { return is_missing() ? 0 : length; }
};

struct FrameHeader {
  std::uint32_t pieces;
  std::uint32_t message_bytes;
  std::uint64_t body_check;
  // Of the fields above. Without it, a damaged length would leave the reader waiting for bytes
  // that never come.
  std::uint64_t header_check;

  std::size_t body_size() const { return (pieces * sizeof(Piece)) + message_bytes; }
  std::size_t head_size() const {
    return std::max(sizeof(FrameHeader) + body_size(), pieces > 0 ? kLeadSize : 0);
  }

  std::uint64_t expected_header_check() const {
    return checksum_of(bytes_of(*this).first(sizeof(FrameHeader) - sizeof header_check));
  }
};

// Takes the frames from one peer apart. The reader never holds payload. It tells its caller where
// the stream's next bytes belong, and the caller tells it how many were put there. Messages and
// landed pieces are passed to a Sink.
class FrameReader {
 public:
  class Sink {
   public:
    // These two return false for a breach of the protocol.
    virtual bool on_message(const Message& message) = 0;
    virtual bool accepts(std::span<const Piece> pieces) = 0;

    // Where the payload belongs of the `index`th piece that has yet to land. It is empty if the
    // piece is no longer wanted, and that can change between any two reads.
    virtual MutableBytes place_of(std::size_t index) = 0;
    virtual void on_landed(const Piece& piece) = 0;

   protected:
    ~Sink() = default;
  };

  using Places = boost::container::static_vector<MutableBytes, kMostPiecesInFrame + 1>;

  explicit FrameReader(Sink& sink) : sink_(sink) {}

  // Gives at least one place, to be filled in order. The places stay valid for as long as the
  // Sink's answers do. Unwanted payload is sent to `scratch`.
  void next_places(Places& places, MutableBytes scratch);

  bool awaits_payload() const { return pieces_landed_ < header_.pieces; }

  // False if the stream is damaged or breaks the protocol; the reader is then of no further use.
  [[nodiscard]] bool mark_filled(std::size_t count);

 private:
  std::span<const Piece> pieces() const;
  bool start_frame(const FrameHeader& header);
  bool finish_body();
  std::size_t land_payload(std::size_t count);

  Sink& sink_;

  std::array<std::byte, kLeadSize> lead_{};
  std::size_t lead_filled_ = 0;

  FrameHeader header_{};
  Buffer body_;
  std::size_t body_filled_ = 0;
  std::size_t pieces_landed_ = 0;
  std::size_t piece_filled_ = 0;
};

// Holds the messages and pieces that wait to be sent to one peer, and puts them in frames. Frames
// are made one at a time and kept short. So a new message overtakes all payload, except for that of
// the frame that is being written.
class FrameWriter {
 public:
  // What is left of the current frame: `head`, then those parts of the store.
  struct Unsent {
    Bytes head;
    std::span<const Extent> payload;

    bool empty() const { return head.empty() && payload.empty(); }
  };

  Buffer& messages() { return with_room(messages_); }
  void add_piece(Piece piece, std::uint64_t offset) { pieces_.push_back({piece, offset}); }

  // For a link that carries no urgent message.
  void use_long_frames() { enough_payload_ = kLongFrame; }

  // The memory that waiting messages and pieces take.
  std::size_t backlog() const { return messages_.size() + (pieces_.size() * sizeof(Queued)); }

  // Empty only if nothing is waiting.
  Unsent unsent();
  // If that ends a frame, returns how many of its pieces need no Ack.
  std::size_t mark_sent(std::size_t count);

 private:
  struct Queued {
    Piece piece;
    std::uint64_t offset;
  };

  Unsent rest_of_frame() const;
  void start_frame();
  std::uint32_t move_pieces_to_frame();
  std::uint32_t move_messages_to_frame();

  std::uint64_t enough_payload_ = kUsualFrame;
  Buffer messages_;
  std::size_t messages_framed_ = 0;
  Fifo<Queued, 4> pieces_;

  Buffer head_;
  std::size_t head_sent_ = 0;
  Fifo<Extent, 8> payload_;
  std::size_t without_ack_ = 0;
};

}  // namespace plasmid::wire
