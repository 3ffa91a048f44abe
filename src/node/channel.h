#pragma once

#include "base/checksum.h"
#include "node/core.h"
#include "wire/frame_reader.h"
#include "wire/frame_writer.h"

namespace plasmid {

// Joins the byte stream of one link to the Core. Whoever moves the bytes, a socket or the
// simulator, puts them where next_places() says: payload goes straight to its place in the store.
class Channel final : private wire::FrameReader::Sink {
 public:
  Channel(Core& core, PeerId peer, MutableBytes memory, MutableBytes scratch)
      : core_(core), peer_(peer), memory_(memory), reader_(*this, scratch) {}

  wire::FrameWriter& writer() { return writer_; }

  void next_places(wire::FrameReader::Places& places) { reader_.next_places(places); }

  // False if the link must be reset. REQUIRES: count > 0
  [[nodiscard]] bool mark_filled(std::size_t count) {
    if (reader_.awaits_payload()) core_.transfer().peers.on_payload(peer_);
    return reader_.mark_filled(count);
  }

 private:
  bool on_message(const wire::Message& message) override {
    return core_.on_peer_message(peer_, message);
  }

  bool accepts(std::span<const wire::Piece> pieces) override {
    return core_.transfer().receiver.expects(peer_, pieces);
  }

  MutableBytes place_of(std::size_t index) override {
    return core_.transfer().receiver.place_of(peer_, index).value_or(Extent{}).of(memory_);
  }

  // Hashed now, while the bytes are still in cache.
  void on_landed(const wire::Piece& piece) override {
    const std::uint64_t checksum = piece.is_missing() ? 0 : checksum_of(place_of(0));
    core_.transfer().fetcher.on_piece(peer_, piece, checksum);
  }

  Core& core_;
  PeerId peer_;
  MutableBytes memory_;
  wire::FrameReader reader_;
  wire::FrameWriter writer_;
};

}  // namespace plasmid
