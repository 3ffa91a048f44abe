// How records merge.
#include "cluster/membership/view.h"

#include <algorithm>
#include <random>

#include "unit/support.h"

namespace plasmid::membership {
namespace {

constexpr std::uint8_t kMajority = (1U << ((kRings / 2) + 1)) - 1;

Record record_of(int number, std::uint64_t incarnation, std::uint32_t counter,
                 std::uint8_t accusers = 0, std::uint8_t flags = 0) {
  return {.incarnation = incarnation,
          .counter = counter,
          .address = node(number),
          .accusers = accusers,
          .flags = flags};
}

Record tombstone(int number, std::uint64_t incarnation) {
  return record_of(number, incarnation, 0, 0, Record::kGone);
}

class OneView : public testing::Test {
 protected:
  State state() const { return view_.find(node(1))->state(); }
  void pass(Ticks ticks) {
    for (; ticks > 0; --ticks) view_.tick();
  }

  Time now_;
  View view_{now_, 8};
};

TEST_F(OneView, SuspicionTakesAMajorityOfTheRings) {
  for (std::size_t ring = 0; ring < kRings / 2; ++ring) view_.merge(record_of(1, 7, 1, 1U << ring));
  pass(2 * kDownAfter);
  EXPECT_EQ(state(), State::kUp);
  view_.merge(record_of(1, 7, 1, 1U << (kRings - 1)));
  EXPECT_EQ(state(), State::kSuspect);
  pass(kDownAfter - 1);
  EXPECT_EQ(state(), State::kSuspect);
  pass(1);
  EXPECT_EQ(state(), State::kDown);
}

TEST_F(OneView, ARefutationVoidsEveryEarlierAccusation) {
  view_.merge(record_of(1, 7, 1, kMajority));
  pass(kDownAfter);
  view_.merge(record_of(1, 7, 2));
  EXPECT_EQ(view_.merge(record_of(1, 7, 1, kMajority, Record::kDown)), View::News::kNone);
  EXPECT_EQ(state(), State::kUp);
}

TEST_F(OneView, HearsayOfAMemberThatIsDownLeavesItTimeToRefute) {
  view_.merge(record_of(1, 7, 1));
  view_.merge(record_of(1, 7, 1, kMajority, Record::kDown));
  EXPECT_EQ(state(), State::kSuspect);
  view_.merge(record_of(2, 8, 1, kMajority, Record::kDown));
  EXPECT_EQ(view_.find(node(2))->state(), State::kDown);
}

TEST_F(OneView, GoneIsFinalForItsIncarnationAndNoOther) {
  view_.merge(record_of(1, 7, 5));
  view_.merge(tombstone(1, 7));
  view_.merge(record_of(1, 7, 99));
  view_.merge(record_of(1, 0, 0));
  EXPECT_EQ(state(), State::kGone);
  view_.merge(record_of(1, 3, 1));
  view_.merge(record_of(1, 7, 99));
  EXPECT_EQ(state(), State::kUp);
  EXPECT_EQ(view_.find(node(1))->record.incarnation, 3);
}

TEST_F(OneView, GossipOfAnotherIncarnationEndsNoOwner) {
  constexpr std::uint64_t kFirst = std::uint64_t{1} << 50U;
  const OwnerId owner{kFirst + 3};
  view_.merge(record_of(1, kFirst, 1));
  view_.merge(record_of(1, 2 * kFirst, 2));
  EXPECT_FALSE(view_.has_ended(node(1), owner));
  view_.merge(tombstone(1, kFirst));
  EXPECT_TRUE(view_.has_ended(node(1), owner));
  EXPECT_FALSE(view_.has_ended(node(1), OwnerId{(2 * kFirst) + 3}));
  EXPECT_FALSE(view_.has_ended(node(2), owner));
  view_.merge(record_of(1, kFirst - 1, 3));  // It has rejoined.
  EXPECT_FALSE(view_.has_ended(node(1), owner));
}

TEST_F(OneView, OnlyTheLatestAbsencesAreRemembered) {
  for (int number = 1; number <= 100; ++number) {
    Record record = number % 2 == 0 ? tombstone(number, 7) : record_of(number, 7, 1, kMajority);
    record.lapses = number % 2;
    record.stamp = view_.next_stamp();
    view_.merge(record);
  }
  EXPECT_THAT(view_.members(), SizeIs(4));
  EXPECT_THAT(view_.retired(), SizeIs(4));
  EXPECT_EQ(view_.find(node(92)), nullptr);
  EXPECT_NE(view_.find(node(93)), nullptr);
}

TEST(Views, ARetiredNodeForgetsItsRetirementWhenTheOthersDo) {
  const Time now;
  View own(now, 1, node(1));
  View other(now, 1, node(2));
  for (View* view : {&own, &other}) {
    view->merge({.incarnation = 7, .term = 1, .lapses = 1, .stamp = 2, .address = node(1)});
    view->merge({.incarnation = 8, .stamp = 3, .address = node(3), .flags = Record::kGone});
  }
  for (const Record& record : own.records_unlike(other.digests())) other.merge(record);
  EXPECT_EQ(own.digests(), other.digests());
  EXPECT_TRUE(own.members().contains(node(1)));
}

TEST(Views, AgreeAfterAnExchangeInWhateverOrderTheyHeardTheirRecords) {
  const Time now;
  std::mt19937 dice(1);
  const auto below = [&](unsigned bound) { return static_cast<std::uint8_t>(dice() % bound); };
  for (int round = 0; round < 2000; ++round) {
    std::vector<Record> records;
    for (int i = 0; i < 12; ++i) {
      const std::uint64_t incarnation = below(3);
      records.push_back(record_of(below(4), incarnation, incarnation == 0 ? 0 : 1 + below(3),
                                  below(256), below(5) == 0 ? Record::kGone : 0));
      records.back().stamp = below(4);
      records.back().term =
          incarnation == 0 ? 0 : 1U + (static_cast<unsigned>(incarnation) * round % 3);
      records.back().lapses = incarnation == 0 ? 0 : below(3);
    }
    std::array views{View(now, 100), View(now, 100)};
    for (View& view : views) {
      std::ranges::shuffle(records, dice);
      for (const Record& record : std::span(records).first(9)) view.merge(record);
    }
    for (const int to : {0, 1}) {
      for (const Record& record : views[1 - to].records_unlike(views[to].digests()))
        views[to].merge(record);
    }
    ASSERT_EQ(views[0].digests(), views[1].digests()) << round;
    for (const auto& [address, member] : views[0].members()) {
      ASSERT_EQ(member.state(), views[1].find(address)->state()) << round;
    }
  }
}

}  // namespace
}  // namespace plasmid::membership
