#include "wire/frame_reader.h"

#include <algorithm>

namespace plasmid::wire {
namespace {

constexpr std::size_t kKeptBuffer = 2048;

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
  body_.resize(header_.body_size());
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
  recycle(body_, kKeptBuffer);
  header_ = {};
  body_filled_ = pieces_landed_ = 0;
  return count;
}

}  // namespace plasmid::wire
