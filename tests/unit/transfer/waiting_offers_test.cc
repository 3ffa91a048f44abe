// Offers that wait for room: what ends the wait, and what may go on meanwhile.
#include <set>

#include "unit/core_fixture.h"

namespace plasmid {
namespace {

using wire::Keep;
using wire::QueueId;

// Node 2 pushes objects of node 1's owner to node 0, which has no room for them.
class WaitingPush : public CoreFixture {
 protected:
  void offer(std::uint64_t number, bool held, std::uint64_t size = 3 * kLarge) {
    const wire::Offer offer{ref_of(number, size), held ? 1U : 0U, Keep::kCache, {}, offers_++};
    ASSERT_TRUE(hear(2, encoded(offer)));
  }

  // `answer` plays the nodes that are alive, besides the sender.
  template <class Answer>
  void pass_while(Ticks ticks, Answer answer) {
    for (int step = 0; std::cmp_less(step, 4 * ticks); ++step) {
      answer_pings(2);
      answer();
      pass_time(tick_length(kTimeout) / 4);
    }
  }

  std::vector<ErrorCode> refusals() {
    std::vector<ErrorCode> codes;
    for (const wire::Refused& refused : take<wire::Refused>(sent_to(2))) {
      codes.push_back(refused.failure.code);
      hear(2, encoded(wire::Noted{}));
    }
    return codes;
  }

