// A cached copy of a put becomes a primary soon after it has become the last copy.
#include "unit/datasets/cluster.h"

namespace plasmid::datasets {
namespace {

// The loss falls anywhere between two heartbeats.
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

constexpr std::uint64_t kSize = 200 * kKiB;

// Node 1 has the last copy, and cannot make it a primary.
void expect_to_stay_until_it_is_saved(Cluster& cluster, const Key& key) {
  cluster.kill(0);
  cluster.pass(kTimeout);
  for (std::uint32_t number = 0; number < 4; ++number) {
    ASSERT_EQ(cluster.put(1, key_of(0, number), 2 * kSize), kSuccess);
  }
  ASSERT_TRUE(cluster[1].has_copy(key));
  EXPECT_FALSE(cluster[1].has_primary(key));

  cluster.restart(0);
  ASSERT_TRUE(cluster.pass_until(2 * kTimeout, [&] { return cluster[0].has_primary(key); }));
  EXPECT_EQ(cluster.put(1, key_of(0, 9), 7 * kSize / 2), kSuccess);
}

TEST(LastCachedCopies, AreNotEvictedBeyondTheQuota) {
  for (std::uint32_t number = 1; number < 8; ++number) {
    Cluster cluster(2, {.quota_bytes = kSize * 3 / 2});
    ASSERT_EQ(cluster.put(1, key_of(1), kSize), kSuccess);
    ASSERT_EQ(cluster.put(0, key_of(1, number), kSize), kSuccess);
    ASSERT_EQ(cluster.read(1, key_of(1, number)), kSuccess);
    expect_to_stay_until_it_is_saved(cluster, key_of(1, number));
  }
}

TEST(LastCachedCopies, AreNotEvictedFromADrainedNode) {
  for (std::uint32_t number = 1; number < 8; ++number) {
    Cluster cluster(2);
    ASSERT_EQ(cluster.put(1, key_of(1, number), 2 * kSize), kSuccess);
    ASSERT_TRUE(cluster.drain(1));
    expect_to_stay_until_it_is_saved(cluster, key_of(1, number));
  }
}

// Every reader is at its quota, and the nodes that had the primaries are dead.
struct Readers {
  static constexpr int kCount = 4;

  explicit Readers(const Key& key) : cluster(kCount + key.copies, {.quota_bytes = kSize * 3 / 2}) {
    for (int reader = 0; reader < kCount; ++reader) {
      EXPECT_EQ(cluster.put(reader, key_of(1, 100 + reader), kSize), kSuccess);
    }
    EXPECT_EQ(cluster.put(kCount, key, kSize), kSuccess);
    for (const int reader : alive) EXPECT_EQ(cluster.read(reader, key), kSuccess);
    for (int holder = kCount; holder < cluster.size(); ++holder) cluster.kill(holder);
    cluster.pass(2 * kTimeout);
  }

  std::vector<int> retaining() {
    std::vector<int> found = alive;
    std::erase_if(found, [&](int reader) { return cluster[reader].usage().evictable_bytes > 0; });
    return found;
  }

