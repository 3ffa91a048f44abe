// A node that no dial has reached, and the peer that it asks to dial back.
#include "unit/core_fixture.h"

namespace plasmid {
namespace {

// It has a cached copy of object 1, whose owner is on node 1.
class Dialback : public CoreFixture {
 protected:
  Dialback() {
    was_dialed_ = false;
    ref_.checksum = checksum_of({});
    transfer_.leases().publish(store_.add_whole(ref_, {}), ref_.owner_node, ref_.home);
  }

  void offer(wire::Keep keep, wire::QueueId queue = wire::QueueId{1}) {
    ASSERT_TRUE(hear(1, encoded(wire::Offer{ref_, 0, keep, queue})));
  }
  bool is_primary() const { return store_.find(ref_.id)->primary; }

  Ref ref_ = ref_of(1, 0);
};

TEST_F(Dialback, APrimaryWaitsUntilADialHasReachedTheNode) {
  offer(wire::Keep::kPromoted);
  EXPECT_FALSE(is_primary());
  pass(2);
  EXPECT_THAT(take<wire::DialBack>(sent_to(1)), SizeIs(3));
  was_dialed_ = true;
  core_.flush();
  EXPECT_TRUE(is_primary());
}

TEST(NameProof, LastsWhileADialedConnectionIsOpenAndForAWhileAfter) {
  NameProof proof(kTimeout);
  Time now{std::chrono::hours(1)};
  EXPECT_FALSE(proof.holds(now));
  proof.on_dialed(now);
  proof.on_opened(PeerId{1});
  EXPECT_TRUE(proof.holds(now += 100 * kTimeout));
  proof.on_closed(PeerId{1}, now);
  EXPECT_TRUE(proof.holds(now += 5 * kTimeout));
  proof.on_closed(PeerId{2}, now);  // This node had dialed it.
  EXPECT_FALSE(proof.holds(now += kTimeout));
}

TEST_F(Dialback, APushNeedsNoDial) {
  offer(wire::Keep::kCache, wire::QueueId::kPushes);
  EXPECT_THAT(take<wire::Stored>(sent_to(1)), SizeIs(1));
}

TEST_F(Dialback, ASenderThatAnswersAndCannotDialIsRefusedWithinATimeout) {
  offer(wire::Keep::kReplica);
  for (Ticks i = 1; i < kTicksPerTimeout; ++i, pass(1)) answer_as_owner({});
  EXPECT_EQ(take<wire::Refused>(sent_to(1)).at(0).failure.cause, Cause::kWrongName);
  EXPECT_FALSE(is_primary());
}

TEST_F(Dialback, TheRestOfARefusedCallDoesNotWaitAgainButANewCallDoes) {
  offer(wire::Keep::kScattered);
  for (Ticks i = 1; i < kTicksPerTimeout; ++i, pass(1)) answer_as_owner({});
  ASSERT_THAT(take<wire::Refused>(sent_to(1)), SizeIs(1));
  wire::Offer later{ref_, 0, wire::Keep::kScattered, wire::QueueId{1}};
  later.age_ms = kTimeout / std::chrono::milliseconds(1);  // An age goes no higher.
  for (int i = 0; i < 3; ++i, pass(kTicksPerTimeout / 2)) {
    ASSERT_TRUE(hear(1, encoded(later)));
    EXPECT_THAT(take<wire::Refused>(sent_to(1)), SizeIs(1));
  }
  offer(wire::Keep::kScattered);
  EXPECT_THAT(take<wire::Refused>(sent_to(1)), IsEmpty());
}

TEST_F(Dialback, TheSendersOwnPauseIsNoReasonToRefuse) {
  offer(wire::Keep::kReplica);
  pass(Detector::kPatience + 1);
  was_dialed_ = true;
  core_.flush();
  EXPECT_TRUE(is_primary());
}

TEST_F(Dialback, ARequestThatWaitsBehindPayloadIsNoReasonToRefuse) {
  const Peers::Exchange sending(transfer_.peers(), peer(1));
  offer(wire::Keep::kReplica);
  for (Ticks i = 0; i < 2 * kTicksPerTimeout; ++i, pass(1)) {
    transfer_.detector().on_read(peer(1), kKiB);
    for (const wire::NodePing& ping : take<wire::NodePing>(probes_to(1))) {
      ASSERT_TRUE(hear_on(probe_link_to(peer(1)), encoded(wire::NodePong{ping.sent, 1})));
    }
  }
  EXPECT_THAT(take<wire::Refused>(sent_to(1)), IsEmpty());
}

TEST_F(Dialback, TheAskerIsDialedThoughItsOwnConnectionsAreOpen) {
  accepted_ = {peer(1), probe_link_to(peer(1))};
  ASSERT_TRUE(hear(1, encoded(wire::DialBack{})));
  EXPECT_THAT(take<wire::NodePing>(probes_to(1)), SizeIs(1));
  EXPECT_THAT(accepted_, ElementsAre(peer(1)));
}

}  // namespace
}  // namespace plasmid
