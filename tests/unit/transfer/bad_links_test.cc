// A peer answers probes, but its usual link brings nothing, or keeps breaking, or is refused.
#include "unit/core_fixture.h"

namespace plasmid {
namespace {

using wire::Holds;

class BadLinks : public CoreFixture {
 protected:
  static Ref on_node_2(std::uint64_t number, std::uint64_t size) {
    Ref ref = ref_of(number, size);
    ref.home = node(2);
    return ref;
  }

  // Node 1 answers on its probe link alone. Gives the number of its new usual connections, each of
  // which begins by asking for the object again.
  int pass_with_stalled_link(Ticks ticks) {
    int connections = 0;
    for (; ticks > 0 && replies().empty(); --ticks) {
      sent_to(1).clear();
      pass(1);
      connections += take<wire::Query>(sent_to(1)).empty() ? 0 : 1;
      sent_to(1).clear();
      answer_pings(1);
      answer_owner_pings(probe_link_to(peer(1)));
    }
    return connections;
  }
};

TEST_F(BadLinks, AConnectionThatStallsIsReplacedAndFailsNoCall) {
  for (const std::uint64_t size : {kKiB, kLarge}) {  // Only the first has a grant under way.
    hear_worker(encoded(wire::Get{size}, {ref_of(size, size)}));
    pass_with_stalled_link(kTicksPerTimeout - kAskAfter);
    EXPECT_GT(pass_with_stalled_link(2 * kTicksPerTimeout), 0);
    ASSERT_THAT(replies(), IsEmpty());
    hear_worker(encoded(wire::Cancel{size}));
    reset(1);
    pass(3 * kTicksPerTimeout);
  }
}

TEST_F(BadLinks, AGetEndsIfEveryConnectionStalls) {
  hear_worker(encoded(wire::Get{1}, {ref_of(1, kKiB)}));
  pass_with_stalled_link(5 * kTicksPerTimeout);
  ASSERT_THAT(replies(), IsEmpty());
  pass_with_stalled_link(2 * kTicksPerTimeout);
  EXPECT_THAT(take<wire::Got>(replies()), SizeIs(1));
}

TEST_F(BadLinks, TinyObjectsThatGetThroughDoNotRenewAGetThatCannot) {
  hear_worker(encoded(wire::Get{1}, {on_node_2(1, 50 * kKiB)}));
  for (std::uint64_t tag = 2; tag < 6 * kTicksPerTimeout && replies().empty(); ++tag) {
    reset(2);
    hear_worker(encoded(wire::Get{tag}, {on_node_2(tag, 1)}));
    land(2, {1, 0});
    const auto answers = take<wire::Got>(replies());
    if (answers.at(0).tag == 1) return;
    answer_as_holder(2, Holds::kWhole);
    answer_as_owner({node(2)});
    pass(1);
  }
  EXPECT_EQ(take_error(), ErrorCode::kObjectLost);
}

TEST_F(BadLinks, BreaksDoNotCountAgainstAReadThatWaitsForRoom) {
  struct Reader final : Fetcher::Waiter {
    void on_fetched(const Failure& why) override { failure = why; }
    Failure failure;
  } reader;
  transfer_.fetcher().monitor(on_node_2(1, kLarge), reader, now_);
  for (Ticks tick = 0; tick < 6 * kTicksPerTimeout; ++tick, pass(1)) {
    reset(2);
    answer_as_holder(2, Holds::kWhole);
    answer_as_owner({node(2)});
  }
  EXPECT_FALSE(reader.failure);
}

TEST_F(BadLinks, BreaksDoNotCountAgainstAPushWhoseDestinationAsksForNothing) {
  hear_worker(encoded(wire::Push{1, node(2)}, {ref_of(1, kKiB)}));
  for (Ticks tick = 0; tick < 6 * kTicksPerTimeout; ++tick, pass(1)) {
    reset(2);
    transfer_.detector().on_read(peer(2), 1);
    answer_pings(2);
  }
  EXPECT_THAT(take<wire::Done>(replies()), IsEmpty());
}

TEST_F(BadLinks, TinyPlacementsThatGetThroughDoNotRenewAPushThatCannot) {
  const Ref ref = ref_of(1, 50 * kKiB);
  const Pin copy = add_copy(ref, true);
  hear_worker(encoded(wire::Push{1, node(2)}, {ref}));
  for (wire::Tag tag = 2; tag < 6 * kTicksPerTimeout; ++tag, pass(1)) {
    reset(2);
    answer_pings(2);
    hear(2, encoded(wire::Grant{ref.id, 0, 50 * kKiB}));
    hear_worker(encoded(wire::Place{tag, wire::Keep::kReplica, node(2)}, {ref_of(tag, 1)}));
    ASSERT_TRUE(
        hear(2, encoded(wire::Stored{1, 4, 1, take<wire::Offer>(sent_to(2)).back().queue})));
    ASSERT_FALSE(take<wire::Placed>(replies()).at(0).items.at(0).failure);
  }
  EXPECT_THAT(take<wire::Done>(replies()), SizeIs(1));
}

// Each connection stores one placement, and breaks in the middle of a larger object.
TEST_F(BadLinks, BreaksBetweenPlacementsDoNotCountAgainstAPushThatWaitsForRoom) {
  const Pin pushed = add_copy(ref_of(1, kKiB), true);
  hear_worker(encoded(wire::Push{1, node(2)}, {ref_of(1, kKiB)}));
  const Ref ref = ref_of(2, 50 * kKiB);
  const Pin placed = add_copy(ref, true);
  for (wire::Tag tag = 3; tag < 6 * kTicksPerTimeout; ++tag, pass(1)) {
    reset(2);
    transfer_.detector().on_read(peer(2), 1);
    answer_pings(2);
    hear_worker(encoded(wire::Place{tag, wire::Keep::kReplica, node(2)}, {ref_of(tag, 1)}));
    ASSERT_TRUE(
        hear(2, encoded(wire::Stored{1, 4, 1, take<wire::Offer>(sent_to(2)).back().queue})));
    hear(2, encoded(wire::Grant{ref.id, 0, 50 * kKiB}));
    answer_pings(2);
    ASSERT_THAT(std::exchange(pieces_[peer(2)], {}), SizeIs(1));
  }
  EXPECT_THAT(take<wire::Done>(replies()), IsEmpty());
}

// Each connection breaks in the middle of the placement, so no offer is ever settled.
TEST_F(BadLinks, APlacementThatCannotPassFailsWithoutAPushThatWaitsForRoom) {
  const Pin pushed = add_copy(ref_of(1, kKiB), true);
  hear_worker(encoded(wire::Push{1, node(2)}, {ref_of(1, kKiB)}));
  const Ref ref = ref_of(2, 50 * kKiB);
  const Pin placed = add_copy(ref, true);
  hear_worker(encoded(wire::Place{2, wire::Keep::kReplica, node(2)}, {ref}));
  for (Ticks tick = 0; tick < 6 * kTicksPerTimeout; ++tick, pass(1)) {
    reset(2);
    transfer_.detector().on_read(peer(2), 1);
    hear(2, encoded(wire::Grant{ref.id, 0, 50 * kKiB}));
    answer_pings(2);
  }
  EXPECT_TRUE(take<wire::Placed>(replies()).at(0).items.at(0).failure);
  EXPECT_THAT(take<wire::Done>(replies()), IsEmpty());
}

// Pongs come on the probe link alone.
TEST_F(BadLinks, APushEndsIfNoConnectionBringsAnything) {
  hear_worker(encoded(wire::Push{1, node(2)}, {ref_of(1, kKiB)}));
  for (Ticks tick = 0; tick < 6 * kTicksPerTimeout; ++tick, pass(1)) {
    reset(2);
    hear_on(probe_link_to(peer(2)), encoded(wire::NodePong{now_.time_since_epoch().count(), 1}));
  }
  EXPECT_THAT(take<wire::Done>(replies()), SizeIs(1));
}

// Node 2 asks for a block on each connection, and keeps talking, but the block never reaches it.
class LostBlocks : public BadLinks {
 protected:
  static constexpr Ticks kUntilTcpGivesUp = 12;

