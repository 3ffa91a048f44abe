// Calls to a node that the view has down or gone, and the copies of its owners.
#include "unit/core_fixture.h"

namespace plasmid {
namespace {

using membership::Record;

struct Caller final : Detector::Wait {
  void on_party_failed(const Failure& why) override { failure = why; }

  Failure failure;
};

// kOwner runs in incarnation 5 of node 1. Node 2 brings the gossip.
class Absence : public CoreFixture {
 protected:
  static constexpr Ticks kFull = Detector::kProbeAfter + Detector::kPatience;

  void gossip(std::uint64_t incarnation, std::uint32_t counter, std::uint8_t flags = 0) {
    const Record record{.incarnation = incarnation,
                        .counter = counter,
                        .address = node(1),
                        .accusers = static_cast<std::uint8_t>(flags == Record::kDown ? 0xff : 0),
                        .flags = flags};
    ASSERT_TRUE(hear_on(view_link_to(peer(2)), encoded(wire::Gossip{}, {record})));
  }
  void begin(const Party& party) { call_.failure = transfer_.detector().wait(call_, party, now_); }
  Ticks ticks_until_failure() {
    Ticks ticks = 0;
    for (; !call_.failure && ticks < 10 * kTicksPerTimeout; ++ticks) pass(1);
    return ticks;
  }

