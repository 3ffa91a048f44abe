// What keeps a node that a crowd waits for from being taken for dead.
#include "unit/core_fixture.h"

namespace plasmid {
namespace {

using Proofs = CoreFixture;

TEST_F(Proofs, OfANodeDoNotWaitForAFrozenOwner) {
  hear(1, encoded(wire::OwnerPing{7, worker_}));
  hear(1, encoded(wire::NodePing{8}));
  EXPECT_EQ(take<wire::NodePong>(sent_to(1)).at(0).sent, 8);
  EXPECT_THAT(take<wire::OwnerPong>(sent_to(1)), IsEmpty());
}

using Rush = CoreFixture;

TEST_F(Rush, OfAThousandSubscribersIsAnsweredThoughNoneOfThemSaysMore) {
  const Ref ref = ref_of(1, kLarge);
  add_copy(ref, true);
  for (int number = 2; number < 1002; ++number) {
    hear(number, encoded(subscription_to(ref)));
    ASSERT_THAT(take<wire::Availability>(sent_to(number)), testing::Not(IsEmpty()));
  }
}

TEST_F(Rush, PassesAReaderThatFrozeWithManySubscriptions) {
  for (std::uint64_t number = 1; number <= 1000; ++number) {
    hear(1, encoded(subscription_to(ref_of(number, kLarge))));
  }
  hear(2, encoded(subscription_to(ref_of(1, kLarge))));
  EXPECT_THAT(take<wire::Availability>(sent_to(2)), SizeIs(1));
}

// Blocks from 16 holders are on their way, and fill the budget.
class FullBudget : public CoreFixture {
 protected:
  static constexpr int kHolders = 16;

  FullBudget() {
    Items<wire::Get> refs;
    for (int number = 2; number < 2 + kHolders; ++number) {
      refs.emplace_back(ref_of(number, 256 * kKiB)).home = node(number);
    }
    hear_worker(encoded(wire::Get{1}, refs));
  }

  // No block arrives. Gives the number of ticks until one is given up.
  Ticks wait_for_blocks(Ticks most, Ticks round_trip) {
    for (Ticks tick = 0; tick < most; ++tick) {
      const std::uint64_t in_flight = transfer_.counts().inflight_bytes;
      send_pongs(round_trip);
      pass(1);
      if (transfer_.counts().inflight_bytes < in_flight) return tick;
    }
    return most;
  }

 private:
  void send_pongs(Ticks round_trip) {
    answer_as_owner({});
    const Time due = now_ + ticks_length(kTimeout, round_trip);
    for (int number = 2; number < 2 + kHolders; ++number) {
      for (const PeerId link : {peer(number), probe_link_to(peer(number))}) {
        for (const wire::NodePing& ping : take<wire::NodePing>(to_peers_[link])) {
          pongs_.emplace(due, std::pair(link, wire::NodePong{ping.sent, 1}));
        }
      }
    }
    for (; !pongs_.empty() && pongs_.begin()->first <= now_; pongs_.erase(pongs_.begin())) {
      const auto& [link, pong] = pongs_.begin()->second;
      transfer_.detector().on_read(peer_at(link), 1);  // The block trickles in.
      hear_on(link, encoded(pong));
    }
  }

  std::multimap<Time, std::pair<PeerId, wire::NodePong>> pongs_;
};

TEST_F(FullBudget, IsNotTakenBackFromPeersWhosePongsAreSlow) {
  for (Ticks round_trip = 1; round_trip <= 6; ++round_trip) {
    ASSERT_EQ(wait_for_blocks(kTicksPerTimeout, round_trip), kTicksPerTimeout) << round_trip;
  }
}

TEST_F(FullBudget, IsSoonTakenBackFromQuickPeersThatFallSilent) {
  ASSERT_EQ(wait_for_blocks(kTicksPerTimeout, 0), kTicksPerTimeout);
  EXPECT_LE(wait_for_blocks(kTicksPerTimeout, kTicksPerTimeout), 7);
}

// Node 0 is one of a crowd that reads from node 1, whose answers are slow.
class InACrowd : public CoreFixture {
 protected:
  // The owner answers the open lookup. Gives the number of holders that it was asked for.
  std::uint64_t name_holders(int count, bool is_complete) {
    const auto lookup = take<wire::Lookup>(sent_to(1)).at(0);
    for (int number = 2; number < 2 + count; ++number) {
      hear(1, encoded(wire::Found{{kOwner}, node(number)}, {1}));
    }
    const wire::Listing listing{wire::Fate::kLive, static_cast<std::uint8_t>(is_complete)};
    hear(1, encoded(wire::Listed{{kOwner}, lookup.tag}, {listing}));
    return lookup.items.at(0).most_holders;
  }

