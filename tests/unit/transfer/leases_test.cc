#include "unit/core_fixture.h"

namespace plasmid {
namespace {

using wire::Change;

// A cached copy of one object, whose owner is on node 1.
class Lease : public CoreFixture {
 protected:
  Lease() { add_copy(ref_); }

  Kept<wire::Report> next_report() {
    for (Ticks waited = 0; waited < 1000; ++waited, pass(1)) {
      if (auto reports = take<wire::Report>(sent_to(1)); !reports.empty()) return reports.back();
    }
    throw std::runtime_error("no report came");
  }

  void confirm(const wire::Report& report, const Items<wire::Confirm>& freed = {}) {
    ASSERT_TRUE(hear(1, encoded(wire::Confirm{{kOwner}, report.round, 1}, freed)));
  }

  bool is_held() const { return store_.find(ref_.id) != nullptr; }
  bool is_fresh() const { return transfer_.leases().was_fresh(*store_.find(ref_.id), now_); }
  void get(const Ref& ref) { ASSERT_TRUE(hear_worker(encoded(wire::Get{1}, {ref}))); }

  const Ref ref_ = ref_of(1, kKiB);
};

TEST_F(Lease, NewCopiesAreReportedTogetherAndSoon) {
  add_copy(ref_of(2, kKiB));
  pass(kTicksPerTimeout / 4);
  EXPECT_THAT(take<wire::Report>(sent_to(1)).at(0).items, SizeIs(2));
}

TEST_F(Lease, ASilentOwnerIsAskedAgainLongBeforeItsCopiesAreOrphans) {
  next_report();
  pass(kTicksPerTimeout);
  sent_to(1).clear();  // The report and the first pings are lost.
  pass((kOrphanTime / tick_length(kTimeout) / 2) - kTicksPerTimeout - 1);
  EXPECT_THAT(take<wire::OwnerPing>(sent_to(1)), testing::Not(IsEmpty()));
}

TEST_F(Lease, CopiesAreNoOrphansWhileTheQuestionWaitsBehindPayload) {
  std::optional<Peers::Exchange> sending(std::in_place, transfer_.peers(), peer(1));
  for (const Time end = now_ + 2 * kOrphanTime; now_ < end; pass(1)) {
    answer_owner_pings(probe_link_to(peer(1)));
  }
  sending.reset();
  pass(kTicksPerTimeout);
  EXPECT_TRUE(is_held());
}

TEST_F(Lease, CopiesAreNoOrphansWhileLateAnswersArrive) {
  const std::int64_t long_ago = now_.time_since_epoch().count();
  for (const Time end = now_ + 2 * kOrphanTime; now_ < end; pass(kTicksPerTimeout)) {
    hear(1, encoded(wire::OwnerPong{long_ago, kOwner}));
  }
  EXPECT_TRUE(is_held());
}

TEST_F(Lease, AReplicaIsReportedSinceAFreeMayHaveOvertakenIt) {
  confirm(next_report());
  const Pin landed = store_.pin_or_add(ref_of(2, kKiB));
  landed->mark_whole();
  ASSERT_TRUE(hear(1, encoded(wire::Offer{ref_of(2, kKiB), 1, wire::Keep::kReplica})));
  EXPECT_TRUE(landed->primary);
  EXPECT_THAT(next_report().items, SizeIs(1));
}

TEST_F(Lease, AnEvictionIsReported) {
  confirm(next_report());
  for (std::uint64_t number = 2; is_held(); ++number) add_copy(ref_of(number, 256 * kKiB));
  const auto changes = next_report().items;
  EXPECT_TRUE(std::ranges::any_of(changes, [](const wire::Reported& reported) {
    return reported.number == 1 && reported.change == Change::kGone;
  }));
}

TEST_F(Lease, AReportThatAResetSwallowedIsSentAgain) {
  next_report();
  reset(1);
  EXPECT_THAT(next_report().items, SizeIs(1));
}

TEST_F(Lease, ACopyGoesStaleWithinTheTimeoutAndOneRoundTripRenewsIt) {
  confirm(next_report());
  EXPECT_TRUE(is_fresh());
  pass(kTicksPerTimeout);
  EXPECT_FALSE(is_fresh());
  get(ref_);
  EXPECT_THAT(replies(), IsEmpty());
  confirm(next_report());
  EXPECT_THAT(take<wire::Got>(replies()), SizeIs(1));
  EXPECT_TRUE(is_fresh());
}

TEST_F(Lease, AGetWhoseCopyGoesBadBeforeTheRenewalWaitsForRoomToFetchAnother) {
  const Ref large = ref_of(2, 3 * kLarge);
  Pin view = add_copy(large);
  confirm(next_report());
  pass(kTicksPerTimeout);
  ASSERT_TRUE(hear_worker(encoded(wire::Get{1}, {large})));
  transfer_.leases().drop_as_corrupt(*view);
  confirm(next_report());
  EXPECT_THAT(take<wire::Got>(replies()), IsEmpty());
  view = {};
  pass(1);
  EXPECT_THAT(take<wire::Subscribe>(sent_to(1)), SizeIs(1));
}

TEST_F(Lease, ALateAnswerVouchesOnlyForTheTimeOfItsQuestion) {
  const auto report = next_report();
  pass(kTicksPerTimeout);
  confirm(report);
  EXPECT_FALSE(is_fresh());
}

TEST_F(Lease, AnAnswerToAnotherRoundIsIgnored) {
  confirm(next_report());
  pass(kTicksPerTimeout);
  get(ref_);
  auto report = next_report();
  --report.round;
  confirm(report);
  EXPECT_THAT(replies(), IsEmpty());
}

TEST_F(Lease, AnAnswerDropsWhatItSaysWasFreed) {
  confirm(next_report(), {1});
  EXPECT_FALSE(is_held());
}

TEST_F(Lease, AnOwnerThatHasForgottenItsDropsIsToldOfEveryCopyAgain) {
  confirm(next_report());
  ASSERT_TRUE(hear(1, encoded(wire::Drop{{kOwner}, 1}, {})));
  EXPECT_FALSE(store_.find(ref_.id)->is_recorded());
  const auto report = next_report();
  ASSERT_THAT(report.items, SizeIs(1));
  confirm(report, {1});
  EXPECT_FALSE(is_held());
}

TEST_F(Lease, ACopyThatIsFetchedAnewInVainWhileItsReportIsAnsweredIsCovered) {
  store_.make_primary(store_.pin(ref_.id));
  Pin anew = store_.fetch_anew(store_.pin(ref_.id), true);
  confirm(next_report());
  anew = {};
  pass(kTicksPerTimeout);
  get(ref_);
  confirm(next_report());
  EXPECT_THAT(take<wire::Got>(replies()), SizeIs(1));
}

TEST_F(Lease, AnOwnerThatHasForgottenItsDropsIsToldOfACopyThatIsFetchedAnew) {
  confirm(next_report());
  const Pin anew = store_.fetch_anew(store_.pin(ref_.id), true);
  ASSERT_TRUE(hear(1, encoded(wire::Drop{{kOwner}, 1}, {})));
  EXPECT_THAT(next_report().items, SizeIs(1));
}

TEST_F(Lease, ASilentOwnerFailsReadersInTimeAndCostsNoCopy) {
  get(ref_of(2, kKiB));
  pass(kTicksPerTimeout / 2);
  EXPECT_THAT(replies(), IsEmpty());
  pass(kTicksPerTimeout / 2);
  EXPECT_EQ(take_error(), ErrorCode::kOwnerDied);
  EXPECT_TRUE(is_held());
}

TEST_F(Lease, AnOwnerThatAnswersIsWaitedOnForAsLongAsItTakes) {
  get(ref_of(2, kKiB));
  for (const Time end = now_ + (2 * kOrphanTime); now_ < end; pass(1)) {
    answer_as_owner({node(1)});
    answer_as_holder(1, wire::Holds::kWhole);
  }
  EXPECT_THAT(replies(), IsEmpty());
  EXPECT_TRUE(is_held());
}

TEST_F(Lease, OnlyTheOwnersOwnNodeCanProveItsEnd) {
  ASSERT_TRUE(hear(2, encoded(wire::OwnerGone{kOwner, 1})));
  EXPECT_TRUE(is_held());
  ASSERT_TRUE(hear(1, encoded(wire::OwnerGone{kOwner, 1})));
  EXPECT_FALSE(is_held());
}

TEST_F(Lease, ANodeThatMerelyDoesNotKnowTheOwnerEndsNothing) {
  ASSERT_TRUE(hear(1, encoded(wire::OwnerGone{kOwner})));
  EXPECT_TRUE(is_held());
  ASSERT_TRUE(hear_on(probe_link_to(peer(1)), encoded(wire::OwnerGone{kOwner})));
  EXPECT_TRUE(is_held());
  ASSERT_TRUE(hear_on(probe_link_to(peer(1)), encoded(wire::OwnerGone{kOwner, 1})));
  EXPECT_FALSE(is_held());
}

TEST_F(Lease, AnOwnerWhoseCopiesWereDroppedIsToldSoWhenAReaderSearches) {
  for (; is_held(); pass(1)) transfer_.leases().expire_orphans();
  EXPECT_EQ(next_report().has_dropped_all, 1);
  reset(1);
  ASSERT_TRUE(hear(2, encoded(wire::Query{1}, {ref_.id})));
  const auto report = next_report();
  EXPECT_EQ(report.has_dropped_all, 1);
  confirm(report);
  add_copy(ref_);
  EXPECT_EQ(next_report().has_dropped_all, 0);
}

// A pong alone would let the owner count on the copies, and have another node give up its own.
TEST_F(Lease, AnOwnerWhoseCopiesWereDroppedIsToldSoAheadOfAPongToItsNode) {
  for (; is_held(); pass(1)) transfer_.leases().expire_orphans();
  pass(1);
  reset(1);
  ASSERT_TRUE(hear(1, encoded(wire::NodePing{1})));
  const auto report = first_in(sent_to(1)).as<wire::Report>();
  ASSERT_TRUE(report.has_value());
  EXPECT_EQ(report->has_dropped_all, 1);
}

TEST_F(Lease, OrphansStayWhileThereIsRoomAndKeepNoNodeAwake) {
  next_report();
  pass(5 * kOrphanTime / tick_length(kTimeout));
  EXPECT_TRUE(is_held());
  EXPECT_FALSE(core_.needs_ticks());
}

TEST_F(Lease, OrphansStayIfTheirOwnerAnswersTheLastQuestion) {
  next_report();
  pass(2 * kOrphanTime / tick_length(kTimeout));
  sent_to(1).clear();
  transfer_.leases().expire_orphans();
  hear(1, encoded(wire::Confirm{{kOwner}, take<wire::Report>(sent_to(1)).at(0).round, 1}));
  pass(kTicksPerTimeout);
  EXPECT_TRUE(is_held());
}

TEST_F(Lease, AShortageAfterTheWholeOrphanTimeDropsTheCopiesAndLeavesNothingToDo) {
  next_report();
  pass(Detector::kProbeAfter + (kOrphanTime / tick_length(kTimeout)) - 1);
  transfer_.leases().expire_orphans();
  pass(kAskAfter + 1);
  EXPECT_TRUE(is_held());
  transfer_.leases().expire_orphans();
  pass(kAskAfter);
  EXPECT_FALSE(is_held());
  pass(1);  // The detector forgets the owner at its next tick.
  EXPECT_EQ(core_.deadline(), kNever);
}

}  // namespace
}  // namespace plasmid
