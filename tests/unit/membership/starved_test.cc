// A node that keeps waiting for a core is slow to take others' slowness for death.
#include "cluster/membership/membership.h"
#include "unit/support.h"

namespace plasmid {
namespace {

using membership::Membership;

class Starving : public testing::Test, private membership::ViewLinks {
 protected:
  explicit Starving(int members = Membership::kLargeCluster) {
    for (int number = 0; number < members; ++number)
      membership_.learn({.incarnation = 1U + number, .term = 1U + number, .address = node(number)});
    membership_.note_joined(false);
    membership_.flush();
  }

  // Each tick comes that many ticks after the last.
  int discounted_of(int ticks, Ticks apart) {
    int discounted = 0;
    for (; ticks > 0; --ticks) {
      now_ += ticks_length(kTimeout, apart);
      membership_.flush();
      if (membership_.discounts_tick()) ++discounted;
    }
    return discounted;
  }
  void lose(Duration time) { now_ += time; }

  bool says_it_is_slow() const { return membership_.says_it_is_slow(node(0)); }

 private:
  Buffer& outbox(const membership::ViewLink& /*link*/) override { return sent_; }
  void close(const membership::ViewLink& /*link*/) override {}

  Buffer sent_;
  Time now_{std::chrono::hours(1)};
  Membership membership_{{.self = node(0), .incarnation = 1, .timeout = kTimeout}, now_, *this};
};

TEST_F(Starving, OnePauseDiscountsNothing) {
  EXPECT_EQ(discounted_of(1, 9), 0);
  EXPECT_EQ(discounted_of(20, 1), 0);
}

TEST_F(Starving, TwoSlightlyLateTicksDiscountNoMoreThanTwo) {
  const Duration slightly = tick_length(kTimeout) * 6 / 10;
  lose(slightly);
  const int while_late = discounted_of(2, 1);
  lose(-slightly);
  EXPECT_LE(while_late + discounted_of(20, 1), 2);
}

TEST_F(Starving, EveryFourthTickCountsWhileTheyKeepComingLateAndAllSoonAfter) {
  discounted_of(1, 2);
  EXPECT_EQ(discounted_of(40, 2), 30);
  discounted_of(8, 1);
  EXPECT_EQ(discounted_of(20, 1), 0);
}

class StarvingFew : public Starving {
 protected:
  StarvingFew() : Starving(Membership::kLargeCluster - 1) {}
};

TEST_F(StarvingFew, EveryTickCounts) { EXPECT_EQ(discounted_of(40, 2), 0); }

TEST_F(StarvingFew, ANodeWhoseTicksAreOnTimeAgainAsksForNoMorePatience) {
  discounted_of(8, 2);
  ASSERT_TRUE(says_it_is_slow());
  discounted_of(kAskAfter + 1, 1);
  EXPECT_FALSE(says_it_is_slow());
}

}  // namespace
}  // namespace plasmid
