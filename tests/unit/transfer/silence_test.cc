#include "transfer/silence.h"

#include "unit/core_fixture.h"

namespace plasmid {
namespace {

class Silences : public testing::Test {
 protected:
  // It asks as Peers does. Each question is numbered by its tick.
  void pass(Ticks ticks, Duration each = tick_length(kTimeout)) {
    for (; ticks > 0; --ticks) {
      context_.now += each;
      context_.tick();
      silence_.tick();
      owner_.tick();
      if (owner_.is_time_to_ask(0)) owner_.on_asked(context_.ticks, context_.ticks);
      if (silence_.is_time_to_ask(0)) silence_.on_asked(context_.ticks);
    }
  }

  Context context_{{.timeout = kTimeout}};
  Silence silence_{context_};
  OwnerSilence owner_{context_, silence_};
};

TEST_F(Silences, ABurstOfOldAnswersProvesOnlyTheTimeOfTheirQuestions) {
  pass(14);
  silence_.on_answered(3);
  silence_.on_answered(6);
  silence_.on_heard();
  EXPECT_EQ(silence_.length(), 8);
}

TEST_F(Silences, AnswersThatKeepComingAreNoSilenceHoweverLate) {
  for (int i = 0; i < 20; ++i) {
    pass(kAskAfter);
    silence_.on_heard();
    EXPECT_LT(silence_.length(), kDoubtAfter);
  }
  EXPECT_EQ(silence_.lag(), 20 * kAskAfter - (kAskAfter - kBriefly));
}

TEST_F(Silences, ASecondBurstOfOldAnswersGivesNoNewTimeout) {
  pass(kAskAfter);
  silence_.on_heard();
  pass(10);
  silence_.on_heard();
  silence_.on_heard();
  EXPECT_EQ(silence_.length(), 10 - kBriefly);
}

TEST_F(Silences, ANodeThatIsStarvedCountsOnlyTheTicksThatItLivedThrough) {
  pass(5, kTimeout);
  silence_.on_answered(3);
  EXPECT_EQ(silence_.length(), 2);
}

TEST_F(Silences, AConnectionThatHasBrokenEarnsAnOwnerNoMoreTime) {
  pass(kSilentAfter);
  silence_.on_connected(0);
  silence_.on_reset();
  EXPECT_EQ(owner_.length(), kSilentAfter);
}

TEST_F(Silences, RequestsOnAConnectionThatHasAnsweredNothingGiveNoTime) {
  pass(kSuspectAfter);
  silence_.on_connected(kSuspectAfter);
  pass(kSuspectAfter);
  silence_.on_fragment();
  EXPECT_EQ(silence_.length(), 2 * kSuspectAfter);
}

TEST_F(Silences, AHandshakeEarnsAnOwnerOnlyWhatTheTimeoutHasToSpare) {
  pass(kGiveUpAfter);
  silence_.on_connected(kBriefly);
  pass(kTicksPerTimeout - kGiveUpAfter - 1);
  EXPECT_GE(owner_.length(), kSilentAfter);
}

TEST_F(Silences, AnAnswerThatWasOnceLateDoesNotMakeAHandshakeEarnMore) {
  pass(kSuspectAfter);
  silence_.on_answered(kPingAfter);
  silence_.on_reset();
  pass(kGiveUpAfter);
  silence_.on_connected(0);
  pass(kBriefly);
  EXPECT_GE(owner_.length(), kSilentAfter);
}

TEST_F(Silences, AnOwnerIsAsSilentAsItsLinkUntilAPongOvertakesIt) {
  pass(kSilentAfter);
  silence_.on_connected(1);
  silence_.on_heard();
  EXPECT_EQ(owner_.length(), 1);
  silence_.on_answered(15);
  owner_.on_ponged(15);
  EXPECT_EQ(owner_.length(), kSilentAfter);
}

TEST_F(Silences, AnOwnerIsNotBlamedLaterForTheTimeThatItsAnswersWereQueued) {
  for (Ticks tick = 0; tick < kTicksPerTimeout; ++tick, pass(1)) silence_.on_heard();
  silence_.on_answered(18);
  owner_.on_ponged(18);
  EXPECT_LT(owner_.length(), kDoubtAfter);
}

TEST_F(Silences, HearsayStandsInForAnOwnerOnlyWhileItsNodeCanBeReached) {
  silence_.on_connected(0);
  pass(kSilentAfter);
  owner_.on_hearsay(context_.now);
  EXPECT_EQ(owner_.length(), 0);
  silence_.on_reset();
  EXPECT_EQ(owner_.length(), kSilentAfter);
}

// A get of an object on node 2, whose owner is on node 1.
class Verdicts : public CoreFixture {
 protected:
  Verdicts() {
    ref_.home = node(2);
    hear_worker(encoded(wire::Get{1}, {ref_}));
  }

