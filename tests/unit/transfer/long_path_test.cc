// On a long path, a party has time for the dial that follows a cut, and no more.
#include "unit/core_fixture.h"

namespace plasmid {
namespace {

// The first dial takes four round trips. A get has just begun.
class FirstDial : public CoreFixture {
 protected:
  static constexpr Ticks kRoundTrip = 2;

  FirstDial() { hear_worker(encoded(wire::Get{1}, {ref_of(1, 1)})); }

  void pass_until_answer(Ticks before_hello) {
    pass(before_hello);
    const Time asked = now_;
    pass(kRoundTrip);
    transfer_.detector().on_handshake(peer(1), asked);
  }

  // The node takes at most two ticks from a ping to say so.
  void pass_and_hear_that_owner_is_silent(Ticks ticks) {
    const Time asked = now_;
    pass(kBriefly);
    hear(1, encoded(wire::OwnerSilent{asked.time_since_epoch().count(), kOwner}));
    pass(ticks - kBriefly);
  }
};

TEST_F(FirstDial, ACutInTheMiddleOfTheHandshakeGivesNoError) {
  pass_until_answer(kRoundTrip);
  pass_until_answer(1 + (kTicksPerTimeout / 2) + kRoundTrip);
  pass(2 * kRoundTrip);
  answer_as_holder(1, wire::Holds::kWhole);
  answer_as_owner({node(1)});
  pass(kAWhile);
  EXPECT_THAT(replies(), IsEmpty());
}

// The cut began just before the first Answer left, and a hedge opens three ticks after its end.
TEST_F(FirstDial, ACutThatLosesTheFirstAnswerLeavesTimeForTheNext) {
  pass(kRoundTrip + 1 + (kTicksPerTimeout / 2) + 1 + kRoundTrip);
  transfer_.detector().on_far_dial_opened(peer(1));
  pass_until_answer(0);
  pass(3 * kRoundTrip);
  answer_as_holder(1, wire::Holds::kWhole);
  answer_as_owner({node(1)});
  pass(kAWhile);
  EXPECT_THAT(replies(), IsEmpty());
}

TEST_F(FirstDial, AFrozenNodeGetsNoTimeFromTheDialsThatItsKernelAccepts) {
  for (const Ticks ticks : {kRoundTrip, kConnectWithin + 1 + kRoundTrip}) {
    pass(ticks);
    transfer_.detector().on_far_dial_opened(peer(1));
  }
  pass(2);
  transfer_.detector().on_far_dial_opened(probe_link_to(peer(1)));
  pass(3);  // That makes 18.
  EXPECT_EQ(take_error(), ErrorCode::kOwnerDied);
}

TEST_F(FirstDial, DialsThatOnlyOpenEndInAnErrorWithinTheTimeout) {
  for (Ticks tick = 0; tick < kTicksPerTimeout; ++tick, pass(1)) {
    transfer_.detector().on_far_dial_opened(peer(1));
  }
  EXPECT_EQ(take_error(), ErrorCode::kOwnerDied);
}

TEST_F(FirstDial, APingThatWaitedForItProvesLifeAsOfItsEnd) {
  pass(Detector::kProbeAfter);
  const Buffer first = std::exchange(sent_to(1), {});
  pass(kAskAfter);
  transfer_.detector().on_connected(peer(1));
  sent_to(1) = first;
  answer_owner_pings(peer(1));
  pass(Detector::kProbeAfter + Detector::kPatience - 1);
  EXPECT_THAT(replies(), IsEmpty());
  pass(1);
  EXPECT_EQ(take_error(), ErrorCode::kOwnerDied);
}

TEST_F(FirstDial, APingOfAnEarlierConnectionDoesNot) {
  pass(Detector::kProbeAfter);
  const Buffer first = std::exchange(sent_to(1), {});
  pass(kAskAfter);
  reset(1);
  transfer_.detector().on_connected(peer(1));
  sent_to(1) = first;
  answer_owner_pings(peer(1));
  pass(Detector::kProbeAfter + Detector::kPatience - kAskAfter);
  EXPECT_EQ(take_error(), ErrorCode::kOwnerDied);
}

TEST_F(FirstDial, AFrozenOwnerGetsNoMoreTimeFromItsNodesHandshake) {
  pass_until_answer(kRoundTrip);
  pass(kTicksPerTimeout / 2);
  answer_pings(1);
  pass_and_hear_that_owner_is_silent(kAskAfter);  // That makes 18.
  EXPECT_EQ(take_error(), ErrorCode::kOwnerDied);
}

// The owner's silence makes the node reset its link, and dial again.
TEST_F(FirstDial, ACallThatOutlastsItsOwnersFailureGetsNoTimeFromTheNextHandshake) {
  pass(Detector::kProbeAfter);
  pass_and_hear_that_owner_is_silent(kAWhile - Detector::kProbeAfter);
  hear_worker(encoded(wire::Get{2}, {ref_of(2, 1)}));
  pass(Detector::kProbeAfter + Detector::kPatience - kAWhile);
  ASSERT_THAT(take<wire::Got>(replies()), SizeIs(1));
  pass_until_answer(kRoundTrip);
  pass(kAWhile - (2 * kRoundTrip));
  EXPECT_THAT(take<wire::Got>(replies()), SizeIs(1));
}

TEST_F(FirstDial, AFrozenOwnerIsReportedInTimeThoughItsNodeThawsJustBefore) {
  pass_until_answer(Detector::kPatience - 1);
  hear(1, encoded(wire::NodePong{now_.time_since_epoch().count(), 1}));
  pass_and_hear_that_owner_is_silent(2);  // That makes 19.
  EXPECT_EQ(take_error(), ErrorCode::kOwnerDied);
}

// The first get has met a long cut. Another begins as that heals, just before the first fails.
TEST_F(FirstDial, ACallThatBeginsAfterALongCutHasTimeForAWholeDial) {
  pass(Detector::kPatience);
  hear_worker(encoded(wire::Get{2}, {ref_of(2, 1)}));
  pass(Detector::kProbeAfter);
  ASSERT_THAT(take<wire::Got>(replies()), SizeIs(1));
  pass_until_answer(kRoundTrip);
  pass_until_answer(0);
  transfer_.detector().on_connected(peer(1));
  pass(2 * kRoundTrip);
  for (Ticks tick = 0; tick < kTicksPerTimeout; ++tick, pass(1)) {
    answer_as_holder(1, wire::Holds::kWhole);
    answer_as_owner({node(1)});
  }
  EXPECT_THAT(replies(), IsEmpty());
}

TEST_F(FirstDial, ACallThatBeginsDuringAShortCutKeepsTheHandshakesTime) {
  pass_until_answer(kRoundTrip);
  hear_worker(encoded(wire::Get{2}, {ref_of(2, 1)}));
  hear_worker(encoded(wire::Cancel{1}));
  replies().clear();
  pass_until_answer(1 + (kTicksPerTimeout / 2) + kRoundTrip);
  pass(2 * kRoundTrip);
  EXPECT_THAT(replies(), IsEmpty());
}

TEST_F(FirstDial, ALiveOwnerHasATickAfterItsNodesQuickAnswer) {
  pass_until_answer(Detector::kPatience - 1);
  hear(1, encoded(wire::NodePong{now_.time_since_epoch().count(), 1}));
  const Time asked = now_;
  pass(1);
  hear(1, encoded(wire::OwnerPong{asked.time_since_epoch().count(), kOwner}));
  pass(kAWhile);
  EXPECT_THAT(replies(), IsEmpty());
}

TEST_F(FirstDial, AQuickAnswerAfterAShortCutTakesNoneOfTheOwnersUsualTime) {
  pass_until_answer(kTicksPerTimeout / 2);
  hear(1, encoded(wire::NodePong{now_.time_since_epoch().count(), 1}));
  pass(5);  // That makes 17.
  EXPECT_THAT(replies(), IsEmpty());
}

// Each packet of the node waits behind those to a crowd, for longer each time.
TEST_F(FirstDial, ALiveOwnersPongMayWaitLongerThanItsNodesAnswerDid) {
  pass_until_answer(kConnectWithin + 1);
  const Time asked = now_;
  pass(3);
  transfer_.detector().on_proof({peer(1)}, asked);
  pass(5);  // That makes 19.
  hear(1, encoded(wire::OwnerPong{asked.time_since_epoch().count(), kOwner}));
  pass(kAWhile);
  EXPECT_THAT(replies(), IsEmpty());
}

TEST_F(FirstDial, AFrozenOwnerIsReportedInTimeThoughItsNodesFirstAnswerWaitedForAThaw) {
  pass(Detector::kPatience - 1);
  const Time asked = now_;
  pass_until_answer(0);
  transfer_.detector().on_proof({peer(1)}, asked);
  answer_pings(1);
  pass_and_hear_that_owner_is_silent(2);  // That makes 19.
  EXPECT_EQ(take_error(), ErrorCode::kOwnerDied);
}

TEST_F(FirstDial, AFrozenOwnerIsReportedInTimeThoughNothingElseIsAskedOfItsThawedNode) {
  pass(Detector::kPatience - 1);
  pass_until_answer(0);
  answer_pings(1);
  pass_and_hear_that_owner_is_silent(2);  // That makes 19.
  EXPECT_EQ(take_error(), ErrorCode::kOwnerDied);
}

TEST_F(FirstDial, ASlowPongToTheConnectionsFirstPingTakesNoneOfTheOwnersTime) {
  pass_until_answer(kTicksPerTimeout / 2);
  transfer_.detector().on_connected(peer(1));
  pass(kRoundTrip);
  hear(1, encoded(wire::NodePong{take<wire::NodePing>(sent_to(1)).at(0).sent, 1}));
  pass(kAWhile);
  EXPECT_THAT(replies(), IsEmpty());
}

// The path was short until the cut healed. The times are those of a trace.
TEST_F(FirstDial, AProbeLinkThatIsDialedIntoTheQueueAfterACutHasTimeForItsPing) {
  const PeerId probes = probe_link_to(peer(1));
  pass(Detector::kProbeAfter + kConnectWithin);
  core_.on_reset(probes, Cause::kSilent);
  pass(4);
  const Time asked = now_;
  pass(3);
  transfer_.detector().on_handshake(probes, asked);
  transfer_.detector().on_connected(probes);
  pass(3);
  answer_pings(1);
  answer_owner_pings(probes);
  pass(kAWhile);
  EXPECT_THAT(replies(), IsEmpty());
}

TEST_F(FirstDial, SlowProbeLinksGiveTheTimeOfALongPathAndNoMore) {
  pass(Detector::kPatience);
  for (const PeerId link : {probe_link_to(peer(1)), probe_link_to(peer(1))}) {
    transfer_.detector().on_handshake(link, now_ - tick_length(kTimeout));
  }
  pass(Detector::kProbeAfter);
  ASSERT_THAT(replies(), IsEmpty());
  pass(1);
  EXPECT_EQ(take_error(), ErrorCode::kOwnerDied);
}

TEST_F(FirstDial, ADeadNodeThatRestartsAndFreezesAtOnceGetsNoNewTimeout) {
  for (Ticks tick = 0; tick < 13; ++tick, pass(1)) {
    core_.on_dial(peer(1));
    reset(1, Cause::kRefused);
  }
  pass_until_answer(0);
  pass(kTicksPerTimeout - 13 - kRoundTrip);
  EXPECT_EQ(take_error(), ErrorCode::kOwnerDied);
}

TEST_F(FirstDial, HandshakesThatLeadToNothingEndInAnError) {
  for (Ticks tick = 0; tick < 2 * kTicksPerTimeout; tick += 2 * kRoundTrip) {
    pass_until_answer(kRoundTrip);
  }
  EXPECT_EQ(take_error(), ErrorCode::kOwnerDied);
}

// A push to node 1 has just begun.
class FarPush : public CoreFixture {
 protected:
  static constexpr Ticks kRoundTrip = 2;

