// When a get fails, and with which error.
#include "unit/core_fixture.h"

namespace plasmid {
namespace {

using wire::Holds;

// A get of an object on node 2, whose owner is on node 1.
class Verdicts : public CoreFixture {
 protected:
  Verdicts() {
    ref_.home = node(2);
    hear_worker(encoded(wire::Get{1}, {ref_}));
  }

  void pass_with_owner(Ticks ticks, const std::vector<Address>& holders) {
    for (; ticks > 0; --ticks) {
      answer_as_owner(holders);
      pass(1);
    }
  }

  // The owner answers for so many ticks. Gives the tick of the error.
  Ticks wait_for_error(Ticks owner_answers_for, const std::vector<Address>& holders) {
    Ticks waited = 0;
    for (; replies().empty() && waited < 10 * kTicksPerTimeout; ++waited) {
      if (waited <= owner_answers_for) answer_as_owner(holders);
      pass(1);
    }
    error_ = take_error();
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
      answer_as_holder(2, [&](const ObjectId& id) {
        return id.number < lost.front().id.number ? Holds::kWhole : Holds::kNothing;
      });
      pass_with_owner(1, {});
    }
  }

  // What this node tells another that asks.
  Holds holds(const Ref& ref) {
    hear(3, encoded(wire::Query{}, {ref.id}));
    return take<wire::Answers>(sent_to(3)).at(0).items.at(0);
  }

