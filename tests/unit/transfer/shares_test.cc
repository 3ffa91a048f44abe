// The shares of a sender's link that its destinations get, when the network serves them unequally.
#include "unit/core_fixture.h"

namespace plasmid {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

// Node 0 pushes without end to nodes 1 and 2, over a link that carries a piece in each step.
class Shares : public CoreFixture {
 protected:
  static constexpr std::uint64_t kPiece = 30'000;
  static constexpr microseconds kStep{2400};  // 100 Mbit/s.

  Shares() {
    for (const int to : {1, 2}) {
      hear_worker(encoded(wire::Push{static_cast<wire::Tag>(to), node(to)}, {ref_}));
    }
  }

  void grant(int to, int count) {
    for (; count > 0; --count) hear(to, encoded(wire::Grant{ref_.id, 0, kPiece}));
  }
  bool is_owed(int to) { return pieces_[peer(to)].size() > delivered_[to]; }

  // `choose(step)` names the destination whose piece arrives, if any. Gives what each has gained.
  template <class Choose>
  std::array<std::size_t, 3> carry(int steps, Choose choose) {
    std::array<std::size_t, 3> gains{};
    for (int step = 0; step < steps; ++step) {
      pass_time(step_);
      for (const int to : {1, 2}) answer_pings(to);
      const int to = choose(step);
      if (!is_owed(to)) continue;
      ++delivered_[to];
      ++gains[to];
      hear(to, encoded(wire::Ack{1}));
      if (to != grants_no_more_) grant(to, 1);
    }
    return gains;
  }

  Duration step_ = kStep;
  int grants_no_more_ = 0;
  const Ref ref_ = ref_of(1, kPiece);
  const Pin copy_ = add_copy(ref_, true);
  std::array<std::size_t, 3> delivered_{};
};

TEST_F(Shares, AConnectionThatTcpFavoursDoesNotGetAhead) {
  grant(1, 32);
  grant(2, 32);
  const auto favour_1 = [&](int step) { return is_owed(1) && step % 60 != 0 ? 1 : 2; };
  carry(400, favour_1);
  const auto gains = carry(2000, favour_1);
  EXPECT_NEAR(static_cast<double>(gains[1]), 1000, 50);
  EXPECT_NEAR(static_cast<double>(gains[2]), 1000, 50);
}

// A lead that is paid back later makes the shares of both stretches unequal.
TEST_F(Shares, WhatIsOnItsWayToALeaderCountsTowardItsLead) {
  grant(1, 32);
  grant(2, 2);  // So nearly all of the window is on its way to node 1.
  carry(400, [](int step) { return 1 + (step % 2); });
  std::uint64_t lead = 0;
  for (; is_owed(1) && lead < kLarge; lead += kPiece) carry(1, [](int /*step*/) { return 1; });
  EXPECT_LT(lead, 512 * kKiB);
}

TEST_F(Shares, AConnectionThatHasStalledForAMomentSoonHasItsShareAgain) {
  grant(1, 32);
  grant(2, 32);
  carry(150, [](int /*step*/) { return 1; });
  const auto favour_1 = [&](int step) { return is_owed(1) && step % 20 != 0 ? 1 : 2; };
  const auto gains = carry(1000, favour_1);
  EXPECT_GT(gains[2], gains[1] * 3 / 4);
}

// A receiver holds back its grants while those that it has sent are overdue.
TEST_F(Shares, AnExcuseEndsThoughItsDestinationSendsNoFurtherGrant) {
  grant(1, 32);
  grant(2, 600);
  grants_no_more_ = 2;
  carry(150, [](int /*step*/) { return 1; });
  const auto favour_1 = [&](int step) { return is_owed(1) && step % 20 != 0 ? 1 : 2; };
  const auto gains = carry(1000, favour_1);
  EXPECT_GT(gains[2], gains[1] * 3 / 4);
}

// Node 2 has been slow for long enough to be excused for 64 windows, but is slow no longer.
class SharesAfterTrouble : public Shares {
 protected:
  SharesAfterTrouble() {
    grant(1, 32);
    grant(2, 32);
    carry(800, [](int step) { return step % 20 != 0 ? 1 : 2; });
  }

