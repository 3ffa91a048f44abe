// A primary is given up, and a drain succeeds, only on fresh word from other sound primaries.
#include "base/random.h"
#include "unit/datasets/cluster.h"

namespace plasmid::datasets {
namespace {

const Key kKey = key_of(1);

// As a steward would that is out of date.
void hint(Cluster& cluster, const Key& key, int from, int to, const Items<wire::Witnesses>& nodes) {
  const auto [share, number] = wire::named_by(cluster.name_for(key));
  cluster.deliver({from, to, encoded(wire::Witnesses{share}, nodes)});
  cluster.deliver({from, to, encoded(wire::Demote{share, 1}, {number})});
}

// A primary is retained from the hint until its handover has succeeded.
int count_kept(Cluster& cluster, const Key& key) {
  return static_cast<int>(std::ranges::count_if(std::views::iota(0, cluster.size()), [&](int at) {
    return cluster[at].has_copy(key) && cluster[at].usage().evictable_bytes == 0;
  }));
}

// Node 0 has the only primary, and node 1 a cached copy.
class DatasetHandovers : public testing::Test {
 protected:
  DatasetHandovers() {
    EXPECT_EQ(cluster_.put(0, kKey), kSuccess);
    EXPECT_EQ(cluster_.read(1, kKey), kSuccess);
  }

  int new_holder() {
    EXPECT_EQ(cluster_.primaries(kKey), 1);
    return *std::ranges::find_if(std::views::iota(1, 4),
                                 [&](int at) { return cluster_[at].has_primary(kKey); });
  }

  Cluster cluster_{4};
};

TEST_F(DatasetHandovers, AStewardsWordAloneMakesNoPrimaryEvictable) {
  cluster_.kill(3);
  for (const int witness : {0, 2, 3}) {
    cluster_[1].is_paused = cluster_[2].is_paused = true;
    hint(cluster_, kKey, 2, 0, {node(witness)});
    EXPECT_FALSE(
        cluster_.pass_until(kTimeout, [&] { return cluster_[0].usage().evictable_bytes > 0; }));
  }
}

TEST_F(DatasetHandovers, ADrainDoesNotCountOnANodeThatBeganToDrainBeforeItsOrderCame) {
  cluster_.is_stalled = [](int from, int /*to*/) { return from == 0; };
  ASSERT_FALSE(cluster_.drain(0, Duration()));
  cluster_[1].set_draining(true);
  cluster_.is_stalled = nullptr;
  ASSERT_TRUE(cluster_.drain(0));
  cluster_.kill(0);
  ASSERT_TRUE(cluster_.drain(1));
  cluster_.kill(1);
  EXPECT_GE(cluster_.primaries(kKey), 1);
}

TEST_F(DatasetHandovers, ADamagedCachedCopyDoesNotTakeThePlaceOfTheSoundOne) {
  cluster_[1].files().damage();
  ASSERT_TRUE(cluster_.drain(0));
  cluster_.kill(0);
  EXPECT_EQ(cluster_.read(2, kKey), kSuccess);
  EXPECT_EQ(cluster_.read(3, kKey), kSuccess);
}

TEST_F(DatasetHandovers, AWitnessHashesItsCopyAgainForEachHandover) {
  ASSERT_TRUE(cluster_.drain(0));
  cluster_[new_holder()].files().damage();
  ASSERT_TRUE(cluster_.drain(0));
  cluster_.kill(0);
  EXPECT_EQ(cluster_.read(2, kKey), kSuccess);
  EXPECT_EQ(cluster_.read(3, kKey), kSuccess);
}

TEST_F(DatasetHandovers, ADrainSavesTheLastCopyThoughItIsOnlyCache) {
  cluster_[0].is_paused = true;
  ASSERT_TRUE(cluster_.drain(1));
  cluster_.kill(0);
  cluster_.kill(1);
  EXPECT_EQ(cluster_.primaries(kKey), 1);
}

TEST_F(DatasetHandovers, ADrainHandsACopyOverAgainIfItsDestinationDiesBeforeTheEnd) {
  cluster_[0].set_draining(true);
  cluster_.pass_until(Cluster::kBeat, [&] { return cluster_[0].poll_drain(false); });
  ASSERT_FALSE(cluster_[0].has_primary(kKey));
  const int first = new_holder();
  cluster_[first].is_paused = true;
  ASSERT_TRUE(cluster_.drain(0));
  cluster_.kill(0);
  cluster_.kill(first);
  EXPECT_TRUE(cluster_.pass_until(kTimeout, [&] { return cluster_.primaries(kKey) == 1; }));
}

TEST_F(DatasetHandovers, ADrainWhoseCallerWasPausedAsksAgain) {
  ASSERT_TRUE(cluster_.drain(0));
  cluster_.pass_until(Cluster::kBeat, [&] { return cluster_[0].poll_drain(false); });
  cluster_.is_stalled = [](int, int) { return true; };
  cluster_.kill(new_holder());
  cluster_.pass(kTimeout);
  EXPECT_FALSE(cluster_[0].poll_drain());
}

TEST_F(DatasetHandovers, ADrainDoesNotLeaveADatasetToANodeOutsideItsPeers) {
  cluster_[0].core().set_roster({node(0), node(2), node(3)});
  ASSERT_TRUE(cluster_.drain(0));
  EXPECT_TRUE(cluster_[2].has_primary(kKey) || cluster_[3].has_primary(kKey));
}

TEST(DatasetWitnesses, OneThatDiesWhileAnotherIsFetchingDoesNotCount) {
  const Key key = key_of(2);
  Cluster cluster(3);
  cluster[0].core().set_roster({node(0), node(1)});
  ASSERT_EQ(cluster.put(0, key), kSuccess);
  cluster[0].core().set_roster({node(0), node(1), node(2)});
  cluster[2].files().is_stalled = true;
  ASSERT_FALSE(cluster.drain(0, Cluster::kBeat));
  cluster[1].is_paused = true;
  cluster.pass(3 * Cluster::kBeat);
  cluster[2].files().is_stalled = false;
  EXPECT_FALSE(cluster.pass_until(3 * kTimeout, [&] { return cluster[0].poll_drain(); }));
  EXPECT_TRUE(cluster[0].has_copy(key));
  EXPECT_EQ(cluster[0].usage().evictable_bytes, 0);
}

// Nodes drain, resume and pause at random. Links stall and break, and stewards that do not exist
// give orders and hints of their own.
class Disorder {
 public:
  explicit Disorder(std::uint32_t seed) : random_(seed), key_(key_of(1 + (seed % 2), seed)) {}

