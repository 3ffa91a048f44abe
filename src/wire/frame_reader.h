// Takes the frames from one peer apart. The reader never holds payload. It tells its caller where
// the stream's next bytes belong, and the caller tells it how many were put there. Messages and
// landed pieces are passed to a Sink.
#pragma once

#include <array>
#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <span>

#include "base/bytes.h"
#include "wire/codec.h"
#include "wire/frame.h"

namespace plasmid::wire {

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

}  // namespace plasmid::wire
