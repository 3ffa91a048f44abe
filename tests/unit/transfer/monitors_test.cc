// Pushes that are too far down their queue to be offered hear of a loss all the same.
#include "transfer/push/monitors.h"

#include "unit/core_fixture.h"

namespace plasmid {
namespace {

// Node 0 pushes to node 2, which has no room for the first of a whole window of offers.
class FarDown : public CoreFixture {
 protected:
  static constexpr std::uint32_t kWindow = 64;

  FarDown() {
    push(1, 1000, kWindow);
    EXPECT_THAT(take<wire::Offer>(sent_to(2)), SizeIs(kWindow));
  }

  void push(wire::Tag tag, std::uint64_t first, std::size_t count) {
    std::vector<Ref> refs;
    refs.reserve(count);
    for (std::uint64_t i = 0; i < count; ++i) refs.push_back(ref_of(first + i, kKiB));
    ASSERT_TRUE(hear_worker(encoded(wire::Push{tag, node(2)}, refs)));
  }

  // The requests since the last call. `open_` has all that have not been ended.
  std::vector<wire::Monitor> requests() {
    std::vector<wire::Monitor> begun;
    for (const wire::Monitor& request : take<wire::Monitor>(sent_to(2))) {
      if (request.is_over != 0) {
        open_.erase(request.number);
      } else {
        open_.insert(request.number);
        begun.push_back(request);
      }
    }
    return begun;
  }

  // Fails each object from this number on, for as long as any is asked about.
  void lose_from(std::uint64_t number, const Failure& why = {ErrorCode::kOwnerDied}) {
    for (auto batch = requests(); !batch.empty(); batch = requests()) {
      for (const wire::Monitor& request : batch) {
        if (request.ref.id.number < number) continue;
        ASSERT_TRUE(hear(2, encoded(wire::MonitorFailed{request.number, why})));
      }
    }
  }

