// What a node does when everybody is late, and when only one peer is.
#include "unit/datasets/cluster.h"
#include "wire/job_records.h"

namespace plasmid::datasets {
namespace {

using namespace std::chrono_literals;

class StalledLink : public testing::Test {
 protected:
  static constexpr int kNodes = 20;
  static constexpr int kRacks = 4;

  StalledLink() { cluster_.pass(10s); }

  // All that node 0 sends waits, but for what goes to those for which `is_reached` is true.
  void stall(const std::function<bool(int)>& is_reached) {
    cluster_.is_stalled = [=](int from, int to) { return from == 0 && !is_reached(to); };
    cluster_[0].is_cut_from_catalog = true;
  }

  void pass(Duration time) {
    for (Duration passed{}; passed < time; passed += 20ms) cluster_.pass(20ms);
  }

  PeerId peer(int number) { return transfer_.peers().id_of(node(number)); }

  Cluster cluster_{
      kNodes,
      {.store_bytes = 64 * kMiB, .inflight_bytes = 64 * kMiB, .racks = kRacks, .timeout = 10s}};
  Transfer& transfer_ = cluster_[0].core().transfer();
};

TEST_F(StalledLink, APeerIsLateIfOthersAnswer) {
  const Lateness::Watch watch(transfer_.lateness(), peer(1));
  stall([](int to) { return to != 1; });
  pass(1200ms);
  EXPECT_TRUE(transfer_.lateness().is_late(peer(1)));
}

TEST_F(StalledLink, APeerIsLateIfOnlyTheCatalogAnswers) {
  const Lateness::Watch watch(transfer_.lateness(), peer(1));
  stall([](int /*to*/) { return false; });
  cluster_[0].is_cut_from_catalog = false;
  pass(1200ms);
  EXPECT_TRUE(transfer_.lateness().is_late(peer(1)));
}

TEST_F(StalledLink, APeerIsLateIfOnlyMembersAnswerThatAreNotObserved) {
  std::set<int> observed{1};
  cluster_.is_stalled = [&](int from, int to) {
    if (from == 0) observed.insert(to);
    return false;
  };
  pass(1100ms);
  ASSERT_LT(observed.size(), kNodes / 2U + 2);
  const Lateness::Watch watch(transfer_.lateness(), peer(1));
  stall([&](int to) { return !observed.contains(to); });
  EXPECT_TRUE(cluster_.pass_until(8s, [&] { return transfer_.lateness().is_late(peer(1)); }));
}

TEST_F(StalledLink, NoPeerIsLateIfOnlyItsOwnRackAnswers) {
  const Lateness::Watch watch(transfer_.lateness(), peer(1));
  const Lateness::Watch mate(transfer_.lateness(), peer(kRacks));
  stall([](int to) { return to % kRacks == 0; });
  pass(4s);
  EXPECT_FALSE(transfer_.lateness().is_late(peer(1)));
}

TEST(LostRack, IsPassedOverOnceItIsDownThoughOnlyThisRackAnswers) {
  for (const int nodes : {2, 6}) {
    Cluster cluster(nodes, {.racks = 2});
    cluster.pass(kTimeout);
    cluster[0].is_cut_from_catalog = true;
    for (int number = 1; number < nodes; number += 2) cluster[number].is_paused = true;
    Transfer& transfer = cluster[0].core().transfer();
    const PeerId home = transfer.peers().id_of(node(1));
    const Lateness::Watch watch(transfer.lateness(), home);
    EXPECT_TRUE(
        cluster.pass_until(2 * kTimeout, [&] { return transfer.lateness().is_late(home); }));
    EXPECT_TRUE(transfer.lateness().may_pass_over({ErrorCode::kNodeUnreachable, Cause::kSilent}));
  }
}

TEST_F(StalledLink, AfterAStallAPeerHasAsLongAgain) {
  const Lateness::Watch watch(transfer_.lateness(), peer(1));
  stall([](int /*to*/) { return false; });
  pass(2s);
  stall([](int to) { return to != 1; });
  pass(1500ms);
  EXPECT_FALSE(transfer_.lateness().is_late(peer(1)));
  pass(3s);
  EXPECT_TRUE(transfer_.lateness().is_late(peer(1)));
}

TEST_F(StalledLink, AStalledReaderGrantsOnlyASecondWindow) {
  std::vector<Ref> refs;
  for (std::uint64_t number = 1; number < 300; ++number) {
    const int home = 1 + static_cast<int>(number % (kNodes - 1));
    refs.push_back(
        {{wire::share_of(1, 2), number}, 50 * kKiB, 0, node(1), node(home), RefKind::kOfJob});
  }
  stall([](int /*to*/) { return false; });
  const OwnerId worker = cluster_[0].add_scripted_worker();
  const Buffer get = encoded(wire::Get{1}, refs);
  ASSERT_TRUE(cluster_[0].core().on_worker_message(worker, first_in(get)));
  pass(3s);
  EXPECT_TRUE(take<wire::Got>(cluster_[0].mail_of(worker)).empty());
  EXPECT_GT(transfer_.counts().inflight_peak_bytes, 0U);
  EXPECT_LT(transfer_.counts().inflight_peak_bytes, 1500 * kKiB);
}

}  // namespace
}  // namespace plasmid::datasets
