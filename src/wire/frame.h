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
#include <cstdint>
#include <limits>

#include "base/bytes.h"
#include "wire/route.h"

namespace plasmid::wire {

inline constexpr std::size_t kLeadSize = 128;
inline constexpr std::size_t kMostPiecesInFrame = 256;
inline constexpr std::size_t kMostMessageBytesInFrame = 131072;

// Answers a Grant: the oldest unanswered one, unless it overtakes some.
struct Piece {
  static constexpr std::uint32_t kMissing = std::numeric_limits<std::uint32_t>::max();
  static constexpr std::uint32_t kAncient = std::numeric_limits<std::uint32_t>::max();

  std::uint32_t length = kMissing;
  std::uint32_t lease_age_ms = kAncient;  // Since the owner last vouched for the sender's copy.
  std::uint32_t overtakes = 0;
  Holds holds = Holds::kNothing;  // Why it is missing, if it is.
  std::array<std::uint8_t, 3> unused{};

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

}  // namespace plasmid::wire
