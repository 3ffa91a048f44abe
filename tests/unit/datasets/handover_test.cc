// A primary is given up, and a drain succeeds, only on fresh word from other sound primaries.
#include "base/random.h"
#include "unit/datasets/cluster.h"

namespace plasmid::datasets {
namespace {

const Key kKey = key_of(1);

Letter keep(int from, int to) { return {from, to, encoded(wire::KeepDataset{kKey})}; }

Letter release(int from, int to, int witness) {
  return {from, to, encoded(wire::ReleaseDataset{kKey}, {node(witness)})};
}

// Node 0 has the only primary, and node 1 a cached copy.
class DatasetHandovers : public testing::Test {
 protected:
  DatasetHandovers() {
    EXPECT_EQ(cluster_.put(0, kKey), kSuccess);
    EXPECT_EQ(cluster_.read(1, kKey), kSuccess);
  }

  template <class... Ms>
  void hold() {
    cluster_.should_hold = [](const Letter& letter) { return (letter.is<Ms>() || ...); };
  }

  // Node 0 is told to leave in favour of node 1, whose answer is held.
  void begin_handover() {
    hold<wire::Vouch, wire::ReleaseDataset, Status>();
    cluster_.deliver(keep(2, 1));
    cluster_.deliver(release(2, 0, 1));
    cluster_.settle();
    std::erase_if(cluster_.held, [](const Letter& letter) { return !letter.is<wire::Vouch>(); });
    ASSERT_THAT(cluster_.held, SizeIs(1));
  }

  void deliver_first_held() {
    cluster_.deliver(Letter(cluster_.held.front()));
    cluster_.settle();
  }

  Cluster cluster_{4};
};

TEST_F(DatasetHandovers, AFreshAnswerLetsASurplusPrimaryGo) {
  begin_handover();
  EXPECT_TRUE(cluster_[0].has_primary(kKey));
  deliver_first_held();
  EXPECT_FALSE(cluster_[0].has_primary(kKey));
}

TEST_F(DatasetHandovers, AKeepersWordAloneTakesNoPrimaryAway) {
  cluster_.kill(3);
  for (const int witness : {0, 1, 2, 3}) {
    cluster_.deliver(release(2, 0, witness));
    EXPECT_FALSE(cluster_.pass_until(kTimeout, [&] { return !cluster_[0].has_primary(kKey); }));
  }
}

TEST_F(DatasetHandovers, TwoPrimariesThatAreEachToldToLeaveDoNotBothGo) {
  hold<Status>();
  cluster_.deliver(keep(2, 1));
  cluster_.deliver(release(2, 0, 1));
  cluster_.deliver(release(3, 1, 0));
  cluster_.settle();
  EXPECT_GE(cluster_.primaries(kKey), 1);
  cluster_.release();
  cluster_.pass(2 * kTimeout);
  EXPECT_EQ(cluster_.primaries(kKey), 1);
}

TEST_F(DatasetHandovers, TwoPrimariesWhoseAnswersCrossDoNotBothGo) {
  hold<Status, wire::Vouch>();
  cluster_.deliver(keep(2, 1));
  cluster_.deliver(release(2, 0, 1));
  cluster_.deliver(release(3, 1, 0));
  cluster_.settle();
  for (const Letter& letter : std::exchange(cluster_.held, {})) {
    if (letter.is<wire::Vouch>()) cluster_.deliver(letter);
  }
  EXPECT_GE(cluster_.primaries(kKey), 1);
}

TEST_F(DatasetHandovers, AnAnswerIsVoidOnceItsAskerHasVouchedForTheWitness) {
  begin_handover();
  hold<wire::ReleaseDataset, Status>();
  cluster_.deliver(release(3, 1, 0));
  cluster_.settle();
  ASSERT_FALSE(cluster_[1].has_primary(kKey));
  cluster_.deliver(release(2, 0, 1));
  deliver_first_held();
  EXPECT_TRUE(cluster_[0].has_primary(kKey));
}

TEST_F(DatasetHandovers, AnAnswerThatWaitedThroughAPauseIsNotBelieved) {
  begin_handover();
  cluster_[0].is_paused = true;
  cluster_.kill(1);
  cluster_.pass(kTimeout);
  cluster_[0].is_paused = false;
  deliver_first_held();
  EXPECT_TRUE(cluster_[0].has_primary(kKey));
}

TEST_F(DatasetHandovers, ADrainDoesNotCountOnANodeThatBeganToDrainBeforeItsOrderCame) {
  hold<wire::KeepDataset>();
  ASSERT_FALSE(cluster_.drain(0, Duration()));
  cluster_[1].set_draining(true);
  cluster_.release();
  ASSERT_TRUE(cluster_.drain(0));
  cluster_.kill(0);
  ASSERT_TRUE(cluster_.drain(1));
  cluster_.kill(1);
  EXPECT_EQ(cluster_.primaries(kKey), 1);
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
  ASSERT_TRUE(cluster_[1].has_primary(kKey));
  cluster_[1].files().damage();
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
  cluster_[1].is_paused = true;
  ASSERT_TRUE(cluster_.drain(0));
  cluster_.kill(0);
  cluster_.kill(1);
  EXPECT_EQ(cluster_.primaries(kKey), 1);
}

TEST_F(DatasetHandovers, ADrainWhoseCallerWasPausedAsksAgain) {
  ASSERT_TRUE(cluster_.drain(0));
  ASSERT_FALSE(cluster_[0].poll_drain());
  cluster_.settle();
  ASSERT_FALSE(cluster_[0].poll_drain());
  cluster_.settle();
  cluster_.should_hold = [](const Letter&) { return true; };
  cluster_.kill(1);
  cluster_.pass(kTimeout);
  EXPECT_FALSE(cluster_[0].poll_drain());
}

TEST_F(DatasetHandovers, ADrainDoesNotLeaveADatasetToANodeOutsideItsPeers) {
  cluster_.deliver(keep(2, 1));
  cluster_[0].core().set_roster({node(0), node(2), node(3)});
  ASSERT_TRUE(cluster_.drain(0));
  EXPECT_TRUE(cluster_[2].has_primary(kKey) || cluster_[3].has_primary(kKey));
}

TEST(DatasetWitnesses, OneThatDiesWhileAnotherIsHashingDoesNotCount) {
  const Key key = key_of(2);
  Cluster cluster(3);
  cluster[0].core().set_roster({node(0), node(1)});
  ASSERT_EQ(cluster.put(0, key), kSuccess);
  cluster[0].core().set_roster({node(0), node(1), node(2)});
  cluster.should_hold = [](const Letter& letter) {
    return letter.is<wire::Vouch>() && letter.from == 2;
  };
  ASSERT_FALSE(cluster.drain(0, Cluster::kBeat));
  cluster[1].is_paused = true;
  cluster.pass(3 * Cluster::kBeat);
  cluster.held.erase(cluster.held.begin(), cluster.held.end() - 1);
  cluster.release();
  EXPECT_TRUE(cluster[0].has_primary(key));
}

// An owner's Demote names an object, such as a dataset's image, and is about the store's accounts.
TEST_F(DatasetHandovers, ADemotionOfItsImageLeavesADatasetAPrimary) {
  cluster_[0].core().store().make_cache(cluster_[0].status(kKey).image.id);
  cluster_.settle();
  EXPECT_EQ(cluster_[0].core().store().cache_bytes() + cluster_[0].usage().evictable_bytes, 0);
  EXPECT_EQ(cluster_.read(2, kKey), kSuccess);
}

// Nodes drain, resume and pause at random. A third of all messages come late, in any order, some
// twice and some never, and keepers that do not exist give orders and hints of their own.
class Disorder {
 public:
  explicit Disorder(std::uint32_t seed) : random_(seed), key_(key_of(1 + (seed % 2), seed)) {}

