// The failure detector's rules, which docs/failures.md lists.
#include "unit/core_fixture.h"

namespace plasmid {
namespace {

constexpr Ticks kProbeAfter = Detector::kProbeAfter;
constexpr Ticks kPatience = Detector::kPatience;

struct Call final : Detector::Wait {
  void on_party_failed(const Failure& why) override { failure = why; }
  bool believes_refusals() const override { return true; }

  Failure failure;
};

// A call has just begun to wait for node 1.
class Detection : public CoreFixture {
 protected:
  Detection() { begin(call_, {peer(1)}); }

  void begin(Call& call, const Party& party) { call.failure = detector_.wait(call, party, now_); }
  Ticks overdue() { return detector_.overdue(peer(1)); }

  Ticks ticks_until_failure(const Call& call) {
    Ticks ticks = 0;
    for (; !call.failure && ticks < 10 * kTicksPerTimeout; ++ticks) pass(1);
    return ticks;
  }

  Detector& detector_ = transfer_.detector();
  Call call_;
};

TEST_F(Detection, ASilentNodeIsProbedThenSuspectedThenFailed) {
  pass(kProbeAfter - 1);
  EXPECT_THAT(sent_to(1), IsEmpty());
  pass(1);
  EXPECT_THAT(take<wire::NodePing>(sent_to(1)), SizeIs(1));
  EXPECT_FALSE(detector_.is_suspect(peer(1)));
  pass(1);
  EXPECT_TRUE(detector_.is_suspect(peer(1)));
  EXPECT_EQ(1 + ticks_until_failure(call_), kPatience);
  EXPECT_EQ(call_.failure.code, ErrorCode::kNodeUnreachable);
}

TEST_F(Detection, ABurstOfOldAnswersProvesOnlyTheTimeOfTheirQuestions) {
  pass(14);
  const auto pings = take<wire::NodePing>(sent_to(1));
  for (int burst = 0; burst < 2; ++burst) {
    for (const int i : {0, 1}) hear(1, encoded(wire::NodePong{pings.at(i).sent, 1}));
    EXPECT_EQ(overdue(), 14 - (3 * kProbeAfter));
  }
}

TEST_F(Detection, ANodeThatHasJustAnsweredAnOldPingHasTimeForItsNextRound) {
  const wire::NodePong old{now_.time_since_epoch().count(), 1};
  pass(kProbeAfter + kPatience - 1);
  hear(1, encoded(old));
  EXPECT_EQ(ticks_until_failure(call_), kConnectWithin);
}

TEST_F(Detection, DISABLED_AnAnswerThatWasHeldUpExtendsNoDeadline) {
  const wire::NodePong last_before_its_end{now_.time_since_epoch().count(), 1};
  pass(kPatience);
  hear(1, encoded(last_before_its_end));
  EXPECT_LE(kPatience + ticks_until_failure(call_), kTicksPerTimeout);
}

TEST_F(Detection, AnAnswerFromBeforeAnyClockProvesNothing) {
  for (Ticks tick = 0; tick < kProbeAfter + kPatience; ++tick, pass(1)) {
    hear(1, encoded(wire::NodePong{std::numeric_limits<std::int64_t>::min() + 1, 1}));
  }
  EXPECT_TRUE(call_.failure);
}

TEST_F(Detection, AnswersThatKeepComingWithinThePatienceAreNoFailure) {
  for (int i = 0; i < 20; ++i) {
    const Buffer asked = std::exchange(sent_to(1), {});
    pass(kTicksPerTimeout / 4);
    const Buffer later = std::exchange(sent_to(1), asked);
    answer_pings(1);
    extend(sent_to(1), later);
  }
  EXPECT_FALSE(call_.failure);
}

TEST_F(Detection, ANodeThatIsStarvedCountsOnlyTheTicksThatItLivedThrough) {
  core_.flush();
  for (Ticks tick = 0; tick < kProbeAfter + 2; ++tick) pass_time(kTimeout);
  EXPECT_EQ(overdue(), 2);
}

TEST_F(Detection, APeersRequestsAndConnectionsEarnItNoTime) {
  for (Ticks tick = 0; tick < kProbeAfter + kPatience; ++tick, pass(1)) {
    core_.on_dial(peer(1));
    hear(1, encoded(wire::NodePing{}));
    hear(1, encoded(wire::Query{}, {ref_of(1, 1).id}));
    reset(1);
  }
  EXPECT_TRUE(call_.failure);
}

TEST_F(Detection, AnOwnersAnswerProvesItsNodeButNotTheReverse) {
  Call on_owner;
  Call on_frozen_owner;
  begin(on_owner, {peer(1), kOwner});
  begin(on_frozen_owner, {peer(2), OwnerId{8}});
  for (Ticks tick = 0; tick < kProbeAfter + kPatience; ++tick, pass(1)) {
    answer_owner_pings(peer(1));
    hear(2, encoded(wire::NodePong{now_.time_since_epoch().count(), 1}));
  }
  EXPECT_FALSE(call_.failure);
  EXPECT_FALSE(on_owner.failure);
  EXPECT_EQ(on_frozen_owner.failure.code, ErrorCode::kOwnerDied);
}

TEST_F(Detection, APongFromAnotherClockProvesNothing) {
  pass(kAWhile);
  hear(1, encoded(wire::NodePong{(now_ + kTimeout).time_since_epoch().count(), 1}));
  EXPECT_TRUE(detector_.is_suspect(peer(1)));
}

TEST_F(Detection, APongClearsSuspicionUntilItsPingHasAged) {
  pass(kProbeAfter + 1);
  answer_pings(1);
  EXPECT_THAT(sent_to(1), IsEmpty());
  EXPECT_FALSE(detector_.is_suspect(peer(1)));
  pass(kProbeAfter - 1);
  EXPECT_THAT(take<wire::NodePing>(sent_to(1)), SizeIs(1));
}

TEST_F(Detection, APingThatAResetSwallowedIsReplacedAtOnce) {
  pass(kProbeAfter + 1);
  reset(1);
  EXPECT_THAT(take<wire::NodePing>(sent_to(1)), SizeIs(1));
}

TEST_F(Detection, ACallThatBeginsDuringASilenceWaitsThroughOneOfItsOwn) {
  pass(kPatience);
  Call later;
  begin(later, {peer(1)});
  EXPECT_EQ(ticks_until_failure(call_), kProbeAfter);
  EXPECT_EQ(ticks_until_failure(later), kPatience);
}

TEST_F(Detection, AnEarlyProbeTakesNoTimeFromANewCall) {
  transfer_.detector().probe_now({peer(1)});
  EXPECT_EQ(ticks_until_failure(call_), kProbeAfter + kPatience);
}

TEST_F(Detection, NobodyIsProbedOnceNothingWaits) {
  call_.unlink();
  pass(kTicksPerTimeout);
  EXPECT_THAT(sent_to(1), IsEmpty());
  EXPECT_EQ(core_.deadline(), kNever);
}

TEST_F(Detection, APingThatIsStuckBehindPayloadGoesOnTheProbeLinkToo) {
  const Peers::Exchange exchange(transfer_.peers(), peer(1));
  pass(kProbeAfter);
  EXPECT_THAT(probes_to(1), IsEmpty());
  for (Ticks tick = 0; tick < 10 * kTicksPerTimeout; ++tick, pass(1)) {
    sent_to(1).clear();
    detector_.on_read(peer(1), 1);  // The payload trickles in.
    answer_pings(1);
    ASSERT_LE(overdue(), 1);
  }
  EXPECT_FALSE(call_.failure);
}

TEST_F(Detection, APeerWithNothingInItsWayGetsNoProbeLinkWhileItMayBePaused) {
  pass(kProbeAfter + (kTicksPerTimeout / 2));
  EXPECT_THAT(probes_to(1), IsEmpty());
}

TEST_F(Detection, ANodeWhoseOwnLinkIsSlowDoesNotFloodItWithPingsToACrowd) {
  constexpr int kLast = 500;
  std::deque<Call> calls;
  for (int number = 2; number <= kLast; ++number) begin(calls.emplace_back(), {peer(number)});
  pass(kProbeAfter);
  const Buffer first = std::exchange(sent_to(1), {});
  pass(kBriefly + 1);
  sent_to(1) = first;
  answer_pings(1);
  hear_on(kSelf, encoded(wire::NodePong{now_.time_since_epoch().count(), 1000}));  // Uses no link.
  sent_to(kLast).clear();
  hear(kLast, encoded(wire::Query{}, {ref_of(1, 1).id}));
  pass(kAWhile);
  EXPECT_THAT(take<wire::NodePing>(sent_to(kLast)), IsEmpty());
  EXPECT_THAT(probes_to(kLast), IsEmpty());
}

TEST_F(Detection, APartyOnALongPathHasAWholeTimeoutFromItsLastQuestion) {
  pass(kAWhile);
  const Time asked = now_;
  pass(kBriefly);
  hear_on(probe_link_to(peer(1)), encoded(wire::NodePong{asked.time_since_epoch().count(), 1}));
  EXPECT_EQ(kBriefly + ticks_until_failure(call_), kTicksPerTimeout);
}

TEST_F(Detection, APingIsAnsweredOnTheLinkThatItCameOn) {
  hear_on(probe_link_to(peer(2)), encoded(wire::NodePing{5}));
  EXPECT_EQ(take<wire::NodePong>(probes_to(2)).at(0).sent, 5);
  EXPECT_THAT(sent_to(2), IsEmpty());
}

TEST_F(Detection, ARefusalFailsOnlyTheCallsThatBeganBeforeItsDial) {
  pass(1);
  core_.on_dial(peer(1));
  pass(1);
  Call during_the_dial;
  begin(during_the_dial, {peer(1)});
  reset(1, Cause::kRefused);
  Call after_the_refusal;
  begin(after_the_refusal, {peer(1)});
  EXPECT_EQ(call_.failure.cause, Cause::kRefused);
  EXPECT_FALSE(during_the_dial.failure);
  EXPECT_FALSE(after_the_refusal.failure);

  core_.on_dial(peer(1));
  reset(1, Cause::kRefused);
  EXPECT_TRUE(during_the_dial.failure);
  EXPECT_TRUE(after_the_refusal.failure);
}

TEST_F(Detection, OnlyALaterProofUndoesARefusal) {
  const Time before = now_;
  pass(1);
  core_.on_dial(peer(1));
  reset(1, Cause::kRefused);
  hear_on(probe_link_to(peer(1)), encoded(wire::NodePong{before.time_since_epoch().count(), 1}));
  EXPECT_EQ(detector_.wait(call_, {peer(1)}, before).cause, Cause::kRefused);

  pass(1);
  hear(1, encoded(wire::NodePong{now_.time_since_epoch().count(), 1}));
  EXPECT_FALSE(detector_.wait(call_, {peer(1)}, before));
}

TEST_F(Detection, NoOtherFailureOfALinkIsEvidence) {
  for (const Cause cause : {Cause::kReset, Cause::kUnreachable, Cause::kSilent}) {
    core_.on_dial(peer(1));
    reset(1, cause);
  }
  core_.on_dial(probe_link_to(peer(1)));
  core_.on_reset(probe_link_to(peer(1)), Cause::kRefused);
  EXPECT_FALSE(call_.failure);
}

TEST_F(Detection, ThisNodesOwnResetHidesNoFreshMismatch) {
  reset(1, Cause::kWrongSecret);
  reset(1, Cause::kSilent);
  EXPECT_EQ(detector_.blame(ErrorCode::kOwnerDied, peer(1)).cause, Cause::kWrongSecret);
  pass(kAskAfter);
  reset(1, Cause::kSilent);
  EXPECT_EQ(detector_.blame(ErrorCode::kOwnerDied, peer(1)).cause, Cause::kSilent);
}

TEST_F(Detection, WordOfAnOwnersEndFailsItsCallsAtOnceAndNoOthers) {
  Call on_owner;
  begin(on_owner, {peer(1), kOwner});
  hear(2, encoded(wire::OwnerGone{kOwner, 1}));
  EXPECT_FALSE(on_owner.failure);
  hear(1, encoded(wire::OwnerGone{kOwner, 1}));
  EXPECT_EQ(on_owner.failure.cause, Cause::kEnded);
  EXPECT_FALSE(call_.failure);
}

// A firewall has forgotten the connections to node 1, and lets new ones pass.
class ForgottenConnections : public Detection {
 protected:
  // Gives the ticks until a ping goes on a new connection.
  Ticks ticks_until_dial(const Set<PeerId>& links) {
    accepted_ = links;  // The fixture takes out those that are closed.
    Ticks ticks = 0;
    for (; ticks < kTicksPerTimeout; ++ticks, pass(1)) {
      if (!probes_to(1).empty() && !accepted_.contains(probe_link_to(peer(1)))) break;
    }
    return ticks;
  }

  bool is_unacknowledged(PeerId link) const override { return accepted_.contains(link); }

  // A cut of half a timeout may begin just before the dial, which is then tried at each tick.
  static constexpr Ticks kLatest = kProbeAfter + kPatience - (kTicksPerTimeout / 2) - 2;
};

TEST_F(ForgottenConnections, AProbeLinkIsDialedWhileACutCouldStillBeSatOut) {
  EXPECT_LE(ticks_until_dial({peer(1)}), kLatest);
}

TEST_F(ForgottenConnections, SoIsANewOneIfTheProbeLinkIsAmongThem) {
  EXPECT_LE(ticks_until_dial({peer(1), probe_link_to(peer(1))}), kLatest);
}

}  // namespace
}  // namespace plasmid