  void expect_equal_shares_though_tcp_favours_1() {
    const auto gains = carry(600, [&](int step) { return is_owed(1) && step % 20 != 0 ? 1 : 2; });
    EXPECT_GT(gains[2], gains[1] * 3 / 4);
  }
};

TEST_F(SharesAfterTrouble, ANewConnectionHasItsShareAtOnce) {
  reset(2);
  delivered_[2] = pieces_[peer(2)].size();
  grant(2, 32);
  expect_equal_shares_though_tcp_favours_1();
}

TEST_F(SharesAfterTrouble, ANewBacklogHasItsShareAtOnce) {
  for (int left = 32; left > 0; --left, ++delivered_[2]) {
    while (!is_owed(2)) carry(1, [](int /*step*/) { return 1; });
    ASSERT_TRUE(hear(2, encoded(wire::Ack{1})));
  }
  grant(2, 32);
  expect_equal_shares_though_tcp_favours_1();
}

TEST_F(Shares, BriefStallsThatAreFarApartDoNotAddUpToALongExcuse) {
  grant(1, 32);
  grant(2, 32);
  const auto favour_1 = [&](int step) { return is_owed(1) && step % 20 != 0 ? 1 : 2; };
  for (int stall = 0; stall < 4; ++stall) {
    carry(150, [](int /*step*/) { return 1; });
    const auto gains = carry(1000, favour_1);
    EXPECT_GT(gains[2], gains[1] * 3 / 4) << stall;
  }
}

TEST_F(Shares, AcknowledgementsThatComeInBurstsGetNobodyExcused) {
  grant(1, 32);
  grant(2, 32);
  std::array<std::size_t, 3> gains{};
  int step = 0;
  // A run of slow steps and a run of quick ones take turns.
  for (int run = 0; run < 200; ++run) {
    step_ = run % 2 == 0 ? kStep * 34 / 10 : kStep * 6 / 10;
    const auto more = carry(18, [&](int) { return is_owed(1) && ++step % 20 != 0 ? 1 : 2; });
    for (const int to : {1, 2}) gains[to] += more[to];
  }
  EXPECT_GT(gains[2], gains[1] * 9 / 10);
}

TEST_F(Shares, ADestinationThatIsSlowItselfLeavesTheRestOfTheLinkToAnother) {
  grant(1, 32);
  grant(2, 32);
  const auto gains = carry(4000, [](int step) { return step % 20 != 0 ? 1 : 2; });
  EXPECT_GT(gains[1], 3800 * 95 / 100);
}

// Node 2 takes so many steps for a piece, and has no backlog between two.
class OnePushAtATime : public Shares, public testing::WithParamInterface<int> {};

TEST_P(OnePushAtATime, ToASlowDestinationLeavesTheRestOfTheLinkToAnother) {
  grant(1, 32);
  grant(2, 1);
  const auto gains = carry(4000, [](int step) { return step % GetParam() != 0 ? 1 : 2; });
  EXPECT_GT(gains[1] + gains[2], 4000 * 9 / 10);
}

INSTANTIATE_TEST_SUITE_P(Shares, OnePushAtATime, testing::Values(40, 60, 100, 200));

TEST_F(Shares, ADestinationThatHasStalledHoldsAnotherBackOnlyBriefly) {
  grant(1, 32);
  grant(2, 32);
  pass(2);  // The link's rate will seem low.
  const std::size_t idle_steps = 300 - carry(300, [](int /*step*/) { return 1; })[1];
  EXPECT_LT(kStep * idle_steps, tick_length(kTimeout));
}

TEST_F(Shares, PeersThatStallOneAfterAnotherLeaveSomeOfTheBudget) {
  // Node 1 shows that the link is fast, so that only the budget holds anything back.
  for (int round = 0; round < 12; ++round) {
    grant(1, 64);
    for (; is_owed(1); ++delivered_[1]) hear(1, encoded(wire::Ack{1}));
  }
  for (int to = 3; to < 12; ++to) {
    grant(to, 1);
    hear(to, encoded(wire::Ack{1}));
    grant(to, 64);
    for (int other = 3; other <= to; ++other) answer_pings(other);
    pass(2);
  }
  grant(1, 1);
  EXPECT_TRUE(is_owed(1));
}

// One block fills the sender's window.
class SmallestBudget : public CoreFixture {
 protected:
  SmallestBudget() : CoreFixture(kLarge, Budget::kSmallest) {}
};

TEST_F(SmallestBudget, AFirstBlockThatStallsHoldsAnotherOnlyUntilItIsOverdue) {
  constexpr std::uint32_t kPiece = 250'000;
  const Pin copy = add_copy(ref_of(1, kPiece), true);
  for (const int to : {1, 2}) hear(to, encoded(wire::Grant{copy->id, 0, kPiece}));
  ASSERT_THAT(pieces_[peer(2)], IsEmpty());
  for (int step = 0; step < 110; ++step, answer_pings(2)) pass_time(milliseconds(1));
  EXPECT_THAT(pieces_[peer(2)], SizeIs(1));
}

}  // namespace
}  // namespace plasmid