  void run() {
    ASSERT_EQ(cluster_.put(0, key_), kSuccess);
    cluster_.is_stalled = [this](int from, int to) { return stalled_.contains({from, to}); };
    for (int step = 0; step < kSteps; ++step) {
      take_step(any_node());
      cluster_.settle();
      ASSERT_GE(count_kept(cluster_, key_), key_.copies) << "at step " << step;
    }
    for (int number = 0; number < kNodes; ++number) {
      cluster_[number].is_paused = false;
      cluster_[number].set_draining(false);
    }
    stalled_.clear();
    cluster_.pass(3 * kTimeout);
    EXPECT_EQ(cluster_.primaries(key_), key_.copies);
  }

 private:
  static constexpr int kNodes = 4;
  static constexpr int kSteps = 300;

  int any_node() { return static_cast<int>(random_.below(kNodes)); }

  void take_step(int number) {
    TestNode& chosen = cluster_[number];
    const std::uint64_t choice = random_.below(32);
    if (choice < 3) chosen.is_paused = choice == 0;
    if (chosen.is_paused || choice < 3) return;
    if (choice < 6) return chosen.set_draining(choice == 3);
    if (choice < 8) return forge_order(number);
    if (choice < 13)
      return hint(cluster_, key_, any_node(), number, {node(any_node()), node(any_node())});
    if (choice < 16) return cluster_.pass(Cluster::kBeat * static_cast<int>(random_.below(4)));
    if (choice < 20) return stop_if_drained(number);
    const int other = any_node();
    if (choice < 21 && other != number) return cluster_.reset_link(number, other);
    choice < 25 ? void(stalled_.insert({number, other})) : void(stalled_.erase({number, other}));
  }

  void forge_order(int number) {
    TestNode& holder = cluster_[number];
    if (!holder.has_copy(key_)) return;
    const Ref ref = holder.core().transfer().roster().shares().ref_of(*holder.copy_of(key_));
    holder.say(wire::Place{next_tag_++, wire::Keep::kReplica, node(any_node())},
               Items<wire::Place>{ref});
  }

  void stop_if_drained(int number) {
    if (cluster_[number].poll_drain()) cluster_.restart(number);
  }

  Random random_;
  Key key_;
  std::set<std::pair<int, int>> stalled_;
  wire::Tag next_tag_ = 100'000;
  Cluster cluster_{kNodes, {.store_bytes = 128 * kKiB}};
};

TEST(DatasetDisorder, NoOrderOfMessagesLeavesFewerPrimariesThanCopies) {
  for (std::uint32_t seed = 0; seed < 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Disorder(seed).run();
  }
}

}  // namespace
}  // namespace plasmid::datasets
