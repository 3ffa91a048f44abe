#include "wire/frame.h"

#include <deque>

#include "base/random.h"
#include "unit/support.h"
#include "wire/peer_messages.h"

namespace plasmid::wire {
namespace {

// Pieces are sent from one store, each to the same offset in another.
class Frames : public testing::Test, private FrameReader::Sink {
 protected:
  Frames() {
    std::ranges::generate(from_, [&] { return static_cast<std::byte>(1 + random_.below(255)); });
  }

  void send_piece(Extent extent) {
    writer_.add_piece({static_cast<std::uint32_t>(extent.length)}, extent.offset);
    places_.push_back(extent.of(std::span(to_)));
  }

  Buffer written(std::size_t most = SIZE_MAX) {
    Buffer stream;
    while (stream.size() < most) {
      const auto unsent = writer_.unsent();
      if (unsent.empty()) break;
      const Bytes next = unsent.head.empty() ? unsent.payload[0].of(Bytes(from_)) : unsent.head;
      const std::size_t count = 1 + random_.below(std::min(next.size(), most - stream.size()));
      extend(stream, next.first(count));
      writer_.mark_sent(count);
    }
    return stream;
  }

  // In reads of random sizes, each of which may fill many places.
  bool read(FrameReader& reader, Bytes stream) {
    for (FrameReader::Places places; !stream.empty();) {
      const std::size_t most = std::min(stream.size(), 1 + random_.below(1 << random_.below(17)));
      std::size_t count = 0;
      reader.next_places(places, scratch_);
      for (const MutableBytes place : places) {
        const Bytes part = stream.subspan(count, std::min(place.size(), most - count));
        count += std::ranges::copy(part, place.begin()).out - place.begin();
      }
      stream = stream.subspan(count);
      if (!reader.mark_filled(count)) return false;
    }
    return true;
  }

  bool read(Bytes stream) { return read(reader_, stream); }
  FrameReader new_reader() { return FrameReader(*this); }
  bool has_arrived(Extent extent) const {
    return std::ranges::equal(extent.of(Bytes(from_)), extent.of(Bytes(to_)));
  }

  Random random_{1};
  Buffer from_ = Buffer(kMiB);
  Buffer to_ = Buffer(kMiB);
  Buffer scratch_ = Buffer(100);
  std::deque<MutableBytes> places_;
  std::vector<std::uint64_t> acks_;
  std::size_t pieces_before_last_ack_ = 0;
  std::size_t landed_ = 0;
  FrameWriter writer_;
  FrameReader reader_ = new_reader();

 private:
  bool on_message(const Message& message) override {
    acks_.push_back(message.as<Ack>().value().pieces);
    pieces_before_last_ack_ = landed_;
    return true;
  }
  bool accepts(std::span<const Piece> pieces) override { return pieces.size() <= places_.size(); }
  MutableBytes place_of(std::size_t index) override { return places_.at(index); }
  void on_landed(const Piece& /*piece*/) override {
    places_.pop_front();
    ++landed_;
  }
};

TEST_F(Frames, EverythingArrivesInOrderHoweverTheStreamIsSplit) {
  std::vector<std::uint64_t> sent;
  for (Extent next; next.end() < from_.size();) {
    const std::uint64_t length = random_.below(1 << random_.below(14));
    send_piece(next = {next.end(), std::min(length, from_.size() - next.end())});
    if (random_.below(3) == 0) append(writer_.messages(), Ack{sent.emplace_back(next.offset)});
    if (random_.below(8) > 0) continue;
    ASSERT_TRUE(read(written(random_.below(10'000))));
  }
  ASSERT_TRUE(read(written()));
  EXPECT_TRUE(has_arrived({0, from_.size()}));
  EXPECT_THAT(places_, IsEmpty());
  EXPECT_EQ(acks_, sent);
}

TEST_F(Frames, MessagesAloneAreNotPaddedAndNeedNothingAfterThem) {
  Buffer stream;
  for (std::uint64_t i = 0; i < 7; ++i) {
    append(writer_.messages(), Ack{i});
    extend(stream, written());
  }
  EXPECT_THAT(stream, SizeIs(7 * (sizeof(FrameHeader) + encoded(Ack{}).size())));
  ASSERT_TRUE(read(stream));
  EXPECT_THAT(acks_, SizeIs(7));
}

TEST_F(Frames, MoreThanAFrameHoldsGoesInSeveral) {
  for (std::size_t i = 0; i < kMostMessageBytesInFrame / 4; ++i) append(writer_.messages(), Ack{i});
  for (std::size_t i = 0; i < 3 * kMostPiecesInFrame; ++i) send_piece({i, 1});
  ASSERT_TRUE(read(written()));
  EXPECT_THAT(acks_, SizeIs(kMostMessageBytesInFrame / 4));
  EXPECT_TRUE(has_arrived({0, 3 * kMostPiecesInFrame}));
}

TEST_F(Frames, AMessageOvertakesPayloadThatIsNotFramedYet) {
  for (std::uint64_t i = 0; i < 200; ++i) send_piece({0, 64 * kKiB});
  ASSERT_TRUE(read(written(1000)));
  append(writer_.messages(), Ack{1});
  ASSERT_TRUE(read(written()));
  EXPECT_LT(pieces_before_last_ack_, 100);
}

TEST_F(Frames, APlaceThatIsRevokedHalfWayGetsNoMoreBytes) {
  send_piece({0, 1000});
  send_piece({1000, 1000});
  ASSERT_TRUE(read(written(kLeadSize + 400)));
  places_.front() = {};
  ASSERT_TRUE(read(written()));
  EXPECT_TRUE(has_arrived({0, 400}));
  EXPECT_EQ(std::count(&to_[400], &to_[1000], std::byte{0}), 600);
  EXPECT_TRUE(has_arrived({1000, 1000}));
}

TEST_F(Frames, AnyFlippedBitInAHeadBreaksTheStreamBeforeAnythingIsBelieved) {
  send_piece({0, 10});
  append(writer_.messages(), Ack{1});
  const Buffer stream = written();
  const std::size_t head = sizeof(FrameHeader) + load<FrameHeader>(stream).body_size();
  for (std::size_t bit = 0; bit < 8 * head; ++bit) {
    Buffer damaged = stream;
    damaged[bit / 8] ^= std::byte{1} << (bit % 8);
    FrameReader reader = new_reader();
    EXPECT_FALSE(read(reader, damaged)) << bit;
  }
  EXPECT_THAT(acks_, IsEmpty());
  EXPECT_EQ(to_[0], std::byte{0});
}

TEST_F(Frames, APieceThatWasNotGrantedBreaksTheStream) {
  writer_.add_piece({10}, 0);
  EXPECT_FALSE(read(written()));
}

}  // namespace
}  // namespace plasmid::wire