  FarPush() { hear_worker(encoded(wire::Push{1, node(1)}, {ref_})); }

  void expect_failure_after(Ticks ticks) {
    pass(ticks - 1);
    ASSERT_THAT(replies(), IsEmpty());
    pass(1);
    const auto done = take<wire::Done>(replies());
    ASSERT_THAT(done, SizeIs(1));
    EXPECT_EQ(done[0].items.at(0).failure.code, ErrorCode::kNodeUnreachable);
  }

  const Ref ref_ = ref_of(1, 1);
};

TEST_F(FarPush, HasATimeoutFromAHelloThatWasAnsweredSlowly) {
  pass(kTicksPerTimeout / 2);
  const Time asked = now_;
  pass(kRoundTrip);
  transfer_.detector().on_handshake(peer(1), asked);
  expect_failure_after(kTicksPerTimeout - kRoundTrip);
}

TEST_F(FarPush, HasATimeoutFromItsLastQuestion) {
  pass(kAskAfter);
  const Time asked = now_;
  pass(kRoundTrip);
  hear_on(probe_link_to(peer(1)), encoded(wire::NodePong{asked.time_since_epoch().count(), 1}));
  expect_failure_after(kTicksPerTimeout - kRoundTrip);
}

}  // namespace
}  // namespace plasmid
