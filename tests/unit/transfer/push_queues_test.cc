// What may wait for what, among the pushes, scatters and placements between two nodes.
#include <map>
#include <set>

#include "unit/core_fixture.h"

namespace plasmid {
namespace {

using wire::Keep;
using wire::QueueId;

Ref ref_at(int home, std::uint64_t number, std::uint64_t size = kKiB) {
  Ref ref = ref_of(number, size);
  ref.home = node(home);
  return ref;
}

std::vector<Ref> refs_at(int home, std::uint64_t first, std::size_t count) {
  std::vector<Ref> refs;
  for (std::uint64_t i = 0; i < count; ++i) refs.push_back(ref_at(home, first + i));
  return refs;
}

// Node 0 sends to node 2.
class Offering : public CoreFixture {
 protected:
  void place(wire::Tag tag, const std::vector<Ref>& refs, Keep keep = Keep::kReplica) {
    ASSERT_TRUE(hear_worker(encoded(wire::Place{tag, keep, node(2)}, refs)));
  }

  // Each object's number is `tag` times ten, plus its index.
  std::vector<Ref> scatter(wire::Tag tag, const std::vector<std::uint64_t>& sizes) {
    hear_worker(encoded(wire::Scatter{tag + 100}, {wire::HomeShare{node(2)}}));
    hear_worker(encoded(wire::Allocate{tag, 0, 1, tag + 100}, sizes));
    replies().clear();
    std::vector<Ref> refs;
    for (const std::uint64_t size : sizes) {
      refs.push_back({{worker_, (10 * tag) + refs.size()}, size, 0, node(0), node(2)});
    }
    EXPECT_TRUE(hear_worker(encoded(wire::Seal{tag}, refs)));
    return refs;
  }