  void answer_as_owner(const Items<wire::Located>& holders) {
    Buffer asked = std::exchange(sent_to(1), {});
    for (const wire::Report& report : take<wire::Report>(asked)) {
      hear(1, encoded(wire::Confirm{{kOwner}, report.round, 1}));
    }
    hear(1, encoded(wire::Located{{kOwner}, 0, 1, wire::Fate::kLive}, holders));
  }

  void pass_with_owner(Ticks ticks, const Items<wire::Located>& holders) {
    for (; ticks > 0; --ticks) {
      answer_as_owner(holders);
      pass(1);
    }
  }

  // The owner answers for so many ticks. Gives the tick of the error.
  Ticks wait_for_error(Ticks owner_answers_for, const Items<wire::Located>& holders) {
    Ticks waited = 0;
    for (; replies().empty() && waited < 10 * kTicksPerTimeout; ++waited) {
      if (waited <= owner_answers_for) answer_as_owner(holders);
      pass(1);
    }
    error_ = take<wire::Got>(replies()).at(0).items.at(0).failure.code;
    return waited;
  }

  // For just under a timeout, a call for three lost objects waits behind a gather from their home.
  template <class Call>
  void wait_in_line() {
    std::vector<Ref> refs;
    for (std::uint64_t number = 2; number < 30; ++number) {
      refs.push_back(ref_of(number, 200 * kKiB));
      refs.back().home = node(2);
    }
    const std::vector lost(refs.end() - 3, refs.end());
    refs.resize(refs.size() - lost.size());
    hear_worker(encoded(wire::Get{2}, refs));
    hear_worker(encoded(Call{3}, lost));
    for (Ticks tick = 0; tick < kTicksPerTimeout - 1; ++tick) {
      transfer_.peers.on_proof(peer(2), now_);
      for (const wire::Watch& watch : take<wire::Watch>(sent_to(2))) {
        const bool has_it = watch.object.number < lost.front().id.number;
        const wire::Holds holds = has_it ? wire::Holds::kWhole : wire::Holds::kNothing;
        hear(2, encoded(wire::Holding{watch.object, holds, has_it ? 1U : 0U}, {}));
      }
      for (const Ref& ref : lost) {
        hear(1, encoded(wire::Located{{kOwner}, 0, ref.id.number, wire::Fate::kLive}, {}));
      }
      pass_with_owner(1, {});
    }
  }

