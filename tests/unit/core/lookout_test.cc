// A stream hears in time of a loss far beyond its window, and of nothing else.
#include "unit/core_fixture.h"

namespace plasmid {
namespace {

using wire::Holds;

// The objects' owner is on node 1, and their home is node 2, which answers but sends no piece.
class LongStream : public CoreFixture {
 protected:
  static constexpr std::uint64_t kLast = 60'000;

  LongStream() {
    Items<wire::Stream> refs;
    for (std::uint64_t number = 0; number <= kLast; ++number) {
      refs.push_back(ref_of(number, 64 * kKiB));
      refs.back().home = node(2);
    }
    hear_worker(encoded(wire::Stream{1}, refs));
  }

  // The home says `last` of the last object, and the owner names `holders`.
  void play(Ticks ticks, const std::function<Holds()>& last, const std::vector<Address>& holders) {
    for (Ticks step = 0; step < 100 * ticks && replies().empty(); ++step) {
      pass_time(tick_length(kTimeout) / 100);
      answer_as_holder(
          2, [&](const ObjectId& id) { return id.number == kLast ? last() : Holds::kWhole; });
      answer_as_owner(holders);
      answer_pings(3);
    }
  }
  void play(Ticks ticks, Holds last, const std::vector<Address>& holders) {
    play(ticks, [last] { return last; }, holders);
  }

  ErrorCode error_of_the_last() {
    const auto items = take<wire::Streamed>(replies()).at(0).items;
    EXPECT_THAT(items, SizeIs(1));
    EXPECT_EQ(items.at(0).index, kLast);
    return items.at(0).outcome.failure.code;
  }
};

TEST_F(LongStream, HearsThatARunningHomeHasLostOneObject) {
  play(3, Holds::kWhole, {node(2)});
  play(kTicksPerTimeout - 1, Holds::kDamaged, {});
  EXPECT_EQ(error_of_the_last(), ErrorCode::kObjectCorrupt);
}

TEST_F(LongStream, HearsOfAFreeFromTheHome) {
  play(3, Holds::kWhole, {node(2)});
  play(kTicksPerTimeout - 1, Holds::kFreed, {});
  EXPECT_EQ(error_of_the_last(), ErrorCode::kObjectFreed);
}

TEST_F(LongStream, GivesASilentSecondHolderItsWholeTimeAndNoMore) {
  play(Detector::kPatience, Holds::kNothing, {node(4)});
  ASSERT_THAT(replies(), IsEmpty());
  play(kTicksPerTimeout - Detector::kPatience - 1, Holds::kNothing, {node(4)});
  EXPECT_EQ(error_of_the_last(), ErrorCode::kObjectLost);
}

TEST_F(LongStream, FailsNothingThatHasALivingHolder) {
  play(2 * kTicksPerTimeout, Holds::kNothing, {node(3), node(4)});
  EXPECT_THAT(replies(), IsEmpty());
}

TEST_F(LongStream, FailsNothingThatMovesHomeBetweenTwoQuestions) {
  play(kAWhile, Holds::kNothing, {node(3)});
  Holds next = Holds::kNothing;
  play(2 * kTicksPerTimeout, [&] { return std::exchange(next, Holds::kWhole); }, {node(2)});
  EXPECT_THAT(replies(), IsEmpty());
}

}  // namespace
}  // namespace plasmid