  std::vector<Kept<wire::Offer>> offers() { return take<wire::Offer>(sent_to(2)); }
  void store(QueueId queue, std::uint32_t count = 1, std::uint32_t window = 64) {
    ASSERT_TRUE(hear(2, encoded(wire::Stored{count, window, 1, queue})));
  }
  std::vector<ErrorCode> outcomes() {
    std::vector<ErrorCode> codes;
    for (const auto& done : take<wire::Done>(replies())) {
      for (const wire::Outcome& outcome : done.items) codes.push_back(outcome.failure.code);
    }
    return codes;
  }
};

TEST_F(Offering, NothingWaitsBehindWhatMayBeStuckForAnotherReason) {
  hear_worker(encoded(wire::Push{1, node(2)}, refs_at(3, 1000, 100)));
  place(2, refs_at(3, 2000, 100));
  place(3, std::vector(100, ref_at(4, 3000, kMiB)));
  scatter(4, {kMiB});
  offers();

  place(5, {ref_at(4, 1)});
  store(offers().at(0).queue);
  EXPECT_EQ(take<wire::Placed>(replies()).at(0).tag, 5);
  scatter(6, {kKiB});
  store(offers().at(0).queue);
  EXPECT_EQ(take<wire::Done>(replies()).at(0).tag, 6);
}

TEST_F(Offering, QueuesThatAreStuckLeaveOffersForAnother) {
  std::size_t unsettled = 0;
  for (int source = 3; source < 9; ++source) {
    place(source, refs_at(source, 10'000 * source, wire::kMostItems));
    const auto first = offers();
    store(first.at(0).queue, 1, wire::kMostOffers);
    unsettled += first.size() + offers().size() - 1;
  }
  EXPECT_LT(unsettled, wire::kMostOffers);
  hear_worker(encoded(wire::Push{1, node(2)}, {ref_of(1, kKiB)}));
  EXPECT_THAT(offers(), SizeIs(1));
}

TEST_F(Offering, HundredsOfStuckQueuesMakeFewOffersAndLeaveSomeForAnother) {
  constexpr int kQueues = 300;
  for (int source = 3; source < 3 + kQueues; ++source) {
    place(source, refs_at(source, 1000 * source, 70));
  }
  std::set<QueueId> queues;
  const auto first = offers();
  for (const wire::Offer& offer : first) queues.insert(offer.queue);
  EXPECT_THAT(queues, SizeIs(kQueues));
  EXPECT_LT(first.size(), 5 * kQueues);

  for (const QueueId queue : queues) store(queue);
  offers();
  hear_worker(encoded(wire::Push{1, node(2)}, {ref_of(1, kKiB)}));
  EXPECT_THAT(offers(), SizeIs(1));
}

TEST_F(Offering, QueuesBeyondTheOffersOfALinkAllGetTheirTurns) {
  constexpr std::size_t kQueues = wire::kMostOffers + 100;
  for (std::size_t i = 0; i < kQueues; ++i) place(i, {ref_at(static_cast<int>(3 + i), i)});
  const auto first = offers();
  ASSERT_THAT(first, SizeIs(wire::kMostOffers));
  hear_worker(encoded(wire::Cancel{wire::kMostOffers}));
  for (std::size_t i = 0; i < 99; ++i) store(first[i].queue);
  EXPECT_THAT(offers(), SizeIs(99));
}

TEST_F(Offering, PlacementsThatFitLeaveAQueueThatWaitsForRoom) {
  place(1, {ref_at(3, 1, 30 * kMiB)});
  place(2, {ref_at(3, 2, 17 * kMiB)});
  place(3, {ref_at(3, 3, 29 * kMiB)});
  place(4, {ref_at(3, 4, 18 * kMiB)});
  const wire::Offer first = offers().at(0);
  const auto passes_with = [&](std::uint64_t room) {
    hear(2, encoded(wire::Waiting{first.number, first.queue, room}));
    const auto passing = offers();
    if (passing.size() != 1 || passing[0].queue == first.queue) return wire::Tag{};
    store(passing[0].queue);
    return take<wire::Placed>(replies()).at(0).tag;
  };
  EXPECT_EQ(passes_with(10 * kMiB), 0);
  EXPECT_EQ(passes_with(20 * kMiB), 2);
  EXPECT_THAT(take<wire::Withdraw>(sent_to(2)), SizeIs(1));
  EXPECT_EQ(passes_with(20 * kMiB), 4) << "it had not been offered yet";
  store(first.queue, 2);
  store(first.queue);
  EXPECT_THAT(take<wire::Placed>(replies()), SizeIs(2));
  EXPECT_EQ(transfer_.counts().queued_pushes, 0);
}

TEST_F(Offering, APlacementCanBeCancelledAfterItHasPassedAnother) {
  place(1, {ref_at(3, 1, 30 * kMiB)});
  place(2, {ref_at(3, 2, 17 * kMiB)});
  const wire::Offer first = offers().at(0);
  hear(2, encoded(wire::Waiting{first.number, first.queue, 20 * kMiB}));
  hear_worker(encoded(wire::Cancel{2}));
  EXPECT_EQ(take<wire::Withdraw>(sent_to(2)).back().queue, offers().at(0).queue);
}

TEST_F(Offering, AQuestionAboutAScatteredObjectStaysBehindIt) {
  const std::vector<Ref> refs = scatter(1, {kKiB});
  place(2, refs, Keep::kPromoted);
  const auto both = offers();
  ASSERT_THAT(both, SizeIs(2));
  EXPECT_EQ(both[0].queue, both[1].queue);
}

TEST_F(Offering, AnOfferSaysWhetherItIsARepeat) {
  scatter(1, {kKiB});
  EXPECT_EQ(offers().at(0).is_repeat, 0);
  reset(2);
  EXPECT_EQ(offers().at(0).is_repeat, 1);
}

TEST_F(Offering, AFullDestinationFailsOnlyWhatWillNotFit) {
  scatter(1, {kMiB, 100 * kKiB, kMiB, 100 * kKiB, kKiB});
  const wire::Offer first = offers().at(0);
  hear(2, encoded(wire::Full{first.number, first.queue, 150 * kKiB}));
  EXPECT_THAT(take<wire::Withdraw>(sent_to(2)), SizeIs(3));
  store(first.queue, 5);
  const ErrorCode full = ErrorCode::kStoreFull;
  EXPECT_THAT(outcomes(), ElementsAre(full, ErrorCode{}, full, full, ErrorCode{}));
}

// A destination repeats itself, and a sender that was paused reads all the repeats at once.
TEST_F(Offering, OldWordThatTheDestinationIsFullFailsNoLaterOffer) {
  place(1, {ref_at(0, 1, kMiB)});
  const wire::Offer first = offers().at(0);
  const Buffer full = encoded(wire::Full{first.number, first.queue, 0});
  hear(2, full);
  ASSERT_THAT(take<wire::Placed>(replies()), SizeIs(1));
  place(2, {ref_at(0, 2, kMiB)});
  scatter(3, {kKiB});
  hear(2, full);
  EXPECT_THAT(take<wire::Placed>(replies()), IsEmpty());
  EXPECT_THAT(outcomes(), IsEmpty());
}

TEST_F(Offering, ALaterOfferCarriesItsCallsAgeAndItsPartiesAreWatchedMeanwhile) {
  std::vector<Ref> refs = refs_at(3, 1, 100);
  refs.push_back(ref_at(4, 101));
  hear_worker(encoded(wire::Push{1, node(2)}, refs));
  const auto expected = [&](bool is_over) {
    std::vector<Address> nodes;
    for (const wire::Monitor& monitor : take<wire::Monitor>(sent_to(2))) {
      if ((monitor.is_over != 0) == is_over) nodes.push_back(monitor.ref.home);
    }
    return nodes;
  };
  pass(1);
  EXPECT_THAT(expected(false), UnorderedElementsAre(node(3), node(4)));
  reset(2);
  pass(1);
  EXPECT_THAT(expected(false), SizeIs(2));
  offers();

  pass((kTicksPerTimeout / 2) - 2);
  const Failure lost{ErrorCode::kObjectLost, Cause::kSilent, node(3)};
  hear(2, encoded(wire::Refused{lost, QueueId::kPushes, 1000}));
  const auto rest = offers();
  ASSERT_THAT(rest, SizeIs(101 - 64));
  EXPECT_EQ(std::chrono::milliseconds(rest[0].age_ms), kTimeout / 2);
  store(QueueId::kPushes, 100);
  EXPECT_THAT(expected(true), SizeIs(2));
}

TEST_F(Offering, AScatterWhoseStagedCopyWasDamagedIsCorruptWhateverItsDestinationSays) {
  const Ref ref = scatter(1, {kKiB}).at(0);
  hear(2, encoded(wire::Audit{ref.id, 0}));
  ASSERT_EQ(store_.find(ref.id), nullptr);
  hear(2, encoded(wire::Refused{{ErrorCode::kObjectLost, Cause::kNoCopy, node(0)},
                                offers().at(0).queue}));
  EXPECT_THAT(outcomes(), ElementsAre(ErrorCode::kObjectCorrupt));
}

TEST_F(Offering, AScatterWhoseStagedCopyWasDamagedIsCorruptThoughItsCallerWasSilent) {
  const Ref ref = scatter(1, {kKiB}).at(0);
  hear(2, encoded(wire::Audit{ref.id, 0}));
  hear(2, encoded(wire::Refused{{ErrorCode::kOwnerDied, Cause::kSilent, node(0)},
                                offers().at(0).queue}));
  EXPECT_THAT(outcomes(), ElementsAre(ErrorCode::kObjectCorrupt));
}

TEST_F(Offering, AScatterTellsItsOwnerOfANodeThatHasTimedOut) {
  scatter(1, {kKiB});
  pass(kTicksPerTimeout - 1);
  const wire::Probed probed = take<wire::Probed>(replies()).at(0);
  EXPECT_EQ(probed.route.node, node(2));
  EXPECT_EQ(probed.has_timed_out, 1);
}

// Node 2 sends to node 0.
class Offered : public CoreFixture {
 protected:
  void offer(const Ref& ref, bool held, Keep keep, QueueId queue = {}, std::uint32_t age_ms = 0) {
    ASSERT_TRUE(hear(2, encoded(wire::Offer{ref, held ? 1U : 0U, keep, queue, 0, age_ms})));
  }
  void pass_with_live_sender(Ticks ticks) {
    for (; ticks > 0; --ticks, pass(1)) answer_pings(2);
  }
};

TEST_F(Offered, APrimaryPassesAPushThatWaitsForRoomAndAPlacementFromASilentSource) {
  const Pin in_the_way = add_copy(ref_of(9, 2 * kLarge), true);
  offer(ref_of(1, 3 * kLarge), true, Keep::kCache);
  offer(ref_at(3, 2), false, Keep::kReplica, QueueId{1});
  offer(ref_of(3, kKiB), true, Keep::kScattered, QueueId{2});
  pass_with_live_sender(2);
  ASSERT_THAT(take<wire::Grant>(sent_to(2)), SizeIs(1));
  land(2, {kKiB, 0});
  EXPECT_EQ(take<wire::Stored>(sent_to(2)).at(0).queue, QueueId{2});
}

TEST_F(Offered, ANodeThatDeclinesSaysWhetherTheObjectWouldFit) {
  const Pin in_the_way = add_copy(ref_of(9, 3 * kLarge), true);
  offer(ref_of(1, kKiB), true, Keep::kIfRoomy, QueueId{1});
  EXPECT_EQ(take<wire::Refused>(sent_to(2)).at(0).failure.cause, Cause::kCrowded);
  offer(ref_of(2, 2 * kLarge), true, Keep::kIfRoomy, QueueId{2});
  EXPECT_EQ(take<wire::Refused>(sent_to(2)).at(0).failure.cause, Cause::kFull);
}

TEST_F(Offered, ANodeTakesAsManyAsFitAndRefusesTheRestAtOnce) {
  const Pin in_the_way = add_copy(ref_of(9, 2 * kLarge), true);
  offer(ref_of(1, 3 * kLarge / 2), true, Keep::kIfItFits, QueueId{1});
  EXPECT_THAT(take<wire::Refused>(sent_to(2)), IsEmpty());
  offer(ref_of(2, 3 * kLarge / 2), true, Keep::kIfItFits, QueueId{2});
  EXPECT_EQ(take<wire::Refused>(sent_to(2)).at(0).failure.cause, Cause::kCrowded);
  offer(ref_of(3, 3 * kLarge), true, Keep::kIfItFits, QueueId{3});
  EXPECT_EQ(take<wire::Refused>(sent_to(2)).at(0).failure.cause, Cause::kFull);
}

TEST_F(Offered, ANewCopyAfterALossEvictsNothingWhileLastCopiesAreBeingPromoted) {
  const auto last_copy = [](std::uint64_t number) {
    Ref ref = ref_of(number, 8);
    ref.checksum = checksum_of(Buffer(8));
    return ref;
  };
  for (std::uint64_t number = 1; number <= 4; ++number) add_copy(last_copy(number), false);
  add_copy(ref_of(8, 3 * kLarge), false);
  for (std::uint64_t number = 1; number <= 4; ++number) {
    offer(last_copy(number), false, Keep::kPromoted, QueueId{2});
    ASSERT_THAT(take<wire::Stored>(sent_to(2)), SizeIs(1));
    if (number == 1) offer(ref_of(9, 2 * kLarge), true, Keep::kReplica, QueueId{1});
    pass_time(3 * promotion_grace(kTimeout) / 4);
    answer_pings(2);
  }
  pass(1);
  EXPECT_EQ(store_.find({kOwner, 9}), nullptr);
  while (store_.find({kOwner, 8}) != nullptr) {
    const wire::CheckHolders check = take<wire::CheckHolders>(sent_to(1)).at(0);
    hear(1, encoded(wire::HoldersChecked{{kOwner}, check.round}));
  }
  EXPECT_NE(store_.find({kOwner, 9}), nullptr);
}

TEST_F(Offered, ANewCopyAfterALossWaitsForOwnersIfItMayEvictForHeap) {
  add_copy(ref_of(1, kKiB), false);
  gauge_.reading = {90 * kMiB, 0};
  pass_time(kTimeout / 4);
  hear(2, encoded(wire::Offer{.ref = ref_of(9, kKiB),
                              .held = 1,
                              .keep = Keep::kIfRoomy,
                              .queue = QueueId{1},
                              .follows_loss = 1}));
  pass(0);
  EXPECT_THAT(take<wire::CheckHolders>(sent_to(1)), SizeIs(1));
  pass_time(promotion_grace(kTimeout));
  EXPECT_NE(store_.find({kOwner, 1}), nullptr);
}

TEST_F(Offered, ARepairMayTakeHeapThatAPutMayNotAndNeitherWaitsForIt) {
  gauge_.reading = {12 * kMiB + 256 * kKiB, 4 * kMiB - 256 * kKiB};
  const auto is_taken = [&](std::uint64_t number, Keep keep, bool is_for_put) {
    hear(2, encoded(wire::Offer{.ref = ref_of(number, kKiB),
                                .held = 1,
                                .keep = keep,
                                .queue = static_cast<QueueId>(number),
                                .is_for_put = is_for_put}));
    const bool is_refused = !take<wire::Refused>(sent_to(2)).empty();
    EXPECT_NE(is_refused, store_.find({kOwner, number}) != nullptr);
    return !is_refused;
  };
  EXPECT_FALSE(is_taken(1, Keep::kIfItFits, true));
  EXPECT_FALSE(is_taken(2, Keep::kIfRoomy, false));
  EXPECT_TRUE(is_taken(3, Keep::kIfItFits, false));
}

TEST_F(Offered, APlacementThatWaitsForRoomIsToldOfAndAPushIsNot) {
  const Pin in_the_way = add_copy(ref_of(9, 2 * kLarge), true);
  offer(ref_of(1, 3 * kLarge), true, Keep::kCache);
  offer(ref_of(2, 3 * kLarge), true, Keep::kReplica, QueueId{1});
  pass_with_live_sender(2);
  const auto told = take<wire::Waiting>(sent_to(2));
  ASSERT_THAT(told, SizeIs(1));
  EXPECT_EQ(told[0].queue, QueueId{1});
  EXPECT_EQ(told[0].room, store_.obtainable());
}

TEST_F(Offered, AnOfferFailsAtOnceIfItsOwnerHasBeenSilentSinceAnEarlierWindow) {
  hear(2, encoded(wire::Monitor{ref_of(3, kKiB), 7}));
  pass_with_live_sender(kTicksPerTimeout - 1);
  offer(ref_of(1, kKiB), false, Keep::kCache, {}, 1'000'000);
  EXPECT_EQ(take<wire::Refused>(sent_to(2)).at(0).failure.code, ErrorCode::kOwnerDied);
  offer(ref_of(2, kKiB), false, Keep::kCache);
  EXPECT_THAT(take<wire::Refused>(sent_to(2)), IsEmpty()) << "a later call has its own timeout";
}

TEST_F(Offered, APrimaryIsGrantedWhileALongPushFromTheSameSenderIsUnderWay) {
  for (std::uint64_t number = 1; number <= 30; ++number) {
    offer(ref_of(number, 200 * kKiB), true, Keep::kCache);
  }
  ASSERT_LT(take<wire::Grant>(sent_to(2)).size(), 30);
  offer(ref_of(99, kKiB), true, Keep::kScattered, QueueId{1});
  EXPECT_EQ(take<wire::Grant>(sent_to(2)).at(0).object.number, 99);
}

TEST_F(Offered, WhatHasLandedOutlastsACutOfHalfATimeoutButNotItsSender) {
  const Ref large = ref_of(1, kLarge);
  offer(large, true, Keep::kCache);
  store_.find(large.id)->mark_landed(0);
  reset(2);
  pass((kTicksPerTimeout / 2) + 2);
  offer(large, true, Keep::kCache);
  EXPECT_TRUE(store_.find(large.id)->has(0));
  reset(2);
  pass(kTicksPerTimeout + 1);
  EXPECT_EQ(store_.used(), 0);
}

TEST_F(Offered, AFetchFromAThirdNodeGoesOnWhileTheSendersLinkKeepsBreaking) {
  const Ref ref = ref_at(3, 1);
  offer(ref, false, Keep::kReplica, QueueId{1});
  reset(2);
  land(3, {kKiB, 0});
  offer(ref, false, Keep::kReplica, QueueId{1});
  EXPECT_THAT(take<wire::Stored>(sent_to(2)), SizeIs(1));
}

TEST_F(Offered, AScatteredObjectIsReportedOnlyIfItWasOfferedBefore) {
  for (const bool is_repeat : {false, true}) {
    hear(2, encoded(wire::Offer{ref_of(is_repeat ? 2 : 1, kKiB), 1, Keep::kScattered, QueueId{1}, 0,
                                0, is_repeat}));
    land(2, {kKiB, 0});
    pass(1);
    EXPECT_THAT(take<wire::Report>(sent_to(1)), SizeIs(is_repeat ? 1 : 0));
  }
}

TEST_F(Offered, AMonitorEndsWithItsSendersSilence) {
  hear(2, encoded(wire::Monitor{ref_of(3, kKiB), 7}));
  pass(2 * kTicksPerTimeout);
  EXPECT_TRUE(transfer_.detector().idle());
}

// The budget is 8 MiB, which is also what a lone destination needs on offer.
class TakingTurns : public CoreFixture {
 protected:
  TakingTurns() : CoreFixture(128 * kMiB) {}

  // A call of `all` bytes stages its first `count` objects of 1 MiB. Gives the offers that follow.
  auto scatter(wire::Tag tag, std::uint64_t all, std::size_t count) {
    hear_worker(encoded(wire::Scatter{tag + 100}, {wire::HomeShare{node(2), {}, all}}));
    hear_worker(encoded(wire::Allocate{tag, 0, count, tag + 100}, std::vector(count, kMiB)));
    std::vector<Ref> refs;
    while (refs.size() < count) {
      refs.push_back({{worker_, (100 * tag) + refs.size()}, kMiB, 0, node(0), node(2)});
    }
    EXPECT_TRUE(hear_worker(encoded(wire::Seal{tag}, refs)));
    return offered();
  }

  // The calls that have made offers since the last look.
  std::set<wire::Tag> offered() {
    std::set<wire::Tag> calls;
    for (const wire::Offer& offer : take<wire::Offer>(sent_to(2))) {
      calls.insert(offer.ref.id.number / 100);
      queues_[offer.ref.id.number / 100] = offer.queue;
    }
    return calls;
  }

  void store(wire::Tag call, std::uint32_t count) {
    ASSERT_TRUE(hear(2, encoded(wire::Stored{count, 64, 1, queues_.at(call)})));
  }

  // Call 1 has 8 MiB on offer, and the destination has just stored something.
  void fill_link() {
    scatter(1, 500 * kMiB, 9);
    store(1, 1);
  }

  std::map<wire::Tag, QueueId> queues_;
};

TEST_F(TakingTurns, TheShortestScatterGoesNextToABusyNode) {
  fill_link();
  EXPECT_THAT(scatter(2, 90 * kMiB, 2), IsEmpty());
  EXPECT_THAT(scatter(3, 30 * kMiB, 2), IsEmpty());
  EXPECT_THAT(scatter(4, 60 * kMiB, 2), IsEmpty());
  for (const wire::Tag next : {3, 4, 2}) {
    store(1, 2);
    EXPECT_THAT(offered(), ElementsAre(next));
  }
}

TEST_F(TakingTurns, AShortScatterTakesNoTurn) {
  fill_link();
  EXPECT_THAT(scatter(2, 100 * kKiB, 1), ElementsAre(2));
}

TEST_F(TakingTurns, NoScatterWaitsBehindOffersThatAreStuck) {
  fill_link();
  EXPECT_THAT(scatter(2, 90 * kMiB, 2), IsEmpty());
  ASSERT_LE(core_.deadline(), now_ + std::chrono::milliseconds(100));
  pass_time(std::chrono::milliseconds(100));
  EXPECT_THAT(offered(), ElementsAre(2));
}

TEST_F(TakingTurns, NoScatterWaitsLongerThanTwoTicks) {
  fill_link();
  EXPECT_THAT(scatter(2, 90 * kMiB, 2), IsEmpty());
  const Time deferred = now_;
  for (wire::Tag call = 1000; !queues_.contains(2); call += 200) {
    ASSERT_LT(now_, deferred + (3 * tick_length(kTimeout)));
    scatter(call, kKiB, 1);
    store(call, 1);
    pass_time(std::chrono::milliseconds(10));
  }
  EXPECT_GE(now_, deferred + (2 * tick_length(kTimeout)));
}

}  // namespace
}  // namespace plasmid
