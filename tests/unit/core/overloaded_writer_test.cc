// Which nodes a call passes over, above all when its own node is short of CPU and presumes all
// alive.
#include "unit/datasets/cluster.h"
#include "wire/job_records.h"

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

  bool asks_the_second_holder() {
    constexpr int kSecond = 2;
    Ref ref{{wire::share_of(1, 2), 1}, kKiB, 0, node(kSecond + 1), node(kHome), RefKind::kOfJob};
    ref.set_second(node(kSecond));
    const OwnerId worker = cluster_[0].add_scripted_worker();
    const Buffer get = encoded(wire::Get{1}, Items<wire::Get>{ref});
    EXPECT_TRUE(cluster_[0].core().on_worker_message(worker, first_in(get)));
    cluster_.sent.clear();
    for (int step = 0; step < 6; ++step) cluster_.pass(tick_length(kLongTimeout) / 10);
    EXPECT_TRUE(transfer_.roster().membership().is_overloaded());
    return cluster_.sent[wire::Query::kKind] > 0;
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

TEST_F(OverloadedWriter, PassesOverAMemberThatIsDownThoughItHadSaidThatItIsSlow) {
  for (int dials = 0; dials < 64; ++dials)
    cluster_[kHome].core().membership().note_slow_connection();
  cluster_.pass(kLongTimeout / 4);
  cluster_[kHome].is_paused = cluster_[kHome].has_silent_kernel = true;
  const PeerId home = transfer_.peers().id_of(node(kHome));
  ASSERT_TRUE(
      cluster_.pass_until(2 * kLongTimeout, [&] { return transfer_.detector().is_down(home); }));
  ASSERT_TRUE(transfer_.roster().membership().says_it_is_slow(node(kHome)));
  EXPECT_TRUE(transfer_.lateness().is_late(home));
}

using OverloadedReader = OverloadedWriter;

TEST_F(OverloadedReader, TurnsFromAHomeWhoseKernelIsSilent) {
  cluster_[kHome].is_paused = cluster_[kHome].has_silent_kernel = true;
  EXPECT_TRUE(asks_the_second_holder());
}

TEST_F(OverloadedReader, WaitsForAHomeThatMayOnlyLackACore) {
  cluster_[kHome].is_paused = true;
  EXPECT_FALSE(asks_the_second_holder());
}

TEST_F(OverloadedWriter, ExcusesASuspectOnlyWhileItIsOverloaded) {
  const Roster& roster = transfer_.roster();
  cluster_[kHome].is_paused = true;
  while (!roster.view().find(node(kHome))->lingers) {
    for (const bool is_paused : {true, false}) {
      cluster_[0].is_paused = is_paused;
      cluster_.pass(tick_length(kLongTimeout) * (is_paused ? 2 : 1) / 5);
    }
  }
  ASSERT_EQ(roster.ring().find(node(kHome))->health, wire::Health::kSuspect);
  cluster_.pass_until(kLongTimeout, [&] { return !roster.membership().is_overloaded(); });
  EXPECT_EQ(roster.ring().find(node(kHome))->health, wire::Health::kSilent);
}

TEST(SilentRack, IsNotExcusedByANodeThatIsCongested) {
  Cluster cluster(20, {.racks = 4});
  cluster.pass(kTimeout);
  Roster& roster = cluster[0].core().transfer().roster();
  for (int dials = 0; dials < 64; ++dials) roster.membership().note_slow_connection();
  for (const int number : {1, 2, 5, 9, 13, 17}) cluster[number].is_paused = true;
  cluster.pass(kTimeout / 2);
  EXPECT_EQ(roster.ring().find(node(1))->health, wire::Health::kSilent);
  EXPECT_EQ(roster.ring().find(node(2))->health, wire::Health::kSuspect);
}

TEST(SilentRack, KeepsAWriterWaitingOnlyOnce) {
  constexpr int kRacks = 4;
  Cluster cluster(20, {.racks = kRacks, .timeout = std::chrono::seconds(60)});
  cluster.pass(std::chrono::seconds(10));
  Transfer& transfer = cluster[0].core().transfer();
  Lateness& lateness = transfer.lateness();
  const auto peer = [&](int number) { return transfer.peers().id_of(node(number)); };
  for (const int number : {1, 5, 9, 13})
    cluster[number].is_paused = cluster[number].has_silent_kernel = true;
  const Lateness::Watch one(lateness, peer(1));
  const Lateness::Watch other(lateness, peer(5));
  const Duration step = lateness.patience() / 8;
  for (int steps = 0; steps < 10; ++steps) cluster.pass(step);
  EXPECT_TRUE(lateness.is_late(peer(9)));
  EXPECT_TRUE(lateness.is_late(peer(13)));
  EXPECT_FALSE(lateness.is_late(peer(17)));
}

}  // namespace
}  // namespace plasmid::datasets
