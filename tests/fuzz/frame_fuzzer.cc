// Feeds a FrameReader a stream of frames, some of them lies or noise, in reads of any size, while
// places are revoked under it. It must see just what a plain parser of the whole stream sees.
#include <deque>

#include "input.h"
#include "wire/frame.h"

namespace plasmid::fuzz {
namespace {

using wire::FrameHeader;
using wire::Piece;

constexpr std::uint32_t kLongestPiece = 255;
constexpr std::uint32_t kRefusedKind = 255;

bool is_too_long(const Piece& piece) { return piece.payload_size() > kLongestPiece; }

// The reader does not look at a piece's age, so here it says after how many reads it is revoked.
bool is_kept(const Piece& piece) { return piece.lease_age_ms >= 4; }

struct Seen {
  void note(const wire::Message& message) {
    extend(events, bytes_of(message.kind));
    extend(events, message.body);
  }

  void note(const Piece& piece, Bytes payload) {
    extend(events, bytes_of(piece));
    if (is_kept(piece)) extend(events, payload);
  }

  bool operator==(const Seen&) const = default;

  Buffer events;
  bool broken = false;
};

Buffer make_body(Input& input, FrameHeader& header, std::size_t& payload) {
  Buffer body;
  const std::size_t choice = input.below(256);
  header.pieces = static_cast<std::uint32_t>(choice < 254 ? choice % 5 : choice + 2);
  Piece piece;
  for (std::uint32_t i = 0; i < header.pieces; ++i) {
    if (i < 4) {
      piece.length =
          input.one_in(8) ? Piece::kMissing : static_cast<std::uint8_t>(input.below(256));
      piece.lease_age_ms = static_cast<std::uint32_t>(input.below(8));
    }
    extend(body, bytes_of(piece));
    payload += piece.payload_size();
  }
  for (std::size_t left = input.below(3); left > 0; --left) {
    const wire::Prefix prefix{static_cast<std::uint16_t>(input.below(256)), 0,
                              static_cast<std::uint32_t>(input.below(100))};
    extend(body, bytes_of(prefix));
    body.resize(body.size() + prefix.message_size() - sizeof prefix, std::byte{7});
    header.message_bytes += static_cast<std::uint32_t>(prefix.message_size());
  }
  return body;
}

// Damage that is done before a checksum is taken is a lie, which that checksum vouches for.
void append_frame(Input& input, Buffer& stream) {
  FrameHeader header{};
  std::size_t payload = 0;
  Buffer body = make_body(input, header, payload);
  const std::size_t fault = input.below(16);
  if (fault == 15) input.flip_a_bit(body);
  header.body_check = checksum_of(body);
  if (fault == 14) input.flip_a_bit(std::as_writable_bytes(std::span(&header, 1)));
  header.header_check = header.expected_header_check();
  const std::size_t start = stream.size();
  extend(stream, bytes_of(header));
  extend(stream, body);
  if (header.pieces > 0) stream.resize(std::max(stream.size(), start + wire::kLeadSize));
  if (fault == 13) input.flip_a_bit(std::span(stream).subspan(start));
  if (fault == 12) extend(stream, input.bytes(input.below(256)));

  static const Buffer pattern = [] {
    Buffer bytes(257 * kLongestPiece);
    for (std::size_t i = 0; i < bytes.size(); ++i) bytes[i] = static_cast<std::byte>(i % 251);
    return bytes;
  }();
  extend(stream, std::span(pattern).first(std::min<std::size_t>(payload, 2048)));
}

// False if the stream is broken. Takes all that is left if the frame is not whole.
bool parse_frame(Bytes& stream, Seen& seen) {
  const auto header = load<FrameHeader>(stream);
  if (header.header_check != header.expected_header_check() ||
      header.pieces > wire::kMostPiecesInFrame ||
      header.message_bytes > wire::kMostMessageBytesInFrame) {
    return false;
  }
  const Bytes frame = std::exchange(stream, {});
  const std::size_t head = header.head_size();
  if (frame.size() < head) return true;
  const Bytes unaligned = frame.subspan(sizeof header, header.body_size());
  const Buffer body(unaligned.begin(), unaligned.end());
  if (checksum_of(body) != header.body_check) return false;
  for (Bytes messages = Bytes(body).last(header.message_bytes); !messages.empty();) {
    const auto message = wire::take_message(messages);
    if (!message || message->kind == kRefusedKind) return false;
    seen.note(*message);
  }
  const std::span pieces(reinterpret_cast<const Piece*>(body.data()), header.pieces);
  if (std::ranges::any_of(pieces, is_too_long)) return false;
  Bytes rest = frame.subspan(head);
  for (const Piece& piece : pieces) {
    if (rest.size() < piece.payload_size()) return true;
    seen.note(piece, rest.first(piece.payload_size()));
    rest = rest.subspan(piece.payload_size());
  }
  stream = rest;
  return true;
}

// Each place is an allocation of its own, so a write beside it or after its revocation is caught.
class Sink final : public wire::FrameReader::Sink {
 public:
  void count_read() {
    if (!expected_.empty() && !is_kept(expected_.front().piece) && expected_.front().reads-- == 0) {
      expected_.front().place = Buffer();
    }
  }

  Seen seen;

 private:
  struct Expected {
    Piece piece;
    std::uint32_t reads;
    Buffer place;
  };

  bool on_message(const wire::Message& message) override {
    if (message.kind != kRefusedKind) seen.note(message);
    return message.kind != kRefusedKind;
  }

  bool accepts(std::span<const Piece> pieces) override {
    check(expected_.empty(), "a frame ends before the next begins");
    if (std::ranges::any_of(pieces, is_too_long)) return false;
    for (const Piece& piece : pieces) {
      expected_.push_back({piece, piece.lease_age_ms, Buffer(piece.payload_size())});
    }
    return true;
  }

  MutableBytes place_of(std::size_t index) override { return expected_.at(index).place; }

  void on_landed(const Piece& piece) override {
    seen.note(piece, expected_.at(0).place);
    expected_.pop_front();
  }

  std::deque<Expected> expected_;
};

Seen read_in_parts(Bytes stream, std::span<const std::size_t> read_sizes) {
  Sink sink;
  Buffer scratch(100);
  wire::FrameReader reader(sink);
  wire::FrameReader::Places places;
  for (std::size_t reads = 0; !stream.empty() && !sink.seen.broken; ++reads) {
    sink.count_read();
    reader.next_places(places, scratch);
    Bytes part = stream.first(std::min(stream.size(), read_sizes[reads % read_sizes.size()]));
    std::size_t count = 0;
    for (const MutableBytes place : places) count += pour(part, place);
    check(count > 0, "there is always a place for the next byte");
    stream = stream.subspan(count);
    sink.seen.broken = !reader.mark_filled(count);
  }
  return sink.seen;
}

}  // namespace

void run(Input& input) {
  const std::array read_sizes{1 + input.below(8), 1 + input.below(256),
                              64 + (8 * input.below(256))};
  Buffer stream;
  while (!input.is_used_up() && stream.size() < 4096) append_frame(input, stream);

  Seen whole;
  for (Bytes rest = stream; rest.size() >= sizeof(FrameHeader) && !whole.broken;) {
    whole.broken = !parse_frame(rest, whole);
  }
  check(read_in_parts(stream, read_sizes) == whole, "how a stream is split changes nothing");
}

}  // namespace plasmid::fuzz
