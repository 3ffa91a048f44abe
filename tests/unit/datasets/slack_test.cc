// A verdict leaves a tenth of the timeout for the error to reach its caller on a busy machine.
#include "unit/datasets/cluster.h"

namespace plasmid::datasets {
namespace {

TEST(Slack, AReaderThatCannotReachTheOnlyHolderHearsSoWithATenthOfTheTimeoutLeft) {
  constexpr std::uint32_t kDatasets = 16;
  for (const bool is_bystander_frozen : {false, true}) {
    for (int phase = 0; phase < 4 * static_cast<int>(kTicksPerTimeout); phase += 3) {
      Cluster cluster(4);
      for (std::uint32_t i = 0; i < kDatasets; ++i)
        ASSERT_EQ(cluster.put(0, key_of(1, i)), kSuccess);
      cluster.is_stalled = [](int from, int to) { return from + to == 1; };
      cluster[3].is_paused = is_bystander_frozen;
      cluster.pass(phase * Cluster::kBeat / 4);
      std::vector<wire::Tag> opens;
      for (std::uint32_t i = 0; i < kDatasets; ++i) opens.push_back(cluster[1].open(key_of(1, i)));
      cluster.pass(kTimeout * 9 / 10);
      for (const wire::Tag open : opens) {
        ASSERT_EQ(cluster[1].outcome(open), ErrorCode::kObjectLost)
            << "phase " << phase << ", frozen " << is_bystander_frozen;
      }
    }
  }
}

}  // namespace
}  // namespace plasmid::datasets
