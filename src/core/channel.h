// Joins the byte stream of one link to the Core. A socket, or the simulator, asks for a
// Channel::SocketRead, puts the stream's next bytes where that says, and reports it. So payload
// goes straight to its final place in the store.
#pragma once

#include <boost/container/static_vector.hpp>

#include "core/core.h"
#include "wire/frame.h"

namespace plasmid {

class Channel final : private wire::FrameReader::Sink {
 public:
  // One read from the link. Filling it needs nothing from the Core, which may decide other things
  // meanwhile. Its places stay valid until Links::finish_reading() or a disconnection.
  class SocketRead {
   public:
    // Unwanted payload drains into `scratch`.
    SocketRead(Channel& channel, MutableBytes scratch);

    // To be filled in order.
    std::span<const MutableBytes> places() const { return {places_.data(), places_.size()}; }
    // Hashes the pieces that this completes, while they are still in cache.
    void mark_filled(std::size_t count);

   private:
    friend class Channel;

    struct Landing {
      Bytes place;
      std::uint64_t checksum = 0;
    };

    wire::FrameReader::Places places_;
    boost::container::static_vector<Landing, wire::kMostPiecesInFrame> landings_;
    std::size_t landed_ = 0;
    std::size_t count_ = 0;
  };

  Channel(Core& core, PeerId peer, MutableBytes memory)
      : core_(core), peer_(peer), memory_(memory), reader_(*this) {}

  wire::FrameWriter& writer() { return writer_; }
  void mark_sent(std::size_t count) {
    if (const std::size_t copied = writer_.mark_sent(count))
      core_.transfer().sender().on_copied(peer_, copied);
  }

  // False if the link must be reset.
  // REQUIRES: `read` is the latest, and has at least one byte.
  [[nodiscard]] bool report(SocketRead& read);

 private:
  bool on_message(const wire::Message& message) override {
    return core_.on_peer_message(peer_, message);
  }

  bool accepts(std::span<const wire::Piece> pieces) override {
    return core_.transfer().receiver().match(peer_, pieces);
  }

  MutableBytes granted_place(std::size_t index);
  MutableBytes place_of(std::size_t index) override;
  void on_landed(const wire::Piece& piece) override;

  Core& core_;
  PeerId peer_;
  MutableBytes memory_;
  wire::FrameReader reader_;
  wire::FrameWriter writer_;
  SocketRead* read_ = nullptr;  // During calls to the reader.
};

}  // namespace plasmid