  void search() {
    Ref ref = ref_of(1, 1);
    ref.home = node(2);
    hear_worker(encoded(wire::Get{1}, {ref}));
    reset(2);
  }
};

TEST_F(InACrowd, AReaderDoesNotProbeANodeBesideItsOwner) {
  const Ref ref = ref_of(1, kLarge);
  hear_worker(encoded(wire::Verify{1}, {ref}));
  hear_worker(encoded(wire::Get{2}, {ref}));
  pass(kAWhile);
  EXPECT_THAT(take<wire::OwnerPing>(sent_to(1)), testing::Not(IsEmpty()));
  EXPECT_THAT(take<wire::NodePing>(sent_to(1)), IsEmpty());
}

TEST_F(InACrowd, AReaderRepeatsItsPingOnlyOnceWhileAPauseMayLast) {
  hear_worker(encoded(wire::Get{1}, {ref_of(1, kLarge)}));
  pass((kTicksPerTimeout / 2) + 1);
  EXPECT_THAT(take<wire::OwnerPing>(sent_to(1)), SizeIs(2));
  pass(1);
  EXPECT_THAT(take<wire::OwnerPing>(sent_to(1)), SizeIs(1));
}

TEST_F(InACrowd, AReaderAsksForNoMoreNeighboursWhileItsPingIsOverdue) {
  hear_worker(encoded(wire::Get{1}, {ref_of(1, kLarge)}));
  const wire::SwarmKey swarm = take<wire::Subscribe>(sent_to(1)).at(0).swarm;
  pass(Detector::kProbeAfter + 1);
  hear(1, encoded(wire::Availability{swarm, wire::Holds::kWhole, 0}, {}));
  pass(kAWhile);
  EXPECT_THAT(take<wire::Subscribe>(sent_to(1)), IsEmpty());
}

TEST_F(InACrowd, AReaderAsksForASlotAgainThoughAnotherOwnerThereIsSilent) {
  const Detector::Watch bystander(transfer_.detector(), {peer(1), OwnerId{99}});
  pass(kAWhile);
  sent_to(1).clear();
  hear_worker(encoded(wire::Get{1}, {ref_of(1, kLarge)}));
  const wire::SwarmKey swarm = take<wire::Subscribe>(sent_to(1)).at(0).swarm;
  hear(1, encoded(wire::Availability{swarm, wire::Holds::kWhole, 0}, {}));
  for (Ticks tick = 0; tick < kAskAfter; ++tick) {
    pass(1);
    for (const wire::OwnerPing& ping : take<wire::OwnerPing>(sent_to(1))) {
      if (ping.owner == kOwner) hear(1, encoded(wire::OwnerPong{ping.sent, kOwner}));
    }
  }
  EXPECT_THAT(take<wire::Subscribe>(sent_to(1)), SizeIs(1));
}

TEST_F(InACrowd, ASearchTriesTheHoldersOfALateListBeforeItAsksForAll) {
  search();
  pass(kAWhile);
  name_holders(8, false);
  EXPECT_THAT(take<wire::Lookup>(sent_to(1)), IsEmpty());
  pass(1);
  EXPECT_EQ(name_holders(100, true), wire::kMostItems);
}

TEST_F(InACrowd, ASearchAsksForAllHoldersOnlyOnceItHasHeardThatThereAreMany) {
  search();
  const std::uint64_t few = name_holders(1, true);
  pass(kAskAfter);
  EXPECT_EQ(name_holders(8, false), few);
  pass(1);
  EXPECT_EQ(name_holders(100, true), wire::kMostItems);
}

}  // namespace
}  // namespace plasmid
