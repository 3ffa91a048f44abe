#include "wire/frame_writer.h"

#include <algorithm>

#include "base/check.h"
#include "base/units.h"
#include "wire/codec.h"

namespace plasmid::wire {
namespace {

constexpr std::uint64_t kUsualPayload = 256 * kKiB;
constexpr std::size_t kKeptBuffer = 2 * kKiB;  // A node may have a thousand of these.

}  // namespace

FrameWriter::Unsent FrameWriter::rest_of_frame() const {
  return {Bytes(head_).subspan(head_sent_), std::span(payload_).subspan(payload_sent_)};
}

FrameWriter::Unsent FrameWriter::unsent() {
  if (rest_of_frame().empty()) {
    recycle(head_, kKeptBuffer);
    payload_.clear();
    head_sent_ = payload_sent_ = 0;
    if (!messages_.empty() || !pieces_.empty()) start_frame();
  }
  return rest_of_frame();
}

void FrameWriter::mark_sent(std::size_t count) {
  const std::size_t of_head = std::min(count, head_.size() - head_sent_);
  head_sent_ += of_head;
  for (count -= of_head; count > 0;) {
    Extent& extent = payload_[payload_sent_];
    const std::uint64_t sent = std::min(count, extent.length);
    extent = {extent.offset + sent, extent.length - sent};
    count -= sent;
    if (extent.length == 0) ++payload_sent_;
  }
}

void FrameWriter::start_frame() {
  FrameHeader header{};
  head_.reserve(kLeadSize);
  head_.resize(sizeof header);
  header.pieces = move_pieces_to_frame();
  header.message_bytes = move_messages_to_frame();
  header.body_check = checksum_of(Bytes(head_).subspan(sizeof header));
  header.header_check = header.expected_header_check();
  std::ranges::copy(bytes_of(header), head_.begin());
  head_.resize(header.head_size());
}

std::uint32_t FrameWriter::move_pieces_to_frame() {
  std::uint32_t count = 0;
  std::uint64_t bytes = 0;
  for (; !pieces_.empty() && count < kMostPiecesInFrame && bytes < kUsualPayload; ++count) {
    const auto [piece, offset] = pieces_.front();
    pieces_.pop_front();
    extend(head_, bytes_of(piece));
    if (piece.payload_size() > 0) payload_.push_back({offset, piece.length});
    bytes += piece.payload_size();
  }
  return count;
}

std::uint32_t FrameWriter::move_messages_to_frame() {
  const Bytes waiting = Bytes(messages_).subspan(messages_framed_);
  std::size_t size = waiting.size();
  if (size > kMostMessageBytesInFrame) {
    Bytes left_over = waiting.first(kMostMessageBytesInFrame);
    while (take_message(left_over)) {
    }
    size = kMostMessageBytesInFrame - left_over.size();
    check(size > 0, "every message fits in a frame");
  }
  extend(head_, waiting.first(size));
  messages_framed_ += size;
  if (messages_framed_ == messages_.size()) {
    recycle(messages_, kKeptBuffer);
    messages_framed_ = 0;
  }
  return static_cast<std::uint32_t>(size);
}

}  // namespace plasmid::wire