  LostBlocks() { hear_worker(encoded(wire::Push{1, node(2)}, {ref_})); }

  void ask_for_block() {
    hear(2, encoded(wire::Grant{ref_.id, 0, 50 * kKiB}));
    answer_pings(2);
    ASSERT_THAT(std::exchange(pieces_[peer(2)], {}), SizeIs(1));
  }

  // The pings on the usual link are behind the block, and are lost with it.
  void lose_block(Ticks ticks, bool answers_on_probe_link = true) {
    ask_for_block();
    for (; ticks > 0; --ticks) {
      pass(1);
      transfer_.detector().on_read(peer(2), 30);
      answer_as_owner({node(0)});
      sent_to(2).clear();
      if (answers_on_probe_link) answer_pings(2);
    }
  }

  void deliver_block() {
    ask_for_block();
    ASSERT_TRUE(hear(2, encoded(wire::Ack{1})));
  }

  bool has_passed_large_packets(PeerId /*link*/) const override { return is_moving_; }
  bool has_ended() { return !take<wire::Done>(replies()).empty(); }

  bool is_moving_ = false;
  const Ref ref_ = ref_of(1, 50 * kKiB);
  const Pin copy_ = add_copy(ref_, true);
};

TEST_F(LostBlocks, EndAPushAfterFiveTimeouts) {
  Ticks ticks = 0;
  for (; ticks < 20 * kTicksPerTimeout && !has_ended(); ticks += kUntilTcpGivesUp) {
    lose_block(kUntilTcpGivesUp);
    reset(2);
  }
  EXPECT_GE(ticks, 5 * kTicksPerTimeout);
  EXPECT_LE(ticks, 6 * kTicksPerTimeout);
}

TEST_F(LostBlocks, DoNotEndAPushWhileSomeConnectionsDeliverOne) {
  for (int connection = 1; connection < 60; ++connection) {
    if (connection % 6 == 0) deliver_block();
    lose_block(kUntilTcpGivesUp);
    reset(2);
  }
  EXPECT_FALSE(has_ended());
}

// As on a slow or lossy link, where pongs overtake a block that is on its way.
TEST_F(LostBlocks, DoNotEndAPushWhileSomeConnectionsPassPartsOfOne) {
  for (int connection = 1; connection < 60; ++connection) {
    is_moving_ = connection % 6 == 0;
    lose_block(kUntilTcpGivesUp);
    reset(2);
  }
  EXPECT_FALSE(has_ended());
}

TEST_F(LostBlocks, DoNotEndAPushIfOneVerySlowConnectionBreaks) {
  lose_block(10 * kTicksPerTimeout);
  reset(2);
  EXPECT_FALSE(has_ended());
}

// The probes wait in the same queue as the block, so the link may only be slow.
TEST_F(LostBlocks, CountOnceForEachBreakIfNoPongOvertakesThem) {
  for (int connection = 0; connection < 40; ++connection) {
    lose_block(kUntilTcpGivesUp, false);
    reset(2);
    answer_pings(2);
  }
  EXPECT_FALSE(has_ended());
}

TEST_F(BadLinks, AGetEndsIfEveryConnectionStallsThoughItDeliversBlocksTheOtherWay) {
  hear_worker(encoded(wire::Get{1}, {on_node_2(1, kKiB)}));
  Ticks ticks = 0;
  while (ticks < 20 * kTicksPerTimeout && replies().empty()) {
    transfer_.detector().on_read(peer(2), 30);
    transfer_.detector().on_acknowledged(peer(2), kMiB);
    answer_as_holder(2, Holds::kWhole);
    for (Ticks age = 0; age < 14 && replies().empty(); ++age, ++ticks) {
      pass(1);
      sent_to(2).clear();
      answer_pings(2);
      answer_as_owner({node(2)});
    }
    reset(2);
  }
  EXPECT_GE(ticks, 5 * kTicksPerTimeout);
  EXPECT_LE(ticks, 8 * kTicksPerTimeout);
  EXPECT_EQ(take_error(), ErrorCode::kObjectLost);
}

TEST_F(BadLinks, LoneReadsThatAreAlwaysOverdueDoNotStarveAGather) {
  std::uint64_t tag = 1;
  const auto read_alone = [&] {
    ++tag;
    hear_worker(encoded(wire::Get{tag}, {ref_of(tag, kKiB)}));
  };
  for (int thread = 0; thread < 8; ++thread) read_alone();
  pass_time(std::chrono::milliseconds(110));
  hear_worker(encoded(wire::Get{1}, {ref_of(1000, 50 * kKiB), ref_of(1001, 50 * kKiB)}));
  EXPECT_EQ(take<wire::Grant>(sent_to(1)).back().object.number, 1000);
}

TEST_F(BadLinks, ExpressPiecesThatAreOverdueDoNotStarveAnotherGrant) {
  const Ref ref = ref_of(1, kKiB);
  add_copy(ref);
  for (int thread = 0; thread < 8; ++thread) hear(2, encoded(wire::Grant{ref.id, 0, kKiB, 1}));
  pass(kBriefly);
  hear(2, encoded(wire::Grant{ref.id, 0, kKiB}));
  EXPECT_THAT(pieces_[peer(2)], SizeIs(9));
}

class Refusals : public BadLinks, public testing::WithParamInterface<int> {
 protected:
  // The owner's node, or the holder's, refuses every dial.
  Ticks refuse_for(Ticks most) {
    Ticks ticks = 0;
    for (; ticks < most && replies().empty(); ++ticks, pass(1)) {
      core_.on_dial(peer(GetParam()));
      reset(GetParam(), Cause::kRefused);
      if (GetParam() == 2) answer_as_owner({node(2)});
    }
    return ticks;
  }
};

TEST_P(Refusals, ThatLastUnderHalfATimeoutFailNoGet) {
  hear_worker(encoded(wire::Get{1}, {on_node_2(1, kKiB)}));
  refuse_for(kTicksPerTimeout / 2);
  ASSERT_THAT(replies(), IsEmpty());
  answer_as_owner({node(2)});
  answer_as_holder(2, Holds::kWhole);
  land(2, {kKiB, 0});
  EXPECT_EQ(take_error(), ErrorCode{});
}

TEST_P(Refusals, ThatGoOnFailAGetWithinATimeout) {
  hear_worker(encoded(wire::Get{1}, {on_node_2(1, kKiB)}));
  EXPECT_LT(refuse_for(2 * kTicksPerTimeout), kTicksPerTimeout);
  EXPECT_EQ(take_error(), GetParam() == 1 ? ErrorCode::kOwnerDied : ErrorCode::kObjectLost);
}

INSTANTIATE_TEST_SUITE_P(OfTheOwnerOrTheHolder, Refusals, testing::Values(1, 2));

}  // namespace
}  // namespace plasmid
