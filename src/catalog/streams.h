// How requests, replies and notices of any size travel in frames.
#pragma once

#include "base/timeouts.h"
#include "wire/catalog_messages.h"
#include "wire/frame.h"

namespace plasmid::catalog {

// How often a node dials a catalog that is away.
inline Duration redial_period(Duration timeout) {
  return std::min<Duration>(tick_length(timeout), std::chrono::milliseconds(500));
}

inline void append_data(Buffer& out, wire::Tag tag, Bytes messages) {
  do {
    const Bytes part =
        messages.first(std::min(messages.size(), wire::kMostMessageBytesInFrame / 2));
    messages = messages.subspan(part.size());
    wire::append(out, wire::CatalogData{tag, messages.empty() ? 0U : 1U}, part);
  } while (!messages.empty());
}

// The catalog's end of a connection's frames, which carry no payload.
class FrameStream : private wire::FrameReader::Sink {
 public:
  wire::FrameWriter& writer() { return writer_; }

  // Where the connection's next bytes go, in order.
  wire::FrameReader::Places places() {
    wire::FrameReader::Places places;
    reader_.next_places(places, {});
    return places;
  }
  // Calls on_message(). False if the connection must be closed.
  [[nodiscard]] bool mark_filled(std::size_t count) { return reader_.mark_filled(count); }

 protected:
  ~FrameStream() = default;

 private:
  bool accepts(std::span<const wire::Piece> pieces) override { return pieces.empty(); }
  MutableBytes place_of(std::size_t /*index*/) override { return {}; }
  void on_landed(const wire::Piece& /*piece*/) override {}

  wire::FrameReader reader_{*this};
  wire::FrameWriter writer_;
};

}  // namespace plasmid::catalog
