#include "unit/core_fixture.h"

namespace plasmid {
namespace {

constexpr std::uint64_t kSize = 1000;
constexpr std::uint64_t kFootprint = 1024;

class Allotted : public CoreFixture {
 protected:
  Extent allot(std::uint64_t bytes = 8 * kFootprint) {
    replies().clear();
    EXPECT_TRUE(hear_worker(encoded(wire::Allot{1, bytes})));
    const Extent room = first_in(replies()).as<wire::Allotted>()->room;
    writer_.emplace(ledger_, room);
    return room;
  }

  bool claim() { return writer_->claim(1, kFootprint).has_value(); }

  bool seal(std::uint64_t number, std::uint64_t size = kSize) {
    const Ref ref{.id = {worker_, number}, .size = size};
    return writer_->seal(std::span(&ref, 1));
  }

  std::optional<wire::LedgerWriter> writer_;
};

TEST_F(Allotted, APeerIsServedAnObjectOfWhichTheNodeWasNeverTold) {
  allot();
  ASSERT_TRUE(claim() && seal(7));
  ASSERT_TRUE(hear(1, encoded(wire::Grant{.object = {worker_, 7}, .block = 0, .length = kSize})));
  EXPECT_EQ(pieces_[peer(1)].at(0).payload_size(), kSize);
}

TEST_F(Allotted, AFrozenWorkerKeepsOnlyWhatItIsWritingAndCannotSealIt) {
  allot();
  ASSERT_TRUE(claim() && seal(1) && claim());
  pass(1);
  EXPECT_EQ(store_.used(), 2 * kFootprint);
  EXPECT_FALSE(seal(2));
  allot(0);
  EXPECT_EQ(store_.used(), kFootprint);
}

TEST_F(Allotted, RoomIsTakenBackAtOnceForAClaimThatNeedsIt) {
  allot();
  replies().clear();
  const std::vector sizes(store_.capacity() / kFootprint, kSize);
  ASSERT_TRUE(hear_worker(encoded(wire::Allocate{2, 0}, sizes)));
  EXPECT_EQ(first_in(replies()).kind, wire::Done::kKind);
  EXPECT_FALSE(claim());
}

TEST_F(Allotted, NothingIsSealedOrAllottedOnceADrainHasBegun) {
  allot();
  ASSERT_TRUE(claim());
  ASSERT_TRUE(hear_worker(encoded(wire::Drain{2, 1})));
  EXPECT_FALSE(seal(1));
  EXPECT_EQ(allot().length, 0);
}

TEST_F(Allotted, OneWorkerGetsASmallPartOfTheStore) {
  EXPECT_EQ(allot(~std::uint64_t{0}).length, store_.capacity() / 64);
}

TEST_F(Allotted, AnEntryBeyondTheRoomEndsItAndTakesNothing) {
  allot();
  ASSERT_TRUE(claim() && seal(1) && claim() && seal(1) && claim() && seal(2, 8 * kSize));
  core_.flush();
  EXPECT_EQ(store_.objects(), 1);
  EXPECT_FALSE(claim());
}

}  // namespace
}  // namespace plasmid