  Ref ref_ = ref_of(1, kKiB);
  ErrorCode error_{};
};

TEST_F(Verdicts, AHolderThatDeniesItLateLeavesTheOwnerTimeToSayWhy) {
  pass_with_owner(kAWhile + kBriefly, {node(2)});
  answer_as_owner({node(2)});
  answer_as_holder(2, Holds::kNothing);
  pass(kReportWithin);
  ASSERT_THAT(replies(), IsEmpty());
  answer_as_owner({}, wire::Fate::kDamaged);
  wait_for_error(kTicksPerTimeout, {});
  EXPECT_EQ(error_, ErrorCode::kObjectCorrupt);
}

TEST_F(Verdicts, AHolderSaysThatItsCopyWasDamagedUntilTheOwnerKnows) {
  const Ref held = ref_of(2, kKiB);
  transfer_.leases().drop_as_corrupt(*add_copy(held, true));
  EXPECT_EQ(holds(held), Holds::kDamaged);
  pass_with_owner(kBriefly, {});
  EXPECT_EQ(holds(held), Holds::kNothing);
}

TEST_F(Verdicts, AHoldersWordOfDamageIsTheReasonThoughTheOwnerHasNotHeard) {
  pass_with_owner(kAWhile + kBriefly, {node(2)});
  answer_as_holder(2, Holds::kDamaged);
  wait_for_error(kTicksPerTimeout, {});
  EXPECT_EQ(error_, ErrorCode::kObjectCorrupt);
}

TEST_F(Verdicts, AHolderSaysThatAnObjectWasFreed) {
  const Ref freed = ref_of(2, kKiB);
  add_copy(freed, true);
  hear(1, encoded(wire::Drop{{kOwner}, 1}, {freed.id.number}));
  EXPECT_EQ(holds(freed), Holds::kFreed);
  EXPECT_EQ(holds(ref_of(3, kKiB)), Holds::kNothing);
}

TEST_F(Verdicts, AHoldersWordOfAFreeIsTheReasonThoughTheOwnerHasFallenSilent) {
  pass_with_owner(kAWhile, {node(2), node(3)});
  answer_as_holder(3, Holds::kFreed);
  EXPECT_EQ(take_error(), ErrorCode::kObjectFreed);
}

TEST_F(Verdicts, AnOwnerThatHasLongBeenSilentIsBlamedRatherThanItsOldList) {
  reset(2);
  answer_as_owner({node(2), node(3)});
  for (const int holder : {2, 3}) {
    answer_as_holder(holder, Holds::kNothing);
  }
  pass(kTicksPerTimeout - 1);
  EXPECT_EQ(take_error(), ErrorCode::kOwnerDied);
}

TEST_F(Verdicts, AHolderWhoseConnectionsAllBreakIsBarredAfterFiveTimeouts) {
  Ticks ticks = 0;
  for (; replies().empty() && ticks < 10 * kTicksPerTimeout; ++ticks) {
    for (int burst = 0; burst < 3; ++burst) {
      reset(2);
      answer_as_holder(2, Holds::kWhole);
    }
    pass_with_owner(1, {node(2)});
  }
  EXPECT_EQ(ticks / kTicksPerTimeout, 5);
  EXPECT_EQ(take_error(), ErrorCode::kObjectLost);
}

TEST_F(Verdicts, AHolderThatWasBarredIsTriedAgainForACallThatBeganLater) {
  land(2, {.holds = Holds::kUnreadable});
  pass_with_owner(1, {node(2)});
  sent_to(2).clear();
  hear_worker(encoded(wire::Get{2}, {ref_}));
  wait_for_error(kTicksPerTimeout, {node(2)});
  ASSERT_EQ(error_, ErrorCode::kObjectLost);
  for (Ticks tick = 0; tick < kAWhile; ++tick) {
    answer_as_holder(2, Holds::kWhole);
    pass_with_owner(1, {node(2)});
  }
  EXPECT_THAT(take<wire::Got>(replies()), IsEmpty());
  EXPECT_THAT(take<wire::Grant>(sent_to(2)), SizeIs(1));
}

TEST_F(Verdicts, NewCallsThatHaveAUselessHolderTriedAgainKeepNoCallWaiting) {
  constexpr wire::Tag kCalls = 3 * kTicksPerTimeout;
  std::size_t failed = 0;
  for (wire::Tag tag = 2; tag <= kCalls; ++tag) {
    hear_worker(encoded(wire::Get{tag}, {ref_}));
    answer_as_holder(2, Holds::kWhole);
    if (!take<wire::Grant>(sent_to(2)).empty()) land(2, {.holds = Holds::kUnreadable});
    pass_with_owner(1, {node(2)});
    failed += take<wire::Got>(replies()).size();
    ASSERT_LT(tag - failed, kTicksPerTimeout / 2);
  }
}

TEST_F(Verdicts, AHolderThatComesBackWithACopyThatItCannotReadDelaysNoVerdict) {
  constexpr Ticks kBackAt = 15;
  pass_with_owner(kBackAt, {node(2)});
  answer_as_holder(2, Holds::kWhole);
  land(2, {.holds = Holds::kUnreadable});
  sent_to(2).clear();
  EXPECT_LT(kBackAt + wait_for_error(kTicksPerTimeout, {node(2)}), kTicksPerTimeout);
  EXPECT_EQ(error_, ErrorCode::kObjectLost);
  EXPECT_THAT(take<wire::Query>(sent_to(2)), IsEmpty());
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
  pass(kAWhile + kBriefly);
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
    for (const wire::Subscribe& subscription : take<wire::Subscribe>(sent_to(2))) {
      hear(2, encoded(wire::Availability{subscription.swarm, Holds::kNothing, 0}));
    }
    answer_as_holder(2, Holds::kNothing);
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
  EXPECT_EQ(take_error(), ErrorCode::kOwnerDied);
}

TEST_F(Verdicts, ARepeatedGetGivesNoNewTimeToAHolderThatWasSilentThroughout) {
  hear_worker(encoded(wire::Cancel{1}));
  hear_worker(encoded(wire::Verify{2}, {ref_}));
  pass_with_owner(2 * kTicksPerTimeout, {node(2)});
  hear_worker(encoded(wire::Get{3, 2}, {ref_}));
  pass_with_owner(2, {node(2)});
  EXPECT_EQ(take_error(), ErrorCode::kObjectLost);
}

TEST_F(Verdicts, ARepeatedGetWaitsForAHolderThatHasComeBack) {
  hear_worker(encoded(wire::Cancel{1}));
  hear_worker(encoded(wire::Verify{2}, {ref_}));
  pass_with_owner(2 * kTicksPerTimeout, {node(2)});
  answer_pings(2);
  hear_worker(encoded(wire::Get{3, 2}, {ref_}));
  pass_with_owner(kTicksPerTimeout / 2, {node(2)});
  EXPECT_THAT(take<wire::Got>(replies()), IsEmpty());
}

TEST_F(Verdicts, ASecondHolderIsAskedInTimeToHaveHalfATimeoutToo) {
  for (Ticks waited = 0; waited < kTicksPerTimeout - Detector::kPatience; ++waited) {
    pass(1);
    answer_as_owner({node(2), node(3)});
  }
  EXPECT_THAT(take<wire::Query>(sent_to(3)), SizeIs(1));
}

TEST_F(Verdicts, AHolderThatNeverDeliversDoesNotEndTheWaitForAnother) {
  for (int tries = 0; tries < 200; ++tries) {
    if (!take<wire::Grant>(sent_to(2)).empty()) land(2, {});
    answer_as_owner({node(2), node(3)});
    answer_as_holder(2, Holds::kWhole);
  }
  EXPECT_GT(wait_for_error(kTicksPerTimeout, {node(2), node(3)}), kTicksPerTimeout / 2);
}

TEST_F(Verdicts, AScatterIsNotBegunAgainBecauseItsOwnerIsFrozen) {
  hear(1, encoded(wire::Offer{ref_of(2, kKiB), 1, wire::Keep::kScattered}));
  for (Ticks tick = 0; tick < 2 * kTicksPerTimeout; ++tick) {
    pass(1);
    answer_pings(1);
  }
  EXPECT_THAT(take<wire::Refused>(sent_to(1)), IsEmpty());
}

TEST_F(Verdicts, AHoldersAnswersDoNotStandInForTheOwner) {
  for (Ticks tick = 0; tick < kTicksPerTimeout - 1; ++tick, pass(1)) {
    answer_as_holder(2, Holds::kWhole);
  }
  EXPECT_EQ(take_error(), ErrorCode::kOwnerDied);
}

TEST_F(Verdicts, ARequestThatAThawDeliversDelaysNoVerdict) {
  constexpr Ticks kThawAt = 15;
  hear_worker(encoded(wire::Cancel{1}));
  ref_.home = node(1);
  hear_worker(encoded(wire::Get{2}, {ref_}));
  pass(kThawAt - kAWhile);
  reset(1);
  pass(kAWhile);
  hear(1, encoded(wire::NodePing{}));
  pass(kTicksPerTimeout - kThawAt - 1);
  EXPECT_THAT(take<wire::Got>(replies()), SizeIs(1));
}

TEST_F(Verdicts, PeersThatOnlyShakeHandsAndHangUpAreGivenUpOn) {
  for (Ticks tick = 0; tick < kTicksPerTimeout && replies().empty(); ++tick) {
    for (const int number : {1, 2, 1, 2}) {
      core_.on_dial(peer(number));
      reset(number);
    }
    pass(1);
  }
  EXPECT_EQ(take_error(), ErrorCode::kOwnerDied);
}

TEST_F(Verdicts, AHomeThatHasOnlyAPartIsNoHopeThoughItAnswersForAWhile) {
  hear_worker(encoded(wire::Cancel{1}));
  ref_.size = kLarge;
  hear_worker(encoded(wire::Get{2}, {ref_}));
  hear(2,
       encoded(wire::Availability{take<wire::Subscribe>(sent_to(2)).at(0).swarm, Holds::kPart, 1}));
  for (Ticks tick = 0; tick < kAWhile; ++tick) {
    pass_with_owner(1, {});
    answer_pings(2);
  }
  EXPECT_LT(kAWhile + wait_for_error(kTicksPerTimeout, {}), kTicksPerTimeout);
}

TEST_F(Verdicts, TwoSilentHoldersCostOneTimeout) {
  EXPECT_LT(wait_for_error(kTicksPerTimeout, {node(2), node(3)}), kTicksPerTimeout);
  EXPECT_EQ(error_, ErrorCode::kObjectLost);
}

TEST_F(Verdicts, AnOwnerThatFailsAfterItHasNamedTheHoldersDelaysNoVerdict) {
  EXPECT_LT(wait_for_error(kAWhile, {node(2)}), kTicksPerTimeout);
  EXPECT_EQ(error_, ErrorCode::kObjectLost);
}

TEST_F(Verdicts, AnOwnerThatFailsJustAfterAHolderHasDeniedItDelaysNoVerdict) {
  constexpr Ticks kDeniedAt = 10;
  pass_with_owner(kDeniedAt, {node(2)});
  answer_as_holder(2, Holds::kNothing);
  pass(kTicksPerTimeout - kDeniedAt - 1);
  EXPECT_EQ(take_error(), ErrorCode::kObjectLost);
}

// It fails before the search has asked it anything.
TEST_F(Verdicts, AnOwnerThatFailsJustAfterTheHolderGetsNoTimeoutOfItsOwn) {
  EXPECT_LT(wait_for_error(1, {node(2)}), kTicksPerTimeout);
  EXPECT_EQ(error_, ErrorCode::kOwnerDied);
}

class OwnerFailsAtTick : public Verdicts, public testing::WithParamInterface<Ticks> {};

TEST_P(OwnerFailsAtTick, AndTheSilentHolderStillCostsOneTimeout) {
  const Ticks waited = wait_for_error(GetParam(), {node(2)});
  EXPECT_GT(waited, kTicksPerTimeout / 2);
  EXPECT_LT(waited, kTicksPerTimeout);
  EXPECT_THAT(error_, testing::AnyOf(ErrorCode::kOwnerDied, ErrorCode::kObjectLost));
}

INSTANTIATE_TEST_SUITE_P(Verdicts, OwnerFailsAtTick, testing::Range(Ticks{0}, kTicksPerTimeout));

}  // namespace
}  // namespace plasmid
