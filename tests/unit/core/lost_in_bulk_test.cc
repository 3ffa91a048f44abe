// A gather of more objects than can be read at once fails in time, and only for those that are
// lost.
#include "unit/core_fixture.h"

namespace plasmid {
namespace {

// The objects' owner is on node 1. Node 2 is silent.
class LostInBulk : public CoreFixture {
 protected:
  static constexpr std::size_t kObjects = 20'000;

  LostInBulk() {
    core_.set_roster({node(0), node(1), node(2), node(3)});
    gauge_.reading = {0, 16 * kMiB};  // For about a thousand reads.
    pass_time(std::chrono::seconds(1));
    for (std::uint64_t number = 0; number < kObjects; ++number) {
      refs_.push_back(ref_of(number, 8));
      refs_.back().home = node(2);
    }
  }

  template <class Answer>
  void gather_for(Ticks ticks, Answer answer) {
    for (Ticks step = 0; step < 50 * ticks && replies().empty(); ++step) {
      pass_time(tick_length(kTimeout) / 50);
      answer();
    }
  }

  // As the owner, who knows of a second copy of the last object on node 3.
  void name_a_second_holder_of_the_last() {
    for (auto lookups = take<wire::Lookup>(sent_to(1)); const auto& lookup : lookups) {
      Items<wire::Found> numbers;
      for (const wire::Sought& sought : lookup.items) numbers.push_back(sought.number);
      hear(1, encoded(wire::Found{{kOwner}, node(2)}, numbers));
      if (std::ranges::count(numbers, kObjects - 1) > 0) {
        hear(1, encoded(wire::Found{{kOwner}, node(3)}, Items<wire::Found>{kObjects - 1}));
      }
      hear(1, encoded(wire::Listed{{kOwner}, lookup.tag},
                      Items<wire::Listed>(numbers.size(), {wire::Fate::kLive, 1})));
    }
    answer_pings(1);
    answer_owner_pings(peer(1));
    answer_as_holder(3, wire::Holds::kWhole);
  }

  std::uint64_t failed() { return core_.context().errors.failed_reads; }

  Items<wire::Get> refs_;
};

TEST_F(LostInBulk, TheObjectsThatHaveNoReadNeedNoQuestionAfterTheirDeadline) {
  hear_worker(encoded(wire::Get{1}, refs_));
  gather_for(17, [this] { answer_as_owner({node(2)}); });
  ASSERT_EQ(failed(), 0);
  gather_for(3, [] {});
  const auto got = take<wire::Got>(replies());
  ASSERT_EQ(got.size(), 1);
  for (const auto& [offset, failure] : got[0].items)
    ASSERT_EQ(failure.code, ErrorCode::kObjectLost);
  EXPECT_EQ(store_.used(), 0);
}

class LostWithTheirOwner : public LostInBulk, public testing::WithParamInterface<Ticks> {};

TEST_P(LostWithTheirOwner, TheyFailInTimeWheneverItDies) {
  hear_worker(encoded(wire::Get{1}, refs_));
  gather_for(GetParam(), [this] { answer_as_owner({node(2)}); });
  gather_for(kTicksPerTimeout - GetParam(), [] {});
  EXPECT_THAT(take<wire::Got>(replies()), SizeIs(1));
}

TEST_P(LostWithTheirOwner, AShortPauseOfItsCostsNoObjectThatHasGainedAHolder) {
  hear_worker(encoded(wire::Get{1}, refs_));
  gather_for(GetParam() / 2, [this] { answer_as_owner({node(2)}); });
  gather_for(kTicksPerTimeout / 2 - 1, [] {});
  gather_for(kTicksPerTimeout, [this] { name_a_second_holder_of_the_last(); });
  EXPECT_EQ(failed(), kObjects - 1);
}

INSTANTIATE_TEST_SUITE_P(AtEachTick, LostWithTheirOwner, testing::Range<Ticks>(1, 17));

TEST_F(LostInBulk, OneThatIsNamedInEverySliceFailsInTimeThoughItsOwnerDiesMeanwhile) {
  hear_worker(encoded(wire::Get{1}, Items<wire::Get>(kObjects, refs_[0])));
  const auto deny = [this] { answer_as_holder(2, wire::Holds::kNothing); };
  gather_for(7, [&] {
    deny();
    answer_as_owner({node(3)});
  });
  gather_for(kTicksPerTimeout - 7, deny);
  EXPECT_THAT(take<wire::Got>(replies()), SizeIs(1));
}

TEST_F(LostInBulk, AnObjectThatHasJustGainedAHolderIsFetchedFromIt) {
  hear_worker(encoded(wire::Get{1}, refs_));
  gather_for(16, [this] { answer_as_owner({node(2)}); });
  gather_for(8, [this] { name_a_second_holder_of_the_last(); });
  EXPECT_EQ(failed(), kObjects - 1);
  EXPECT_EQ(take<wire::Grant>(sent_to(3)).size(), 1);
}

TEST_F(LostInBulk, NoneFailsIfTheHolderAnswersAtLast) {
  hear_worker(encoded(wire::Get{1}, refs_));
  gather_for(16, [this] { answer_as_owner({node(2)}); });
  gather_for(8, [this] {
    answer_as_owner({node(2)});
    answer_as_holder(2, wire::Holds::kWhole);
  });
  EXPECT_EQ(failed(), 0);
}

TEST_F(LostInBulk, AFewLostOnesDoNotHoldUpTheReadsOfTheRest) {
  for (const Ref& ref : refs_) {
    if (ref.id.number % 100 != 0) add_copy(ref, true);
  }
  hear_worker(encoded(wire::Get{1}, refs_));
  gather_for(8, [this] { answer_as_owner({node(2)}); });
  EXPECT_EQ(transfer_.counts().fetches, kObjects / 100);
}

}  // namespace
}  // namespace plasmid
