// What a node does about peers and workers that break the protocol. The limits here are too large
// for a fuzzer's inputs to reach.
#include "unit/core_fixture.h"
#include "wire/backlog.h"

namespace plasmid {
namespace {

using Breaches = CoreFixture;

TEST_F(Breaches, APeerMayNotHaveMoreThanSoManyGrantsUnanswered) {
  const Buffer grant = encoded(wire::Grant{ref_of(1, 0).id, 0, 0});
  for (std::size_t i = 0; i < wire::kMostGrants; ++i) {
    ASSERT_TRUE(core_.on_peer_message(peer(1), first_in(grant)));
  }
  EXPECT_FALSE(hear(1, grant));
}

TEST_F(Breaches, APeerMayNotHaveMoreThanSoManyOffersUnsettled) {
  const Buffer offer = encoded(wire::Offer{ref_of(1, kKiB), 1, wire::Keep::kCache});
  for (std::size_t i = 0; i < wire::kMostOffers; ++i) ASSERT_TRUE(hear(1, offer));
  EXPECT_FALSE(hear(1, offer));
  reset(1);
  EXPECT_EQ(store_.used(), 0);
}

TEST_F(Breaches, APeerMayNotAcknowledgeOrSettleWhatWasNotSent) {
  EXPECT_FALSE(hear(1, encoded(wire::Ack{1})));
  EXPECT_FALSE(hear(1, encoded(wire::Stored{1, 1})));
}

TEST_F(Breaches, APutMustBeSmallNewItsWorkersOwnAndAsLongAsItsRefSays) {
  const auto put = [&](const Ref& ref, std::size_t length) {
    Buffer message;
    wire::append(message, wire::Put{1, ref}, Buffer(length));
    return hear_worker(message);
  };
  const auto own = [&](std::uint64_t size) { return Ref{.id = {worker_, 1}, .size = size}; };
  EXPECT_FALSE(put(own(100), 200));
  EXPECT_FALSE(put(own(wire::Put::kLargest + 1), wire::Put::kLargest + 1));
  EXPECT_FALSE(put(ref_of(1, 100), 100));
  EXPECT_TRUE(put(own(100), 100));
  EXPECT_FALSE(put(own(100), 100));
}

TEST_F(Breaches, APeerThatKeepsResettingFailsAPushInTheEnd) {
  ASSERT_TRUE(hear_worker(encoded(wire::Push{1, node(1)}, {ref_of(1, kKiB)})));
  for (int burst = 0; burst < 1000; ++burst) reset(1);
  Ticks ticks = 0;
  for (; ticks < 10 * kTicksPerTimeout && replies().empty(); ++ticks) {
    reset(1);
    pass(1);
    answer_pings(1);
  }
  EXPECT_EQ(ticks / kTicksPerTimeout, 5);  // So neither the burst nor a silence failed it.
  EXPECT_EQ(take<wire::Done>(replies()).at(0).items.at(0).failure.code,
            ErrorCode::kNodeUnreachable);
}

TEST_F(Breaches, ADestinationThatTookThisNodeForDeadIsOfferedAllAgainButNotForEver) {
  ASSERT_TRUE(hear_worker(encoded(wire::Push{1, node(1)}, {ref_of(1, kKiB), ref_of(2, kKiB)})));
  Ticks rounds = 0;
  for (; rounds < 10 * kTicksPerTimeout && replies().empty(); ++rounds) {
    const auto offers = take<wire::Offer>(sent_to(1));
    ASSERT_THAT(offers, SizeIs(2));
    ASSERT_EQ(offers[0].ref.id.number, 1);
    ASSERT_TRUE(hear(1, encoded(wire::Refused{{ErrorCode::kObjectLost, Cause::kSilent, node(0)}})));
    ASSERT_TRUE(hear(1, encoded(wire::Refused{{ErrorCode::kCancelled, Cause::kNone, node(1)}})));
    pass(1);
    answer_pings(1);
  }
  EXPECT_EQ(rounds / kTicksPerTimeout, 5);
  EXPECT_EQ(take<wire::Done>(replies()).at(0).items.at(0).failure.code,
            ErrorCode::kNodeUnreachable);
}

TEST_F(Breaches, AHolderThatAlwaysAnswersAndNeverDeliversFailsAGetInTheEnd) {
  const Ref ref = ref_of(1, kKiB);
  ASSERT_TRUE(hear_worker(encoded(wire::Get{1}, {ref})));
  for (int tries = 0; tries < 10'000 && replies().empty(); ++tries) {
    if (take<wire::Grant>(sent_to(1)).empty()) {
      pass(1);
    } else {
      land(1, {});
    }
    answer_as_owner({node(1)});
    answer_as_holder(1, wire::Holds::kWhole);
  }
  EXPECT_EQ(take_error(), ErrorCode::kObjectLost);
}

TEST_F(Breaches, ARefThatCallsALargeObjectSmallTakesNoUploadSlot) {
  ASSERT_TRUE(hear_worker(encoded(wire::Get{1}, {ref_of(1, kKiB)})));
  land(1, {.holds = wire::Holds::kOtherSize});
  answer_as_owner({node(2)});
  ASSERT_EQ(answer_as_holder(2, wire::Holds::kWhole), 1);
  EXPECT_THAT(take<wire::Subscribe>(sent_to(2)), IsEmpty());
}

TEST_F(Breaches, APeerThatHasBlocksBeyondTheObjectIsGrantedNone) {
  ASSERT_TRUE(hear_worker(encoded(wire::Get{1}, {ref_of(1, kLarge)})));
  const wire::SwarmKey swarm = take<wire::Subscribe>(sent_to(1)).at(0).swarm;
  hear(1, encoded(wire::Availability{swarm, wire::Holds::kPart, 1}));
  hear(1, encoded(wire::Have{swarm, 0}, {std::uint64_t{1} << 63}));
  hear(1, encoded(wire::Have{swarm, std::uint64_t{1} << 40}, {UINT64_MAX}));
  EXPECT_THAT(take<wire::Grant>(sent_to(1)), IsEmpty());
}

TEST_F(Breaches, AProbeLinkCarriesNothingButProbes) {
  const PeerId link = probe_link_to(peer(1));
  EXPECT_TRUE(hear_on(link, encoded(wire::NodePing{})));
  EXPECT_FALSE(hear_on(link, encoded(wire::Grant{ref_of(1, 0).id, 0, 0})));
  EXPECT_FALSE(hear_on(link, encoded(wire::Report{{worker_}})));
}

TEST_F(Breaches, APeerMayNotSpeakAsAWorker) {
  EXPECT_FALSE(hear(1, encoded(wire::Allocate{1, 0}, {kKiB})));
}

TEST_F(Breaches, AnOwnerIsNotPassedMoreThanItCouldAnswer) {
  EXPECT_FALSE(
      hear(1, encoded(wire::Report{{worker_}}, Items<wire::Report>(wire::kMostItems + 1))));
}

TEST_F(Breaches, AnOwnerMayNotSayMoreThanFitsInAFrame) {
  const Items<wire::Drop> numbers(wire::kMostMessageBytesInFrame / 8);
  EXPECT_FALSE(hear_worker(encoded(wire::Drop{{worker_, node(1)}}, numbers)));
}

TEST_F(Breaches, AWorkerMayNotSpeakForAnotherOwner) {
  EXPECT_FALSE(hear_worker(encoded(wire::Drop{{kOwner, node(1)}}, {1})));
}

TEST_F(Breaches, AWorkerMayNotReleaseWhatItWasNotLent) {
  const Pin copy = add_copy(ref_of(1, kKiB));
  EXPECT_FALSE(hear_worker(encoded(wire::Release{}, {copy->storage().extent.offset})));
}

TEST_F(Breaches, AWorkerMayNotSealMoreThanItWasGiven) {
  ASSERT_TRUE(hear_worker(encoded(wire::Allocate{1, 0}, {kKiB})));
  EXPECT_FALSE(hear_worker(encoded(wire::Seal{1}, {Ref{{worker_, 1}, kMiB, 0, node(0), node(0)}})));
  core_.remove_worker(worker_);
  EXPECT_EQ(store_.used(), 0);
}

TEST_F(Breaches, AWorkerMayRenewOnlyWholeHugePagesOfItsOpenDraft) {
  const Pin neighbour = add_copy(ref_of(1, kKiB));
  ASSERT_TRUE(hear_worker(encoded(wire::Allocate{1, kPage}, {5 * kMiB})));
  const std::uint64_t offset = take<wire::Done>(replies()).at(0).items.at(0).value;
  const Extent own = whole_huge_pages({offset, 5 * kMiB});
  for (const Extent others : {Extent{own.offset - kHugePage, kHugePage},
                              {own.end(), kHugePage},
                              {own.offset, own.length + kHugePage},
                              {own.offset, kPage},
                              {own.offset, 0},
                              {0 - kHugePage, kHugePage}}) {
    EXPECT_FALSE(hear_worker(encoded(wire::Renew{1, others})));
  }
  EXPECT_TRUE(hear_worker(encoded(wire::Renew{1, own})));
  EXPECT_THAT(take<wire::Done>(replies()), SizeIs(1));
  ASSERT_TRUE(hear_worker(encoded(wire::Cancel{1})));
  EXPECT_FALSE(hear_worker(encoded(wire::Renew{1, own})));
}

TEST_F(Breaches, AWorkerMayNotAllocateMoreObjectsThanACallHas) {
  EXPECT_FALSE(
      hear_worker(encoded(wire::Allocate{1, 0}, Items<wire::Allocate>(wire::kMostObjects + 1))));
}

TEST_F(Breaches, AVerifyThatNamesTooManyOwnersNodesMakesTheNodeRememberNone) {
  std::vector<Ref> refs;
  for (std::uint32_t i = 1; i <= 2 * wire::kMostNodes; ++i) {
    refs.push_back({{OwnerId{i}, 1}, 1, 0, Address::from_ipv4(i, 1), node(0)});
  }
  ASSERT_TRUE(hear_worker(encoded(wire::Verify{1}, refs)));
  EXPECT_EQ(transfer_.peers().count(), 1);
}

TEST_F(Breaches, ARequestThatNamesTooManyNodesMakesTheNodeRememberFew) {
  std::vector<wire::HomeShare> homes;
  std::vector<Ref> refs;
  for (std::uint32_t i = 1; i <= 2 * wire::kMostNodes; ++i) {
    homes.push_back({Address::from_ipv4(i, 1)});
    refs.push_back({{worker_, i}, 1, 0, node(0), homes.back().home});
  }
  ASSERT_TRUE(hear_worker(encoded(wire::Get{1}, refs)));
  ASSERT_TRUE(hear_worker(encoded(wire::Stream{2}, refs)));
  EXPECT_THAT(take<wire::Rejected>(replies()), SizeIs(2));
  ASSERT_TRUE(hear_worker(encoded(wire::Scatter{3}, homes)));
  ASSERT_TRUE(hear_worker(encoded(wire::Allocate{4, 0}, Items<wire::Allocate>(refs.size(), 1))));
  EXPECT_FALSE(hear_worker(encoded(wire::Seal{4}, refs)));
  EXPECT_EQ(transfer_.peers().count(), 1 + wire::kMostNodes);
}

using Draining = CoreFixture;

TEST_F(Draining, ASmallPutIsRefused) {
  ASSERT_TRUE(hear_worker(encoded(wire::Drain{1, wire::Drain::kStart})));
  const Ref ref{.id = {worker_, 1}, .size = 100};
  ASSERT_TRUE(hear_worker(encoded(wire::Put{2, ref}, Items<wire::Put>(ref.size))));
  EXPECT_EQ(take<wire::Done>(replies()).at(0).items.at(0).failure.cause, Cause::kDraining);
  EXPECT_EQ(store_.used(), 0);
}

using Backlog = CoreFixture;

TEST_F(Backlog, RequestsBeyondItAreRejectedUntilSomeEnd) {
  const std::vector<std::uint64_t> numbers(wire::kMostItems, 1);
  const auto is_rejected = [&](wire::Tag tag) {
    EXPECT_TRUE(hear_worker(encoded(wire::Free{{kOwner, node(1)}, tag}, numbers)));
    sent_to(1).clear();
    return !take<wire::Rejected>(replies()).empty();
  };
  wire::Tag tag = 1;
  while (!is_rejected(tag)) ASSERT_LT(++tag * std::span(numbers).size_bytes(), wire::kMostBacklog);
  hear_worker(encoded(wire::Cancel{1}));
  EXPECT_FALSE(is_rejected(tag));
}

TEST_F(Backlog, APlacementBeyondItIsRejectedThoughNothingWasEverPushedToThatNode) {
  const std::vector<Ref> refs(wire::kMostBacklog / (3 * sizeof(Ref)), ref_of(1, kKiB));
  ASSERT_TRUE(hear_worker(encoded(wire::Place{1, wire::Keep::kReplica, node(1)}, refs)));
  ASSERT_TRUE(hear_worker(encoded(wire::Place{2, wire::Keep::kReplica, node(2)}, {refs[0]})));
  EXPECT_THAT(take<wire::Rejected>(replies()), SizeIs(1));
}

TEST_F(Backlog, AbandonedPushesHoldBackOnlyWorkersThatWereToldAndOnlyFromLongQueues) {
  const auto is_taken = [&](wire::Tag tag, int to) {
    EXPECT_TRUE(hear_worker(encoded(wire::Push{tag, node(to)}, {ref_of(1, kKiB)})));
    return take<wire::Rejected>(replies()).empty();
  };
  const std::vector<Ref> refs(wire::kMostBacklog / (5 * sizeof(Ref)), ref_of(1, kKiB));
  ASSERT_TRUE(hear_worker(encoded(wire::Push{1, node(1)}, refs)));
  core_.remove_worker(std::exchange(worker_, core_.add_worker()));
  EXPECT_TRUE(is_taken(1, 1));

  worker_ = core_.add_worker();
  EXPECT_FALSE(is_taken(1, 1));
  EXPECT_TRUE(is_taken(2, 2));
  pass(2 * kTicksPerTimeout);  // The silent node's pushes fail.
  EXPECT_FALSE(transfer_.pushes().has_too_many_abandoned());
  EXPECT_TRUE(is_taken(3, 1));
}

TEST_F(Backlog, ABurstOfCancelsCostsOnePassOverTheQueue) {
  constexpr wire::Tag kPushes = 1000;
  for (wire::Tag tag = 1; tag <= kPushes; ++tag) {
    hear_worker(encoded(wire::Push{tag, node(1)}, {ref_of(tag, kKiB)}));
  }
  const std::size_t offered = take<wire::Offer>(sent_to(1)).size();
  for (wire::Tag tag = 1; tag <= kPushes; ++tag) {
    ASSERT_TRUE(core_.on_worker_message(worker_, first_in(encoded(wire::Cancel{tag}))));
  }
  EXPECT_EQ(transfer_.pushes().queued(), kPushes);
  core_.flush();
  EXPECT_EQ(transfer_.pushes().queued(), offered);
}

}  // namespace
}  // namespace plasmid
