// A cached copy of a put becomes a primary soon after it has become the last copy.
#include "unit/datasets/cluster.h"

namespace plasmid::datasets {
namespace {

// The key decides who the keeper is, and the delay falls anywhere between two reports.
void expect_promotion_within(Duration limit, const std::function<void(Cluster&)>& lose_primary) {
  for (std::uint32_t number = 0; number < 40; ++number) {
    Cluster cluster(3);
    const Key key = key_of(1, number);
    ASSERT_EQ(cluster.put(0, key), kSuccess);
    ASSERT_EQ(cluster.read(1, key), kSuccess);
    cluster.pass(Cluster::kBeat * number);
    lose_primary(cluster);
    EXPECT_TRUE(cluster.pass_until(limit, [&] { return cluster[1].usage().primaries == 1; }))
        << "key " << number;
  }
}

TEST(LastCachedCopies, ArePromotedWithinATimeoutOfACrash) {
  expect_promotion_within(kTimeout, [](Cluster& cluster) { cluster.kill(0); });
}

TEST(LastCachedCopies, ArePromotedWithinOneAndAHalfTimeoutsOfASilence) {
  expect_promotion_within(kTimeout * 3 / 2, [](Cluster& cluster) { cluster[0].is_paused = true; });
}

}  // namespace
}  // namespace plasmid::datasets