  std::set<std::uint64_t> open_;
};

TEST_F(FarDown, OneObjectOfEachPushIsMonitoredOnceItHasWaitedForATick) {
  push(2, 2000, 500);
  push(3, 3000, 500);
  EXPECT_THAT(requests(), IsEmpty());
  pass(kAWhile);
  EXPECT_THAT(requests(), SizeIs(2));
}

TEST_F(FarDown, APushWhoseObjectsAreAllLostEndsOutOfTurnAndLeavesNothing) {
  push(2, 100'000, 3 * Monitors::kMost);
  for (int round = 0; round < 10; ++round) pass_time(Duration(1));
  pass(2);
  lose_from(0);
  for (int round = 0; round < 10; ++round) pass_time(Duration(1));
  const auto done = take<wire::Done>(replies());
  ASSERT_THAT(done, SizeIs(1));
  EXPECT_EQ(done[0].items.at(0).failure.code, ErrorCode::kOwnerDied);
  EXPECT_THAT(open_, IsEmpty());
  EXPECT_EQ(transfer_.pushes().queued(), kWindow);
}

TEST_F(FarDown, TheObjectsThatAreLeftAreOfferedInOrder) {
  push(2, 1, 4);
  pass(1);
  lose_from(3);
  EXPECT_THAT(replies(), IsEmpty());
  hear(2, encoded(wire::Stored{kWindow, kWindow}));
  std::vector<std::uint64_t> offered;
  for (const auto& offer : take<wire::Offer>(sent_to(2))) offered.push_back(offer.ref.id.number);
  EXPECT_THAT(offered, ElementsAre(1, 2));
  hear(2, encoded(wire::Stored{2, kWindow}));
  EXPECT_THAT(take<wire::Done>(replies()), SizeIs(2));
  requests();
  EXPECT_THAT(open_, IsEmpty());
  EXPECT_EQ(transfer_.pushes().queued(), 0);
}

TEST_F(FarDown, ACancelledPushIsNoLongerMonitored) {
  push(2, 1, 1);
  pass(1);
  ASSERT_THAT(requests(), SizeIs(1));
  hear_worker(encoded(wire::Cancel{2}));
  requests();
  EXPECT_THAT(open_, IsEmpty());
}

TEST_F(FarDown, ANewConnectionIsAskedAgain) {
  push(2, 1, 1);
  pass(1);
  reset(2);
  pass(1);
  EXPECT_THAT(requests(), SizeIs(1));
}

TEST_F(FarDown, ThisNodesOwnPauseFailsNothing) {
  push(2, 1, 1);
  pass(1);
  lose_from(0, {ErrorCode::kObjectLost, Cause::kSilent, node(0)});
  EXPECT_THAT(replies(), IsEmpty());
  pass(1);
  EXPECT_THAT(requests(), SizeIs(1));
}

TEST_F(FarDown, ARequestThatFoundNoPlaceIsRepeatedAndSoonerAfterALoss) {
  const auto pass_with_destination = [this](Ticks ticks) {
    for (; ticks > 0; --ticks, pass(1)) answer_pings(2);
  };
  push(2, 1, 2);
  pass(1);
  lose_from(0, {ErrorCode::kCancelled});
  pass_with_destination(kTicksPerTimeout - 1);
  ASSERT_THAT(requests(), IsEmpty());
  pass_with_destination(1);
  hear(2, encoded(wire::MonitorFailed{requests().at(0).number, {ErrorCode::kObjectLost}}));
  lose_from(0, {ErrorCode::kCancelled});
  pass(1);
  EXPECT_THAT(requests(), SizeIs(1));
  EXPECT_THAT(replies(), IsEmpty());
}

// Expected to fail: journal/bugs/pushes-behind-thousands-miss-a-loss.md.
TEST_F(FarDown, DISABLED_APushBehindThousandsOfOthersHearsOfALoss) {
  for (std::uint64_t number = 2; number <= 2 + Monitors::kMost; ++number) push(number, number, 1);
  pass(kAWhile);
  lose_from(2 + Monitors::kMost);
  EXPECT_THAT(take<wire::Done>(replies()), SizeIs(1));
}

// Node 2 has asked node 0 to monitor an object whose owner and home are on node 1.
class Monitored : public CoreFixture {
 protected:
  Monitored() { hear(2, encoded(wire::Monitor{ref_of(1, kKiB), 7})); }

  template <class Answer>
  std::vector<ErrorCode> failures_while(Ticks ticks, Answer answer) {
    for (Ticks step = 0; step < 4 * ticks; ++step) {
      answer_pings(2);
      answer();
      pass_time(tick_length(kTimeout) / 4);
    }
    std::vector<ErrorCode> codes;
    for (const wire::MonitorFailed& failed : take<wire::MonitorFailed>(sent_to(2))) {
      codes.push_back(failed.failure.code);
    }
    return codes;
  }

  std::vector<ErrorCode> failures_while_home_has(wire::Holds holds, Ticks ticks) {
    return failures_while(ticks, [&] {
      answer_as_owner({});
      answer_as_holder(1, holds);
    });
  }
};

TEST_F(Monitored, ASilentOwnerIsReportedOnceAndInTime) {
  EXPECT_THAT(failures_while(Detector::kPatience, [] {}), IsEmpty());
  EXPECT_THAT(failures_while(3, [] {}), ElementsAre(ErrorCode::kOwnerDied));
  EXPECT_THAT(failures_while(2 * kTicksPerTimeout, [] {}), IsEmpty());
}

TEST_F(Monitored, ALossIsReportedWheneverItHappensAndNoByteIsFetched) {
  EXPECT_THAT(failures_while_home_has(wire::Holds::kWhole, 3 * kTicksPerTimeout), IsEmpty());
  EXPECT_THAT(take<wire::Grant>(sent_to(1)), IsEmpty());
  EXPECT_THAT(failures_while_home_has(wire::Holds::kNothing, kTicksPerTimeout),
              ElementsAre(ErrorCode::kObjectLost));
}

TEST_F(Monitored, NothingIsLeftOnceTheSenderHasEndedItOrIsGone) {
  hear(3, encoded(wire::Monitor{ref_of(2, kKiB), 7}));
  hear(2, encoded(wire::Monitor{.number = 7, .is_over = 1}));
  reset(3);
  pass(2);
  EXPECT_EQ(transfer_.fetcher().fetches(), 0);
  EXPECT_TRUE(transfer_.detector().idle());
}

TEST_F(Monitored, TheNumberOfObjectsIsBounded) {
  for (std::uint64_t number = 10; number < 10 + Monitors::kMost; ++number) {
    hear(3, encoded(wire::Monitor{ref_of(number, kKiB), number}));
  }
  EXPECT_EQ(transfer_.fetcher().fetches(), Monitors::kMost);
  EXPECT_EQ(take<wire::MonitorFailed>(sent_to(3)).at(0).failure.code, ErrorCode::kCancelled);
}

}  // namespace
}  // namespace plasmid