  Ref ref_ = ref_of(1, kKiB);
  ErrorCode error_{};
};

TEST_F(Verdicts, AHolderThatDeniesItLateLeavesTheOwnerTimeToSayWhy) {
  pass_with_owner(kSuspectAfter + kBriefly, {node(2)});
  answer_as_owner({node(2)});
  hear(2, encoded(wire::Holding{ref_.id, wire::Holds::kNothing, 0}, {}));
  pass(kReportWithin);
  ASSERT_THAT(replies(), IsEmpty());
  hear(1, encoded(wire::Located{{kOwner}, 0, 1, wire::Fate::kDamaged}, {}));
  wait_for_error(kTicksPerTimeout, {});
  EXPECT_EQ(error_, ErrorCode::kObjectCorrupt);
}

TEST_F(Verdicts, AHolderSaysThatItsCopyWasDamagedUntilTheOwnerKnows) {
  const Ref held = ref_of(2, kKiB);
  transfer_.leases.condemn(*add_copy(held, true));
  const auto answer = [&] {
    hear(3, encoded(wire::Watch{held.id}));
    return take<wire::Holding>(sent_to(3)).at(0).holds;
  };
  EXPECT_EQ(answer(), wire::Holds::kDamaged);
  pass_with_owner(kBriefly, {});
  EXPECT_EQ(answer(), wire::Holds::kNothing);
}

TEST_F(Verdicts, AHoldersWordOfDamageIsTheReasonThoughTheOwnerHasNotHeard) {
  pass_with_owner(kSuspectAfter + kBriefly, {node(2)});
  hear(2, encoded(wire::Holding{ref_.id, wire::Holds::kDamaged, 0}, {}));
  wait_for_error(kTicksPerTimeout, {});
  EXPECT_EQ(error_, ErrorCode::kObjectCorrupt);
}

TEST_F(Verdicts, AHolderSaysThatAnObjectWasFreed) {
  const Ref freed = ref_of(2, kKiB);
  add_copy(freed, true);
  hear(1, encoded(wire::Drop{{kOwner}, 1}, {freed.id.number}));
  hear(3, encoded(wire::Watch{freed.id}));
  EXPECT_EQ(take<wire::Holding>(sent_to(3)).at(0).holds, wire::Holds::kFreed);
  hear(3, encoded(wire::Watch{ref_of(3, kKiB).id}));
  EXPECT_EQ(take<wire::Holding>(sent_to(3)).at(0).holds, wire::Holds::kNothing);
}

TEST_F(Verdicts, AHoldersWordOfAFreeIsTheReasonThoughTheOwnerHasFallenSilent) {
  pass_with_owner(kSuspectAfter, {node(2), node(3)});
  hear(3, encoded(wire::Holding{ref_.id, wire::Holds::kFreed, 0}, {}));
  EXPECT_EQ(take<wire::Got>(replies()).at(0).items.at(0).failure.code, ErrorCode::kObjectFreed);
}

TEST_F(Verdicts, AnOwnerThatHasLongBeenSilentIsBlamedRatherThanItsOldList) {
  reset(2);
  answer_as_owner({node(2), node(3)});
  for (const int holder : {2, 3}) {
    hear(holder, encoded(wire::Holding{ref_.id, wire::Holds::kNothing, 0}, {}));
  }
  pass(kTicksPerTimeout - 1);
  EXPECT_EQ(take<wire::Got>(replies()).at(0).items.at(0).failure.code, ErrorCode::kOwnerDied);
}

TEST_F(Verdicts, AHolderThatComesBackWithACopyThatItCannotReadDelaysNoVerdict) {
  constexpr Ticks kBackAt = 15;
  pass_with_owner(kBackAt, {node(2)});
  for (std::size_t owed = take<wire::Ping>(sent_to(2)).size(); owed > 0; --owed) {
    hear(2, encoded(wire::Pong{}));
  }
  hear(2, encoded(wire::Holding{ref_.id, wire::Holds::kWhole, 1}, {}));
  hear(2, encoded(wire::Holding{ref_.id, wire::Holds::kUnreadable, 0}, {}));
  sent_to(2).clear();
  EXPECT_LT(kBackAt + wait_for_error(kTicksPerTimeout, {node(2)}), kTicksPerTimeout);
  EXPECT_EQ(error_, ErrorCode::kObjectLost);
  EXPECT_THAT(take<wire::Watch>(sent_to(2)), IsEmpty());
}

TEST_F(Verdicts, AGatherHearsOfItsLossWhileItWaitsItsTurnBehindAnother) {
  wait_in_line<wire::Get>();
  const auto answers = take<wire::Got>(replies());
  ASSERT_THAT(answers, SizeIs(1));
  EXPECT_EQ(answers[0].items.at(2).failure.code, ErrorCode::kObjectLost);
}

TEST_F(Verdicts, AStreamHearsOfALossWhileItWaitsItsTurn) {
  wait_in_line<wire::Stream>();
  EXPECT_THAT(take<wire::Streamed>(replies()), SizeIs(1));
}

TEST_F(Verdicts, HoldersThatARepairAddsMeanwhileDelayNoVerdict) {
  constexpr Ticks kRepairAt = 14;
  pass_with_owner(kRepairAt, {node(2)});
  EXPECT_LT(kRepairAt + wait_for_error(kTicksPerTimeout, {node(2), node(3)}), kTicksPerTimeout);
  EXPECT_EQ(error_, ErrorCode::kObjectLost);
}

TEST_F(Verdicts, AHolderThatTheOwnerIsSlowToNameStillHasHalfATimeout) {
  pass(kSuspectAfter + kBriefly);
  EXPECT_GT(wait_for_error(kTicksPerTimeout, {node(2), node(3)}), kTicksPerTimeout / 2);
}

TEST_F(Verdicts, AStreamThatNamesALostObjectOftenWaitsForItOnce) {
  hear_worker(encoded(wire::Cancel{1}));
  ref_.size = kLarge;
  const std::vector refs(10, ref_);
  hear_worker(encoded(wire::Stream{2}, refs));
  std::size_t failed = 0;
  for (Ticks tick = 0; tick < kTicksPerTimeout / 2; ++tick) {
    pass(1);
    hear(2, encoded(wire::Holding{ref_.id, wire::Holds::kNothing, 0}, {}));
    answer_as_owner({});
    for (const auto& streamed : take<wire::Streamed>(replies())) {
      failed += streamed.items.size();
      if (failed < refs.size()) hear_worker(encoded(wire::Next{2}));
    }
  }
  EXPECT_EQ(failed, refs.size());
}

TEST_F(Verdicts, AGetThatIsRepeatedForDamageHasTheDeadlineOfTheFirst) {
  constexpr Ticks kDamageFoundAt = 12;
  hear_worker(encoded(wire::Cancel{1}));
  hear_worker(encoded(wire::Verify{2}, {ref_}));
  pass(kDamageFoundAt);
  hear_worker(encoded(wire::Get{3, 2}, {ref_}));
  pass(kTicksPerTimeout - kDamageFoundAt - 1);
  EXPECT_EQ(take<wire::Got>(replies()).at(0).items.at(0).failure.code, ErrorCode::kOwnerDied);
}

TEST_F(Verdicts, ASecondHolderIsAskedInTimeToHaveHalfATimeoutToo) {
  for (Ticks waited = 0; waited < kSilentAfter - kTicksPerTimeout / 2 - kBriefly; ++waited) {
    pass(1);
    answer_as_owner({node(2), node(3)});
  }
  EXPECT_THAT(take<wire::Watch>(sent_to(3)), SizeIs(1));
}

TEST_F(Verdicts, AHolderThatNeverDeliversDoesNotEndTheWaitForAnother) {
  for (int tries = 0; tries < 200; ++tries) {
    if (!take<wire::Grant>(sent_to(2)).empty()) transfer_.fetcher.on_piece(peer(2), {}, 0);
    answer_as_owner({node(2), node(3)});
    hear(2, encoded(wire::Holding{ref_.id, wire::Holds::kWhole, 1}, {}));
  }
  EXPECT_GT(wait_for_error(kTicksPerTimeout, {node(2), node(3)}), kTicksPerTimeout / 2);
}

TEST_F(Verdicts, AScatterIsNotBegunAgainBecauseItsOwnerIsFrozen) {
  hear(1, encoded(wire::Offer{ref_of(2, kKiB), 1, wire::Keep::kScattered}));
  for (Ticks tick = 0; tick < 2 * kTicksPerTimeout; ++tick) {
    pass(1);
    for (std::size_t owed = take<wire::Ping>(sent_to(1)).size(); owed > 0; --owed) {
      hear(1, encoded(wire::Pong{}));
    }
  }
  EXPECT_THAT(take<wire::Refused>(sent_to(1)), IsEmpty());
}

TEST_F(Verdicts, AHoldersWordDoesNotStandInForAnAskedOwnerWhoseNodeIsNotConnected) {
  pass(kAskAfter);
  transfer_.leases.note_alive(kOwner, now_);
  EXPECT_EQ(transfer_.leases.silence_of(kOwner), kAskAfter);
}

TEST_F(Verdicts, AHandshakeThatAThawCompletesDelaysNoVerdict) {
  constexpr Ticks kThawAt = 15;
  hear_worker(encoded(wire::Cancel{1}));
  ref_.home = node(1);
  hear_worker(encoded(wire::Get{2}, {ref_}));
  pass(kThawAt - kSuspectAfter);
  reset(1);
  pass(kSuspectAfter);
  transfer_.peers.on_connected(peer(1), kSuspectAfter);
  pass(kTicksPerTimeout - kThawAt - 1);
  EXPECT_THAT(take<wire::Got>(replies()), SizeIs(1));
}

TEST_F(Verdicts, PeersThatOnlyShakeHandsAndHangUpAreGivenUpOn) {
  for (Ticks tick = 0; tick < kTicksPerTimeout && replies().empty(); ++tick) {
    for (const int number : {1, 2, 1, 2}) {
      transfer_.peers.on_connected(peer(number), 0);
      reset(number);
    }
    pass(1);
  }
  EXPECT_EQ(take<wire::Got>(replies()).at(0).items.at(0).failure.code, ErrorCode::kOwnerDied);
}

TEST_F(Verdicts, AHomeThatHasOnlyAPartIsNoHopeThoughItAnswersForAWhile) {
  hear_worker(encoded(wire::Cancel{1}));
  ref_.size = kLarge;
  hear_worker(encoded(wire::Get{2}, {ref_}));
  hear(2, encoded(wire::Holding{ref_.id, wire::Holds::kPart, 1}, {}));
  for (Ticks tick = 0; tick < kSuspectAfter; ++tick) {
    pass_with_owner(1, {});
    if (!take<wire::Ping>(sent_to(2)).empty()) hear(2, encoded(wire::Pong{}));
  }
  EXPECT_LT(kSuspectAfter + wait_for_error(kTicksPerTimeout, {}), kTicksPerTimeout);
}

TEST_F(Verdicts, TwoSilentHoldersCostOneTimeout) {
  EXPECT_LT(wait_for_error(kTicksPerTimeout, {node(2), node(3)}), kTicksPerTimeout);
  EXPECT_EQ(error_, ErrorCode::kObjectLost);
}

TEST_F(Verdicts, AnOwnerThatFailsAfterItHasNamedTheHoldersDelaysNoVerdict) {
  EXPECT_LT(wait_for_error(kSuspectAfter, {node(2)}), kTicksPerTimeout);
  EXPECT_EQ(error_, ErrorCode::kObjectLost);
}

TEST_F(Verdicts, AnOwnerThatFailsJustAfterAHolderHasDeniedItDelaysNoVerdict) {
  constexpr Ticks kDeniedAt = 10;
  pass_with_owner(kDeniedAt, {node(2)});
  hear(2, encoded(wire::Holding{ref_.id, wire::Holds::kNothing, 0}, {}));
  pass(kTicksPerTimeout - kDeniedAt - 1);
  EXPECT_EQ(take<wire::Got>(replies()).at(0).items.at(0).failure.code, ErrorCode::kObjectLost);
}

TEST_F(Verdicts, AnOwnerThatFailsJustAfterTheHolderGetsNoTimeoutOfItsOwn) {
  EXPECT_LT(wait_for_error(kAskAfter, {node(2)}), kTicksPerTimeout);
  EXPECT_EQ(error_, ErrorCode::kOwnerDied);
}

}  // namespace
}  // namespace plasmid
