// Nodes that want a dataset at the same moment share one load and one swarm.
#include "unit/datasets/cluster.h"

namespace plasmid::datasets {
namespace {

TEST(DatasetBroadcasts, ReadersThatStartTogetherServeEachOther) {
  constexpr std::uint64_t kSize = 3 * kMiB;
  constexpr int kNodes = 12;
  for (std::uint32_t number = 0; number < 5; ++number) {
    Cluster cluster(kNodes, {.store_bytes = 4 * kMiB});
    std::vector<wire::Tag> opens;
    opens.reserve(kNodes);
    for (int at = 0; at < kNodes; ++at) opens.push_back(cluster[at].load(key_of(0, number), kSize));
    for (int at = 0; at < kNodes; ++at) ASSERT_EQ(cluster.finish(at, opens[at]), kSuccess);
    std::uint64_t all = 0;
    for (int at = 0; at < kNodes; ++at) {
      const std::uint64_t sent = cluster[at].core().transfer().counts().sent_bytes;
      EXPECT_LT(sent, 5 * kSize) << "node " << at;
      all += sent;
    }
    EXPECT_GE(all, (kNodes - 1) * kSize);
  }
}

}  // namespace
}  // namespace plasmid::datasets
