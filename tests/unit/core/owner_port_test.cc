// What a node does on behalf of an owner on it. The fixture's worker is that owner.
#include "unit/core_fixture.h"

namespace plasmid {
namespace {

class OwnersNode : public CoreFixture {
 protected:
  void ping_from(int number) { hear(number, encoded(wire::OwnerPing{number, worker_})); }
  bool was_answered(int number) { return !take<wire::OwnerPong>(sent_to(number)).empty(); }

  // Gives how many pings the owner had.
  std::size_t let_owner_read() {
    const std::size_t pings = take<wire::Ping>(replies()).size();
    replies().clear();
    for (std::size_t i = 0; i < pings; ++i) hear_worker(encoded(wire::Pong{}));
    return pings;
  }

  void flood_from(int number) {
    const Buffer report = encoded(wire::Report{{worker_}}, Items<wire::Report>(wire::kMostItems));
    for (std::size_t sent = 0; sent < 16 * kMiB; sent += report.size()) {
      ASSERT_TRUE(hear(number, report));
    }
  }

  std::vector<Kept<wire::Probed>> probed() { return take<wire::Probed>(replies()); }
};

TEST_F(OwnersNode, PingsItsOwnerOnceForACrowd) {
  constexpr int kCrowd = 1000;
  for (int number = 1; number <= kCrowd; ++number) ping_from(number);
  EXPECT_EQ(let_owner_read(), 1);
  EXPECT_EQ(let_owner_read(), 1);  // For all who came after the first ping had left.
  EXPECT_EQ(let_owner_read(), 0);
  for (int number = 1; number <= kCrowd; ++number) {
    ASSERT_EQ(take<wire::OwnerPong>(sent_to(number)).at(0).sent, number);
  }
}

TEST_F(OwnersNode, VouchesOnlyWithAnAnswerToAPingThatIsLaterThanTheQuestion) {
  ping_from(1);
  ping_from(2);
  EXPECT_FALSE(was_answered(1));
  let_owner_read();
  EXPECT_TRUE(was_answered(1));
  EXPECT_FALSE(was_answered(2));
}

TEST_F(OwnersNode, VouchesOnASignOfLifeOnlyToThoseWhoHadAskedBefore) {
  OwnerPort& port = *core_.workers().at(worker_)->owner();
  ping_from(1);
  EXPECT_FALSE(port.pulse().set_askers_aside());
  pass(1);
  EXPECT_TRUE(port.pulse().set_askers_aside());
  ping_from(2);
  EXPECT_FALSE(port.pulse().set_askers_aside());
  port.pulse().on_sign_of_life();
  EXPECT_TRUE(was_answered(1));
  EXPECT_TRUE(port.pulse().set_askers_aside());
  EXPECT_EQ(let_owner_read(), 1);
  EXPECT_FALSE(was_answered(2));
  EXPECT_EQ(let_owner_read(), 1);
  EXPECT_TRUE(was_answered(2));
}

TEST_F(OwnersNode, AnswersEachPingOnceWithWordThatTheOwnerIsSilent) {
  ping_from(1);
  EXPECT_THAT(take<wire::OwnerSilent>(sent_to(1)), IsEmpty());
  pass(kBriefly);
  EXPECT_EQ(take<wire::OwnerSilent>(sent_to(1)).at(0).sent, 1);
  ping_from(2);
  pass(1);
  EXPECT_THAT(take<wire::OwnerSilent>(sent_to(1)), IsEmpty());
  EXPECT_THAT(take<wire::OwnerSilent>(sent_to(2)), SizeIs(1));
  let_owner_read();
  EXPECT_TRUE(was_answered(1));
}

TEST_F(OwnersNode, BlamesThePathIfAPushsDestinationTakesAHealthyOwnerForDead) {
  Ref ref = ref_of(1, 1);
  ref.id.owner = worker_;
  ref.owner_node = node(0);
  const auto push_and_fail = [&](wire::Tag tag) {
    hear_worker(encoded(wire::Push{tag, node(2)}, {ref}));
    pass(kBriefly);
    hear(2, encoded(wire::Refused{{ErrorCode::kOwnerDied, Cause::kSilent, node(0)}}));
    return take<wire::Done>(replies()).at(0).items.at(0).failure.code;
  };
  EXPECT_EQ(push_and_fail(1), ErrorCode::kNodeUnreachable);
  ping_from(2);  // The owner does not answer.
  EXPECT_EQ(push_and_fail(2), ErrorCode::kOwnerDied);
}

TEST_F(OwnersNode, TellsAllWhoAreWaitingOfTheOwnersEnd) {
  ping_from(1);
  hear_on(probe_link_to(peer(2)), encoded(wire::OwnerPing{2, worker_}));
  core_.remove_worker(worker_);
  ping_from(3);
  for (Buffer* outbox : {&sent_to(1), &probes_to(2), &sent_to(3)}) {
    EXPECT_THAT(take<wire::OwnerGone>(*outbox), SizeIs(1));
  }
}

TEST_F(OwnersNode, QueuesOnlySoMuchForAFrozenOwner) {
  flood_from(1);
  const std::size_t queued = replies().size();
  EXPECT_LT(queued, 5 * kMiB);
  flood_from(2);
  for (int i = 0; i < 1000; ++i) {
    ping_from(1);
    reset(1);
  }
  EXPECT_EQ(replies().size(), queued);
}

TEST_F(OwnersNode, TellsThoseThatItTurnedAwayToAskAgainOnceTheOwnerReads) {
  hear(1, encoded(wire::Report{{worker_}}));
  flood_from(2);
  hear(3, encoded(wire::Lookup{{worker_}}, {{1, 1}}));
  pass(kTicksPerTimeout);
  EXPECT_THAT(take<wire::AskAgain>(sent_to(2)), IsEmpty());
  while (let_owner_read() > 0) {
  }
  EXPECT_THAT(take<wire::AskAgain>(sent_to(1)), IsEmpty());
  for (const int number : {2, 3}) {
    EXPECT_THAT(take<wire::AskAgain>(sent_to(number)), testing::Not(IsEmpty()));
  }
}

TEST_F(OwnersNode, CallsAHolderAliveOnlyOnAPongToALaterPing) {
  const std::int64_t before = now_.time_since_epoch().count();
  pass(1);
  hear_worker(encoded(wire::Probe{{worker_, node(1)}}));
  hear(1, encoded(wire::NodePong{before, 1}));
  EXPECT_THAT(probed(), IsEmpty());
  answer_pings(1);
  EXPECT_EQ(probed().at(0).is_alive, 1);
}

TEST_F(OwnersNode, CallsASilentHolderDeadAfterTheDetectorsPatience) {
  hear_worker(encoded(wire::Probe{{worker_, node(1)}}));
  pass(Detector::kProbeAfter + Detector::kPatience - 1);
  EXPECT_THAT(probed(), IsEmpty());
  pass(1);
  EXPECT_EQ(probed().at(0).is_alive, 0);
}

// The holder is paused, and then cut off one way. At its thaw it answers a ping from before the
// cut.
TEST_F(OwnersNode, LearnsOfACutInTimeThoughAPongFromBeforeItComesLate) {
  for (Ticks pause = 1; pause < Detector::kProbeAfter + Detector::kPatience; ++pause) {
    const std::int64_t cut = now_.time_since_epoch().count();
    hear_worker(encoded(wire::Probe{{worker_, node(1)}}));
    pass(pause);
    hear(1, encoded(wire::NodePong{cut, 1}));
    const bool is_answered = !probed().empty();
    pass(1);
    Ticks waited = pause + 1;
    if (is_answered) {  // The owner's next beat may be a whole one away.
      pass(kAskAfter - 1);
      waited += kAskAfter - 1;
      hear_worker(encoded(wire::Probe{{worker_, node(1)}}));
    }
    ASSERT_LT(waited, kTicksPerTimeout * 3 / 2);
    pass((kTicksPerTimeout * 3 / 2) - 1 - waited);
    const auto answers = probed();
    ASSERT_THAT(answers, SizeIs(1)) << "after a pause of " << pause;
    EXPECT_EQ(answers[0].is_alive, 0);
    pass(kAWhile);
  }
}

TEST_F(OwnersNode, GivesAHolderWhosePongWasLateHalfATimeoutForAnother) {
  const std::int64_t first = now_.time_since_epoch().count();
  hear_worker(encoded(wire::Probe{{worker_, node(1)}}));
  pass(Detector::kProbeAfter + Detector::kPatience - 1);
  sent_to(1).clear();
  probes_to(1).clear();
  hear(1, encoded(wire::NodePong{first, 1}));
  pass(kTicksPerTimeout / 2);
  answer_pings(1);
  const auto answers = probed();
  ASSERT_THAT(answers, SizeIs(1));
  EXPECT_EQ(answers[0].is_alive, 1);
}

TEST_F(OwnersNode, DoesNotCallAHolderDeadForASilenceThatEndedWithAStoredCopy) {
  hear_worker(encoded(wire::Probe{{worker_, node(1)}}));
  pass(Detector::kProbeAfter + Detector::kPatience - 1);
  hear_worker(encoded(wire::Place{1, wire::Keep::kReplica, node(1)}, {ref_of(1, kKiB)}));
  const wire::Offer offer = take<wire::Offer>(sent_to(1)).at(0);
  ASSERT_TRUE(hear(1, encoded(wire::Stored{1, 1, 1, offer.queue})));
  pass(Detector::kProbeAfter + Detector::kPatience - 1);
  EXPECT_THAT(probed(), IsEmpty());
  pass(1);
  EXPECT_EQ(probed().at(0).is_alive, 0);
}

TEST_F(OwnersNode, TellsOfAHoldersRestartBeforeItSaysThatTheHolderLives) {
  hear(1, encoded(wire::NodePong{0, 99}));
  hear_worker(encoded(wire::Probe{{worker_, node(1)}}));
  answer_pings(1);
  EXPECT_EQ(first_in(replies()).kind, wire::Restarted::kKind);
  EXPECT_THAT(probed(), SizeIs(1));
}

TEST_F(OwnersNode, DoesNotTellAPausedOwnerThatItHasDied) {
  hear_worker(encoded(wire::Replicate{{worker_, node(0)}, 1, 2}, {7}));
  const wire::Tag asked = take<wire::Replicate>(replies()).at(0).tag;
  pass(3 * kTicksPerTimeout);
  ASSERT_THAT(take<wire::Done>(replies()), IsEmpty());
  hear_worker(encoded(wire::Replicated{{worker_, node(0)}, asked}, {Failure{}}));
  EXPECT_FALSE(take<wire::Done>(replies()).at(0).items.at(0).failure);
}

TEST_F(OwnersNode, TellsAnotherWorkerThatAPausedOwnerHasDied) {
  hear_worker(encoded(wire::Locate{{core_.add_worker(), node(0)}, 1}, {7}));
  pass(kTicksPerTimeout);
  EXPECT_EQ(take<wire::Done>(replies()).at(0).items.at(0).failure.code, ErrorCode::kOwnerDied);
}

using AskingAgain = CoreFixture;

TEST_F(AskingAgain, RepeatsEveryOpenQuestionToAnOwner) {
  add_copy(ref_of(1, kKiB));
  hear_worker(encoded(wire::Get{1}, {ref_of(2, kKiB)}));
  land(1, {});
  hear_worker(encoded(wire::Free{{kOwner, node(1)}, 2}, {3}));
  pass(1);
  sent_to(1).clear();
  hear(1, encoded(wire::AskAgain{}));
  EXPECT_THAT(take<wire::Report>(sent_to(1)).at(0).items, SizeIs(1));
  EXPECT_THAT(take<wire::Lookup>(sent_to(1)), SizeIs(1));
  EXPECT_THAT(take<wire::Free>(sent_to(1)), SizeIs(1));
}

}  // namespace
}  // namespace plasmid
