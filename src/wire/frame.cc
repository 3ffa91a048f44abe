#include "wire/frame.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "wire/codec.h"

namespace plasmid::wire {
namespace {

bool is_sound(const FrameHeader& header) {
  return header.header_check == header.expected_header_check() &&
         header.pieces <= kMostPiecesInFrame && header.message_bytes <= kMostMessageBytesInFrame;
}

}  // namespace

std::span<const Piece> FrameReader::pieces() const {
  return {reinterpret_cast<const Piece*>(body_.data()), header_.pieces};
}

void FrameReader::next_places(Places& places, MutableBytes scratch) {
  places.clear();
  if (body_filled_ < body_.size()) {
    places.push_back(MutableBytes(body_).subspan(body_filled_));
    if (header_.pieces > 0) return;  // The body says what follows it.
  }
  std::size_t filled = piece_filled_;
  for (std::size_t index = pieces_landed_; index < header_.pieces; ++index, filled = 0) {
    const std::size_t left = pieces()[index].payload_size() - filled;
    if (left == 0) continue;
    const MutableBytes place = sink_.place_of(index - pieces_landed_);
    places.push_back(place.empty() ? scratch.first(std::min(left, scratch.size()))
                                   : place.subspan(filled));
    if (places.back().size() < left) return;
  }
  places.push_back(MutableBytes(lead_).subspan(lead_filled_));
}

bool FrameReader::mark_filled(std::size_t count) {
  if (body_filled_ < body_.size()) {
    const std::size_t of_body = std::min(count, body_.size() - body_filled_);
    body_filled_ += of_body;
    count -= of_body;
    if (body_filled_ < body_.size()) return true;
    if (!finish_body()) return false;
  }
  lead_filled_ += land_payload(count);
  while (lead_filled_ >= sizeof(FrameHeader)) {
    const auto header = load<FrameHeader>(lead_);
    if (!is_sound(header)) return false;
    if (lead_filled_ < std::min(header.head_size(), kLeadSize)) break;
    if (!start_frame(header)) return false;
  }
  return true;
}

// Only after a short frame without pieces is anything left in the lead.
bool FrameReader::start_frame(const FrameHeader& header) {
  header_ = header;
  const Bytes in_lead = Bytes(lead_).subspan(sizeof header_);
  with_room(body_).resize(header_.body_size());
  body_filled_ = std::min(in_lead.size(), body_.size());
  std::ranges::copy(in_lead.first(body_filled_), body_.begin());
  const std::size_t used = std::min(header_.head_size(), kLeadSize);
  std::copy(lead_.begin() + used, lead_.begin() + lead_filled_, lead_.begin());
  lead_filled_ -= used;
  if (body_filled_ < body_.size()) return true;
  if (!finish_body()) return false;
  land_payload(0);
  return true;
}

bool FrameReader::finish_body() {
  if (checksum_of(body_) != header_.body_check) return false;
  Bytes messages = Bytes(body_).last(header_.message_bytes);
  while (auto message = take_message(messages)) {
    if (!sink_.on_message(*message)) return false;
  }
  return messages.empty() && sink_.accepts(pieces());
}

// Returns how much of `count` lay beyond this frame.
std::size_t FrameReader::land_payload(std::size_t count) {
  for (; pieces_landed_ < header_.pieces; ++pieces_landed_) {
    const Piece& piece = pieces()[pieces_landed_];
    const std::size_t left = piece.payload_size() - piece_filled_;
    if (count < left) {
      piece_filled_ += count;
      return 0;
    }
    count -= left;
    piece_filled_ = 0;
    sink_.on_landed(piece);
  }
  body_ = Buffer();
  header_ = {};
  body_filled_ = pieces_landed_ = 0;
  return count;
}

FrameWriter::Unsent FrameWriter::rest_of_frame() const {
  return {Bytes(head_).subspan(head_sent_), payload_};
}

FrameWriter::Unsent FrameWriter::unsent() {
  if (rest_of_frame().empty()) {
    head_ = Buffer();
    head_sent_ = 0;
    if (!messages_.empty() || !pieces_.empty()) start_frame();
  }
  return rest_of_frame();
}

std::size_t FrameWriter::mark_sent(std::size_t count) {
  const std::size_t of_head = std::min(count, head_.size() - head_sent_);
  head_sent_ += of_head;
  for (count -= of_head; count > 0;) {
    Extent& extent = payload_.front();
    const std::uint64_t sent = std::min(count, extent.length);
    extent = {extent.offset + sent, extent.length - sent};
    count -= sent;
    if (extent.length == 0) payload_.pop_front();
  }
  return rest_of_frame().empty() ? std::exchange(without_ack_, 0) : 0;
}

void FrameWriter::start_frame() {
  FrameHeader header{};
  with_room(head_).resize(sizeof header);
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
  const bool leaves_messages = messages_.size() - messages_framed_ > kMostMessageBytesInFrame;
  for (; !pieces_.empty() && count < kMostPiecesInFrame && bytes < enough_payload_; ++count) {
    const auto [piece, offset] = pieces_.front();
    if (piece.is_unasked != 0 && leaves_messages) break;  // It must not overtake its offer.
    pieces_.pop_front();
    extend(head_, bytes_of(piece));
    if (piece.payload_size() > 0) payload_.push_back({offset, piece.length});
    bytes += piece.payload_size();
    if (piece.needs_ack == 0) ++without_ack_;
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
    messages_ = Buffer();
    messages_framed_ = 0;
  }
  return static_cast<std::uint32_t>(size);
}

}  // namespace plasmid::wire
