// Which nodes a write passes over, when its own node is short of CPU and presumes all alive.
#include "unit/datasets/cluster.h"

namespace plasmid::datasets {
namespace {

class OverloadedWriter : public testing::Test {
 protected:
  static constexpr int kNodes = 20;
  static constexpr int kHome = 1;
  static constexpr Duration kLongTimeout = std::chrono::seconds(10);

  OverloadedWriter() {
    cluster_.pass(kLongTimeout);
    for (int number = 1; number < kNodes; ++number)
      watches_.emplace_back(transfer_.detector(), Party{transfer_.peers().id_of(node(number))});
    for (int late_ticks = 0; late_ticks < 2; ++late_ticks) {
      cluster_[0].is_paused = true;
      cluster_.pass(2 * tick_length(kLongTimeout));
      cluster_[0].is_paused = false;
      cluster_.pass(Cluster::kBeat / 4);
    }
  }

  bool passes_over_the_home() {
    const PeerId home = transfer_.peers().id_of(node(kHome));
    const Lateness::Watch watch(transfer_.lateness(), home);
    for (int step = 0; step < 8; ++step) cluster_.pass(transfer_.lateness().patience() / 8);
    EXPECT_TRUE(transfer_.detector().presumes_alive(home));
    return transfer_.lateness().is_late(home);
  }

  Cluster cluster_{kNodes, {.timeout = kLongTimeout}};
  Transfer& transfer_ = cluster_[0].core().transfer();
  std::list<Detector::Watch> watches_;
};

TEST_F(OverloadedWriter, PassesOverAHomeWhoseKernelIsSilent) {
  cluster_[kHome].is_paused = cluster_[kHome].has_silent_kernel = true;
  EXPECT_TRUE(passes_over_the_home());
}

TEST_F(OverloadedWriter, WaitsForAHomeThatMayOnlyLackACore) {
  cluster_[kHome].is_paused = true;
  EXPECT_FALSE(passes_over_the_home());
}

}  // namespace
}  // namespace plasmid::datasets