  void run() {
    ASSERT_EQ(cluster_.put(0, key_), kSuccess);
    cluster_.should_hold = [this](const Letter&) { return random_.below(3) == 0; };
    for (int step = 0; step < kSteps; ++step) {
      take_step(any_node());
      cluster_.settle();
      ASSERT_GE(cluster_.primaries(key_), key_.copies) << "at step " << step;
    }
    for (int number = 0; number < kNodes; ++number) {
      cluster_[number].is_paused = false;
      cluster_[number].set_draining(false);
    }
    cluster_.release();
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
    if (choice < 8) return cluster_.deliver({any_node(), number, encoded(wire::KeepDataset{key_})});
    if (choice < 13) return forge_hint(number);
    if (choice < 16) return cluster_.pass(Cluster::kBeat * static_cast<int>(random_.below(4)));
    if (choice < 20) return stop_if_drained(number);
    for (int left = 3; left > 0; --left) deliver_any();
  }

  void forge_hint(int number) {
    const Items<wire::ReleaseDataset> witnesses{node(any_node()), node(any_node())};
    cluster_.deliver({any_node(), number, encoded(wire::ReleaseDataset{key_}, witnesses)});
  }

  void stop_if_drained(int number) {
    if (cluster_[number].poll_drain()) cluster_.restart(number);
  }

  void deliver_any() {
    std::vector<Letter>& held = cluster_.held;
    if (held.empty()) return;
    const std::size_t among_latest = std::min<std::size_t>(held.size(), 4U << random_.below(6));
    const auto chosen = held.end() - 1 - static_cast<int>(random_.below(among_latest));
    const Letter letter{chosen->from, chosen->to, chosen->bytes};
    if (random_.below(8) != 0) held.erase(chosen);
    if (!cluster_[letter.to].is_paused) cluster_.deliver(letter);
  }

  Random random_;
  Key key_;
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