  Cluster cluster;
  std::vector<int> alive{0, 1, 2, 3};
};

TEST(LastCachedCopies, AreRetainedByAsManyReadersAsThereShouldBePrimaries) {
  for (std::uint32_t number = 0; number < 8; ++number) {
    const Key key = key_of(1 + (number % 2), number);
    Readers readers(key);
    const std::vector<int> chosen = readers.retaining();
    ASSERT_GE(chosen.size(), key.copies) << "key " << number;
    EXPECT_FALSE(
        readers.cluster.pass_until(3 * kTimeout, [&] { return readers.retaining() != chosen; }));
  }
}

TEST(LastCachedCopies, AreRetainedByNoReaderOnceThereIsAPrimary) {
  Readers readers(key_of(1));
  readers.cluster.restart(Readers::kCount);
  EXPECT_TRUE(
      readers.cluster.pass_until(3 * kTimeout, [&] { return readers.retaining().empty(); }));
  EXPECT_EQ(readers.cluster.primaries(key_of(1)), 1);
}

// The limits are those for the promotion of a last copy.
void expect_another_to_retain_within(Duration limit,
                                     const std::function<void(Cluster&, int)>& lose) {
  for (std::uint32_t number = 0; number < 10; ++number) {
    Readers readers(key_of(1, number));
    while (readers.alive.size() > 1) {
      readers.cluster.pass(Cluster::kBeat * number);
      const std::vector<int> chosen = readers.retaining();
      ASSERT_GE(chosen.size(), 1) << "key " << number;
      lose(readers.cluster, chosen.front());
      std::erase(readers.alive, chosen.front());
      ASSERT_TRUE(readers.cluster.pass_until(limit, [&] { return !readers.retaining().empty(); }))
          << "key " << number;
      ASSERT_FALSE(
          readers.cluster.pass_until(2 * kTimeout, [&] { return readers.retaining().empty(); }))
          << "key " << number;
    }
  }
}

TEST(LastCachedCopies, AreRetainedInTurnAsTheirNodesCrash) {
  expect_another_to_retain_within(kTimeout, [](Cluster& cluster, int at) { cluster.kill(at); });
}

TEST(LastCachedCopies, AreRetainedInTurnAsTheirNodesFallSilent) {
  expect_another_to_retain_within(kTimeout * 3 / 2,
                                  [](Cluster& cluster, int at) { cluster[at].is_paused = true; });
}

TEST(LastCachedCopies, AreNotLeftToADrainingNodeAlone) {
  for (std::uint32_t number = 0; number < 8; ++number) {
    Readers readers(key_of(1, number));
    const int first = readers.retaining().at(0);
    readers.cluster[first].set_draining(true);
    readers.cluster.pass(2 * kTimeout);
    std::erase(readers.alive, first);
    EXPECT_GE(readers.retaining().size(), 1) << "key " << number;
  }
}

TEST(LastCachedCopies, LeaveTheirNodeAQuarterOfItsStoreWhileOthersHaveRoom) {
  Cluster cluster(3, {.store_bytes = 4 * kMiB});
  for (std::uint32_t number = 0; number < 18; ++number) {
    ASSERT_EQ(cluster.put(0, key_of(1, number), kSize), kSuccess);
    ASSERT_EQ(cluster.read(1, key_of(1, number)), kSuccess);
  }
  cluster.kill(0);
  cluster.pass(2 * kTimeout);
  EXPECT_EQ(cluster[1].usage().primaries + cluster[2].usage().primaries, 18);
  EXPECT_EQ(cluster.put(1, key_of(0), 900 * kKiB), kSuccess);
}

// Nodes 0 and 2 have the primaries of `large`. Node 1 can take one only by evicting `cached`.
struct Crowded {
  Crowded(std::uint32_t number, int home, std::uint8_t copies = 1)
      : cached(key_of(copies, number)), large(key_of(2, 1000 + number)) {
    cluster.kill(1);
    EXPECT_EQ(cluster.put(2, large, 3 * kSize), kSuccess);
    cluster.pass(Cluster::kBeat * (number % 10));  // The two keys report in different beats.
    EXPECT_EQ(cluster.put(home, cached, 3 * kSize / 2), kSuccess);
    cluster.restart(1);
    cluster.pass(kTimeout);
    EXPECT_EQ(cluster.read(1, cached), kSuccess);
    EXPECT_EQ(cluster.put(1, key_of(1, 2000), kSize), kSuccess);
    cluster.pass(kTimeout + (Cluster::kBeat * (number / 4)));
  }

  bool has_survived() { return cluster[1].has_copy(cached) || cluster[2].has_primary(cached); }

  Cluster cluster{3};
  Key cached;
  Key large;
};

TEST(LastCachedCopies, AreNotEvictedByARepairAfterTheSameLoss) {
  for (std::uint32_t number = 0; number < 12; ++number) {
    Crowded crowded(number, 0);
    Cluster& cluster = crowded.cluster;
    cluster[0].is_paused = true;
    cluster.pass(3 * kTimeout);
    EXPECT_TRUE(crowded.has_survived()) << "key " << number;
  }
}

TEST(CachedCopies, GiveWayToARepairIfTheirPrimaryAnswers) {
  for (std::uint32_t number = 0; number < 20; ++number) {
    Crowded crowded(number, 2);
    crowded.cluster[0].is_paused = true;
    const auto is_repaired = [&] { return crowded.cluster[1].has_primary(crowded.large); };
    EXPECT_TRUE(crowded.cluster.pass_until(2 * kTimeout, is_repaired)) << "key " << number;
  }
}

TEST(CachedCopies, AreInDoubtWhileTheirPrimaryIsPaused) {
  for (std::uint32_t number = 0; number < 12; ++number) {
    Crowded crowded(number, 0);
    Cluster& cluster = crowded.cluster;
    const auto is_clear = [&] {
      return !cluster[1].core().store().is_in_doubt(*cluster[1].copy_of(crowded.cached));
    };
    ASSERT_TRUE(is_clear());
    cluster[0].is_paused = true;
    // As for a repair after the loss of some node that has no part in this.
    PromotionGate& gate = cluster[1].core().transfer().promotion_gate();
    gate.on_loss(cluster.now());
    std::ignore = gate.closed_until(cluster[1].core().store().capacity(), cluster.now());
    Store& store = cluster[1].core().store();
    ASSERT_TRUE(store.shelter_if_in_doubt(store.pin(cluster[1].copy_of(crowded.cached)->id)));
    EXPECT_FALSE(cluster.pass_until(3 * Cluster::kBeat, is_clear)) << "key " << number;
    cluster[0].is_paused = false;
    EXPECT_TRUE(cluster.pass_until(Cluster::kBeat, is_clear)) << "key " << number;
  }
}

}  // namespace
}  // namespace plasmid::datasets