  Caller call_;
};

TEST_F(Absence, ACallToANodeThatIsDownAsksItAtOnceAndFailsInAFifthOfTheTimeout) {
  gossip(5, 1, Record::kDown);
  for (int call = 0; call < 3; ++call) {
    begin({peer(1)});
    EXPECT_THAT(take<wire::NodePing>(sent_to(1)), testing::Not(IsEmpty()));
    EXPECT_EQ(ticks_until_failure(), Detector::kPatienceIfAbsent);
    EXPECT_EQ(call_.failure.code, ErrorCode::kNodeUnreachable);
    pass(2);
  }
}

TEST_F(Absence, APushToANodeThatIsDownFailsAsSoon) {
  gossip(5, 1, Record::kDown);
  const Ref ref = ref_of(1, kKiB);
  add_copy(ref);
  hear_worker(encoded(wire::Push{.tag = 1, .to = node(1)}, {ref}));
  pass(Detector::kPatienceIfAbsent);
  EXPECT_EQ(take<wire::Done>(replies()).at(0).items.at(0).failure.code,
            ErrorCode::kNodeUnreachable);
}

TEST_F(Absence, AnOwnersProbeOfANodeThatIsDownIsEndedOnlyByALaterDialsRefusal) {
  gossip(5, 1, Record::kDown);
  core_.on_dial(peer(1));
  pass_time(tick_length(kTimeout) / 10);
  hear_worker(encoded(wire::Probe{{worker_, node(1)}}));
  reset(1, Cause::kRefused);
  EXPECT_THAT(take<wire::Probed>(replies()), IsEmpty());
  core_.on_dial(peer(1));
  reset(1, Cause::kRefused);
  EXPECT_THAT(take<wire::Probed>(replies()), SizeIs(1));
}

TEST_F(Absence, ACallThatComesLateToAnIdleNodeWaitsOnlyForItsProbe) {
  call_.failure = transfer_.detector().wait(call_, {peer(1)}, now_ - (kTimeout / 2));
  EXPECT_THAT(take<wire::NodePing>(sent_to(1)), SizeIs(1));
  EXPECT_EQ(ticks_until_failure(), Detector::kPatience);
}

TEST_F(Absence, ANodeThatHasAnsweredOnlyADialForTheViewHasItsFullTime) {
  gossip(5, 1, Record::kDown);
  begin({peer(1)});
  transfer_.detector().on_handshake(view_link_to(peer(1)), now_);
  EXPECT_EQ(ticks_until_failure(), kFull);
}

TEST_F(Absence, OneAnswerOutranksTheView) {
  gossip(5, 1, Record::kDown);
  begin({peer(1)});
  answer_pings(1);
  EXPECT_EQ(ticks_until_failure(), kFull);
}

TEST_F(Absence, AnAnswerFromJustBeforeTheNodeWasFoundDownOutranksTheViewToo) {
  hear(1, encoded(wire::NodePong{0, 5}));
  gossip(5, 1, Record::kDown);
  begin({peer(1)});
  EXPECT_EQ(ticks_until_failure(), kFull);
}

TEST_F(Absence, ANodeOnALongPathHasItsFullTime) {
  transfer_.detector().on_handshake(peer(1), now_ - ticks_length(kTimeout, 2));
  pass(2 * kTicksPerTimeout);
  gossip(5, 1, Record::kDown);
  begin({peer(1)});
  EXPECT_GE(ticks_until_failure(), kFull);
}

TEST_F(Absence, ARefutationGivesAWaitingCallItsFullTime) {
  gossip(5, 1, Record::kDown);
  begin({peer(1)});
  gossip(5, 2);
  EXPECT_EQ(ticks_until_failure(), kFull);
}

TEST_F(Absence, ACallThatBeganBeforeTheNodeWasFoundDownHasItsFullTime) {
  begin({peer(1)});
  pass(1);
  gossip(5, 1, Record::kDown);
  EXPECT_EQ(1 + ticks_until_failure(), kFull);
}

// Its next life may be behind a short cut.
TEST_F(Absence, ACallToANodeThatHasJustGoneHasItsFullTime) {
  gossip(5, 1);
  gossip(5, 0, Record::kGone);
  pass(1);
  begin({peer(1)});
  EXPECT_EQ(ticks_until_failure(), kFull);
}

TEST_F(Absence, ACallToANodeThatHasLongBeenGoneFailsAsSoonAsIfItWereDown) {
  gossip(5, 1);
  gossip(5, 0, Record::kGone);
  pass(Detector::kPatience);
  begin({peer(1)});
  EXPECT_EQ(ticks_until_failure(), Detector::kPatienceIfAbsent);
}

TEST_F(Absence, APlacementFailsSoonAfterItsDestinationIsGone) {
  gossip(5, 1);
  Ref ref = ref_of(1, kKiB);
  ref.id.owner = worker_;
  ASSERT_TRUE(hear_worker(encoded(wire::Place{1, wire::Keep::kReplica, node(1)}, {ref})));
  pass(1);
  gossip(5, 0, Record::kGone);
  pass(Detector::kPatienceIfAbsent);
  EXPECT_THAT(take<wire::Placed>(replies()), SizeIs(1));
}

TEST_F(Absence, TheOwnersOfANodeThatIsGoneHaveEndedAndTheirCopiesGo) {
  add_copy(ref_of(1, kKiB), true);
  gossip(5, 1, Record::kDown);
  pass(2 * kTicksPerTimeout);
  EXPECT_EQ(store_.objects(), 1);
  gossip(5, 0, Record::kGone);
  EXPECT_EQ(store_.objects(), 0);
  begin({peer(1), kOwner});
  EXPECT_EQ(call_.failure.code, ErrorCode::kOwnerDied);
  EXPECT_EQ(call_.failure.cause, Cause::kEnded);
}

TEST_F(Absence, AnotherIncarnationsEndDropsNothing) {
  add_copy(ref_of(1, kKiB), true);
  gossip(std::uint64_t{1} << 50U, 0, Record::kGone);
  pass(2 * kTicksPerTimeout);
  EXPECT_EQ(store_.objects(), 1);
}

TEST_F(Absence, TheOwnersOfANodeThatRejoinsAreToldWhatWasDroppedAndGoOn) {
  add_copy(ref_of(1, kKiB), true);
  begin({peer(1), kOwner});
  gossip(5, 0, Record::kGone);
  EXPECT_EQ(call_.failure.cause, Cause::kEnded);
  EXPECT_EQ(take<wire::Report>(sent_to(1)).back().has_dropped_all, 1);
  gossip(4, 2);
  begin({peer(1), kOwner});
  EXPECT_FALSE(call_.failure);
}

}  // namespace
}  // namespace plasmid