  Pin in_the_way_ = add_copy(ref_of(99, 2 * kLarge), true);
  std::uint64_t offers_ = 0;
};

TEST_F(WaitingPush, AllFailWithinOneTimeoutOfTheirOwnersSilence) {
  for (std::uint64_t number = 1; number <= 3; ++number) offer(number, true);
  pass_while(kTicksPerTimeout, [&] { answer_as_holder(2, wire::Holds::kWhole); });
  EXPECT_EQ(refusals(), std::vector(3, ErrorCode::kOwnerDied));
}

TEST_F(WaitingPush, FailsOnceNoNodeHasItsObjectAndTheNextGoesOn) {
  offer(1, false);
  offer(2, true, kKiB);
  pass_while(kTicksPerTimeout, [&] {
    answer_as_owner({});
    answer_as_holder(1, wire::Holds::kNothing);
    answer_as_holder(2, wire::Holds::kWhole);
  });
  EXPECT_THAT(refusals(), ElementsAre(ErrorCode::kObjectLost));
  EXPECT_EQ(take<wire::Grant>(sent_to(2)).at(0).object.number, 2);
}

TEST_F(WaitingPush, FailsOnceItsObjectIsFreed) {
  offer(1, true);
  pass_while(kAWhile, [&] { answer_as_holder(2, wire::Holds::kFreed); });
  EXPECT_THAT(refusals(), ElementsAre(ErrorCode::kObjectFreed));
}

TEST_F(WaitingPush, GoesOnWaitingWhileItsSenderHasTheOnlyCopy) {
  offer(1, true);
  pass_while(3 * kTicksPerTimeout, [&] {
    answer_as_owner({});
    answer_as_holder(1, wire::Holds::kNothing);
    answer_as_holder(2, wire::Holds::kWhole);
  });
  EXPECT_THAT(refusals(), IsEmpty());
}

TEST_F(WaitingPush, GetsNoNewTimeByGivingUpItsRoom) {
  Ref ref = ref_of(1, kLarge);
  ref.home = node(3);
  ASSERT_TRUE(hear(2, encoded(wire::Offer{ref, 0, Keep::kCache})));
  const auto owner = [&] { answer_as_owner({node(3)}); };
  pass_while(kTicksPerTimeout / 2, owner);
  hear_worker(encoded(wire::Allocate{1}, {3 * kLarge / 2}));
  pass_while(kTicksPerTimeout / 2, owner);
  ASSERT_GT(store_.used(), 7 * kLarge / 2) << "the draft has taken the room";
  EXPECT_THAT(refusals(), ElementsAre(ErrorCode::kObjectLost));
}

// The draft comes after so many ticks: in the holder's pause, at its end, or later.
class YieldingPush : public WaitingPush, public testing::WithParamInterface<Ticks> {};

TEST_P(YieldingPush, OutlastsItsHoldersPauseAndGoesOnOnceItHasRoomAgain) {
  Ref ref = ref_of(1, kLarge);
  ref.home = node(3);
  ASSERT_TRUE(hear(2, encoded(wire::Offer{ref, 0, Keep::kCache})));
  for (Ticks tick = 0; tick < 3 * kTicksPerTimeout; ++tick) {
    if (tick == GetParam()) hear_worker(encoded(wire::Allocate{1}, {3 * kLarge / 2}));
    pass_while(1, [&] {
      answer_as_owner({node(3)});
      if (tick >= kTicksPerTimeout / 2) answer_as_holder(3, wire::Holds::kWhole);
    });
  }
  ASSERT_GT(store_.used(), 7 * kLarge / 2) << "the draft has taken the room";
  EXPECT_THAT(refusals(), IsEmpty());
  in_the_way_ = {};
  hear(1, encoded(wire::Drop{{kOwner}}, {99}));
  pass_while(kAWhile, [&] { answer_as_holder(3, wire::Holds::kWhole); });
  EXPECT_TRUE(transfer_.fetcher().is_downloading(ref.id));
  EXPECT_THAT(refusals(), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(WaitingPush, YieldingPush, testing::Values(0, 3, 6, 9, 10, 12, 17));

TEST_F(WaitingPush, HoldsUpNoNewsOfALaterOnesFailure) {
  offer(1, true);
  offer(2, true);
  pass_while(kAWhile, [&] {
    answer_as_owner({});
    answer_as_holder(2, [](const ObjectId& id) {
      return id.number == 1 ? wire::Holds::kWhole : wire::Holds::kFreed;
    });
  });
  const wire::Failed failed = take<wire::Failed>(sent_to(2)).at(0);
  EXPECT_EQ(failed.offer, 1);
  EXPECT_EQ(failed.failure.code, ErrorCode::kObjectFreed);
}

TEST_F(WaitingPush, IsAnsweredOutOfTurnAtItsSender) {
  for (const wire::Tag tag : {1, 2}) {
    hear_worker(encoded(wire::Push{tag, node(2)}, {ref_of(tag, kKiB)}));
  }
  hear(2, encoded(wire::Failed{1, {ErrorCode::kObjectFreed}}));
  EXPECT_EQ(take<wire::Done>(replies()).at(0).tag, 2);
  EXPECT_EQ(take<wire::Withdraw>(sent_to(2)).at(0).offer, 1);
}

// A worker has too many pushes queued for node 2, and another worker pushes too.
class ThrottledWorker : public CoreFixture {
 protected:
  ThrottledWorker() { push_as_other(2, std::vector(100, ref_of(1, kKiB))); }

  void push_as_other(int to, const std::vector<Ref>& refs) {
    ASSERT_TRUE(
        core_.on_worker_message(other_, first_in(encoded(wire::Push{++tag_, node(to)}, refs))));
    core_.flush();
  }

  // Whether it is refused, while one push to that node ends in each tick.
  bool is_refused_while_pushes_end_at(int to) {
    const std::vector refs(wire::kMostItems, ref_of(2, kKiB));
    for (std::uint64_t bytes = 0; bytes < Settings().throttle_bytes;) {
      hear_worker(encoded(wire::Push{++tag_, node(2)}, refs));
      bytes += wire::backlog_of(refs.size() * sizeof(Ref));
    }
    hear_worker(encoded(wire::Throttle{++tag_, node(2)}));
    for (Ticks tick = 0; tick < 2 * kTicksPerTimeout; ++tick, pass(1)) {
      answer_pings(2);
      push_as_other(to, {ref_of(1, kKiB)});
      EXPECT_TRUE(hear(to, encoded(wire::Stored{1, 64, 1, QueueId::kPushes})));
    }
    return !take<wire::Rejected>(replies()).empty();
  }

  const OwnerId other_ = core_.add_worker();
  wire::Tag tag_ = 0;
};

TEST_F(ThrottledWorker, IsNotKeptWaitingByPushesToAnotherNode) {
  EXPECT_TRUE(is_refused_while_pushes_end_at(3));
}

TEST_F(ThrottledWorker, WaitsItsTurnBehindPushesThatEnd) {
  EXPECT_FALSE(is_refused_while_pushes_end_at(2));
}

// Node 0 has more queues to node 2 than the link has offers. All that are large wait for room.
class StuckQueues : public CoreFixture {
 protected:
  static constexpr int kQueues = wire::kMostOffers + 3000;

  StuckQueues() {
    for (int source = 3; source < 3 + kQueues; ++source) place(source, kMiB);
  }

  void place(int source, std::uint64_t size, Keep keep = Keep::kReplica) {
    Ref ref = ref_of(source, size);
    ref.home = node(source);
    hear_worker(encoded(wire::Place{static_cast<wire::Tag>(source), keep, node(2)}, {ref}));
  }

  // Plays node 2 for one tick.
  void answer_offers() {
    for (const auto& [queue, offer] : waiting_) hear(2, encoded(wire::Waiting{offer, queue, 0}));
    for (const wire::Withdraw& withdraw : take<wire::Withdraw>(sent_to(2))) {
      waiting_.erase(withdraw.queue);
      withdrawn_.insert(withdraw.queue);
      ASSERT_TRUE(hear(2, encoded(wire::Refused{{ErrorCode::kCancelled}, withdraw.queue})));
    }
    for (const wire::Offer& offer : take<wire::Offer>(sent_to(2))) {
      if (offer.ref.size == kMiB) {
        waiting_.emplace(offer.queue, offer.number);
      } else {
        ASSERT_TRUE(hear(2, encoded(wire::Stored{1, 4, 1, offer.queue})));
      }
    }
    ASSERT_LE(waiting_.size(), wire::kMostOffers);
  }

  std::map<QueueId, std::uint64_t> waiting_;
  std::set<QueueId> withdrawn_;
};

TEST_F(StuckQueues, HoldUpNoPushRepairOrQuestionOfADrain) {
  hear_worker(encoded(wire::Push{1, node(2)}, {ref_of(1, kKiB)}));
  place(kQueues + 3, kKiB);
  place(kQueues + 4, kKiB, Keep::kPromoted);
  for (int tick = 0; tick < 4; ++tick) answer_offers();
  EXPECT_THAT(take<wire::Done>(replies()), SizeIs(1));
  EXPECT_THAT(take<wire::Placed>(replies()), SizeIs(2));
  EXPECT_EQ(transfer_.counts().queued_pushes, kQueues);
}

// Or none would ever have waited for a whole --full-timeout.
TEST_F(StuckQueues, MostKeepTheirPlacesInLineAndOthersSucceedThem) {
  constexpr std::size_t kKept = wire::kMostOffers * 3 / 4;
  for (int round = 0; round < 2; ++round) {
    answer_offers();
    const auto before = waiting_;
    withdrawn_.clear();
    for (int tick = 0; tick < 2; ++tick) answer_offers();
    std::size_t kept = 0;
    for (const auto& [queue, offer] : before) {
      if (withdrawn_.contains(queue) || ++kept > 1000) continue;
      waiting_.erase(queue);
      hear(2, encoded(wire::Refused{{ErrorCode::kStoreFull, Cause::kNoRoom}, queue}));
    }
    EXPECT_EQ(kept, kKept);
  }
}

TEST_F(WaitingPush, AScatterThatWaitsIsToldOfOnlyWhenItsLinkIsShortOfOffers) {
  const auto scatter = [&](std::uint64_t count) {
    for (; count > 0; --count, ++offers_) {
      const Ref ref = ref_of(100 + offers_, 3 * kLarge);
      hear(2, encoded(wire::Offer{ref, 1, Keep::kScattered, QueueId{1}, offers_}));
    }
    pass_while(3, [] {});
    return take<wire::Waiting>(sent_to(2));
  };
  EXPECT_THAT(scatter(1), IsEmpty());
  EXPECT_THAT(scatter(wire::kMostOffers - 1), testing::Not(IsEmpty()));
}

TEST_F(WaitingPush, AScatterWhoseWaitHasFailedDoesNotWaitAgainForItsNextObject) {
  for (const std::uint64_t size : {3 * kLarge, 5 * kLarge / 2, kKiB}) {
    const Ref ref = ref_of(100 + offers_, size);
    hear(2, encoded(wire::Offer{ref, 1, Keep::kScattered, QueueId{1}, offers_++}));
  }
  pass_while(kTicksPerTimeout + 1, [] {});
  ASSERT_EQ(take<wire::Full>(sent_to(2)).at(0).offer, 0);
  hear(2, encoded(wire::Withdraw{0, QueueId{1}}));
  const auto full = take<wire::Full>(sent_to(2));
  ASSERT_THAT(full, SizeIs(1));
  EXPECT_EQ(full[0].offer, 1);
  hear(2, encoded(wire::Withdraw{1, QueueId{1}}));
  EXPECT_EQ(take<wire::Grant>(sent_to(2)).at(0).object.number, 102);
}

}  // namespace
}  // namespace plasmid
