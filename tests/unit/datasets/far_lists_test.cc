// Lists whose stewards are far away, or cut off from others. A dataset stands for any object.
#include "unit/datasets/cluster.h"

namespace plasmid::datasets {
namespace {

TEST(FarLists, EndThoughTheRoundTripsToAllWritersExceedTheTimeout) {
  constexpr int kWriters = 50;
  Cluster cluster(kWriters + 1, {.store_bytes = 2 * kMiB});
  cluster.pass(kTimeout);
  for (int writer = 1; writer <= kWriters; ++writer)
    ASSERT_EQ(cluster.put(writer, key_of(2, writer), kKiB), kSuccess);
  ASSERT_EQ(cluster.finish(0, cluster[0].list(), kTimeout), kSuccess);
  // The writers reach the lister only between two of its sends, once in each beat.
  std::int64_t open_in = 0;
  bool is_open = false;
  cluster.is_stalled = [&](int from, int to) {
    const std::int64_t beat = cluster.now().time_since_epoch() / Cluster::kBeat;
    is_open = from != 0 && (is_open || std::exchange(open_in, beat) != beat);
    return to == 0 && !is_open;
  };
  const Time began = cluster.now();
  EXPECT_EQ(cluster.finish(0, cluster[0].list(), 5 * kTimeout), kSuccess);
  EXPECT_EQ(cluster[0].listed.size(), kWriters);
  EXPECT_GT(cluster.now() - began, kTimeout);
}

TEST(FarLists, ThatHaveMetALossGiveASilentCatalogNoNewTimeout) {
  Cluster cluster(5, {.store_bytes = 2 * kMiB});
  cluster.pass(kTimeout);
  ASSERT_EQ(cluster.put(1, key_of(1, 1), kKiB), kSuccess);
  cluster.pass(2 * kTimeout);
  cluster[1].is_paused = true;
  const wire::Tag list = cluster[0].list();
  cluster.pass(kTimeout * 6 / 10);
  cluster.catalog().is_paused = true;
  EXPECT_EQ(cluster.finish(0, list, kTimeout * 4 / 10), ErrorCode::kNodeUnreachable);
  cluster[1].is_paused = cluster.catalog().is_paused = false;
  cluster.pass(2 * kTimeout);
  EXPECT_EQ(cluster.finish(0, cluster[0].list(), kTimeout), kSuccess);
}

}  // namespace
}  // namespace plasmid::datasets
