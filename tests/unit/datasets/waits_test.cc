// Every wait for a dataset ends.
#include <array>
#include <random>

#include "unit/datasets/cluster.h"

namespace plasmid::datasets {
namespace {

const Key kName = key_of(1);
const Key kPath = key_of(0);
constexpr std::uint64_t kSize = 8 * kKiB;

TEST(DatasetWaits, AHolderThatFailedIsTriedAgainThoughOpensOverlap) {
  Cluster cluster(2, {.silent_members = 1});
  ASSERT_EQ(cluster.put(0, kName), kSuccess);
  cluster[1].has_bad_network_card = true;
  for (int opens = 0; opens < 8; ++opens) {
    cluster[1].open(kName);
    cluster.pass(kTimeout / 4);
  }
  cluster[1].has_bad_network_card = false;
  EXPECT_EQ(cluster.read(1, kName), kSuccess);
}

TEST(DatasetWaits, ACheckOfACopyInUseIsAnsweredAtOnceAndNeverReplacesIt) {
  for (const Key& key : {kPath, kName}) {
    Cluster cluster(2);
    ASSERT_EQ(cluster.put(1, key, 600 * kKiB), kSuccess);
    auto check = [&, tag = wire::Tag{1000}]() mutable {
      cluster[0].say(wire::OpenDataset{++tag, cluster.name_for(key), 0, 1, 1});
      cluster.settle();
      return cluster[0].outcome(tag);
    };
    EXPECT_EQ(check(), ErrorCode::kObjectCorrupt);
    const wire::Tag use = key.is_path() ? cluster[0].load(key, 600 * kKiB) : cluster[0].open(key);
    ASSERT_TRUE(cluster.pass_until(kTimeout, [&] { return cluster[0].outcome(use) == kSuccess; }));
    EXPECT_EQ(check(), kSuccess);
    cluster[0].files().damage();
    EXPECT_EQ(check(), ErrorCode::kObjectCorrupt);
  }
}

TEST(DatasetWaits, AnOpenThatJoinsAWaitForRoomHasATimeoutOfItsOwn) {
  for (const Key& key : {kPath, kName}) {
    Cluster cluster(2);
    ASSERT_EQ(cluster.put(1, key, 400 * kKiB), kSuccess);
    cluster[0].fill();
    const auto open = [&] {
      return key.is_path() ? cluster[0].load(key, 400 * kKiB) : cluster[0].open(key);
    };
    const wire::Tag first = open();
    cluster.pass(Cluster::kFullTimeout - kTimeout);
    const wire::Tag second = open();
    EXPECT_EQ(cluster.finish(0, first, 2 * kTimeout), ErrorCode::kStoreFull);
    cluster.pass(Cluster::kFullTimeout - (2 * kTimeout));
    EXPECT_EQ(cluster[0].outcome(second), std::nullopt);
    EXPECT_EQ(cluster.finish(0, second, 3 * kTimeout), ErrorCode::kStoreFull);
  }
}

TEST(DatasetWaits, AnOpenEndsHoweverManyHoldersFail) {
  for (const int holders : {1, 5, 20}) {
    Cluster cluster(holders + 1);
    ASSERT_EQ(cluster.put(1, kName), kSuccess);
    for (int number = 1; number <= holders; ++number) {
      ASSERT_EQ(cluster.read(number, kName), kSuccess);
      ASSERT_EQ(cluster.put(number, kPath), kSuccess);
    }
    cluster[0].has_bad_network_card = true;
    EXPECT_EQ(cluster.finish(0, cluster[0].open(kName), 10 * kTimeout), ErrorCode::kObjectCorrupt);
    EXPECT_EQ(cluster.finish(0, cluster[0].load(kPath, kSize), 10 * kTimeout), kSuccess);
  }
}

TEST(DatasetWaits, APutEndsSoonIfNoneOfManyNodesCanFetchIt) {
  Cluster cluster(64, {.store_bytes = 64 * kKiB});
  for (int number = 1; number < cluster.size(); ++number)
    cluster[number].has_bad_network_card = true;
  const wire::Tag put = cluster[0].load(key_of(2), kSize);
  EXPECT_EQ(cluster.finish(0, put, 8 * kTimeout), ErrorCode::kObjectCorrupt);
}

// Three workers that each open a path again and again, and whose opens overlap.
class OverlappingJobs {
 public:
  static constexpr std::uint64_t kBytes = 480 * kKiB;

  OverlappingJobs(Cluster& cluster, Duration length) : cluster_(cluster), length_(length) {
    for (Job& job : jobs_) {
      job.tag = cluster[0].load(kPath, kBytes);
      job.ends = cluster.now() + length;
      cluster.pass(length / 3);
    }
  }

  void run_until(Duration limit, const std::function<bool()>& is_met) {
    cluster_.pass_until(limit, [&] {
      for (Job& job : jobs_) go_on(job);
      return is_met();
    });
  }

  int finished() const { return finished_; }
  // From now on a job may last up to twice as long.
  void vary_lengths(unsigned seed) { random_.emplace(seed); }

 private:
  struct Job {
    wire::Tag tag = 0;
    Time ends;
  };

  void go_on(Job& job) {
    TestNode& node = cluster_[0];
    if (!node.outcome(job.tag)) return;
    EXPECT_EQ(node.outcome(job.tag), kSuccess);
    if (job.ends == kNever) {
      const int extra = random_ ? static_cast<int>((*random_)() % 11) : 0;
      job.ends = cluster_.now() + length_ + length_ * extra / 10;
    }
    if (cluster_.now() < job.ends) return;
    node.say(wire::Cancel{job.tag});
    job = {node.load(kPath, kBytes), kNever};
    ++finished_;
  }

  Cluster& cluster_;
  Duration length_;
  std::array<Job, 3> jobs_;
  int finished_ = 0;
  std::optional<std::mt19937> random_;
};

TEST(DatasetWaits, JobsThatOverlapOnOneDatasetDoNotStarveAnother) {
  for (const Duration length : {3 * Cluster::kBeat, kTimeout / 2}) {
    Cluster cluster(1);
    OverlappingJobs jobs(cluster, length);
    const wire::Tag other = cluster[0].load(key_of(0, 1), 640 * kKiB);
    jobs.run_until(2 * Cluster::kFullTimeout,
                   [&] { return cluster[0].outcome(other).has_value(); });
    EXPECT_EQ(cluster.finish(0, other), kSuccess);
    const int before = jobs.finished();
    jobs.run_until(3 * length, [] { return false; });
    EXPECT_GE(jobs.finished(), before + 3);
  }
}

TEST(DatasetWaits, JobsThatOverlapKeepNoPrimaryFromTheirNode) {
  for (const bool is_drain : {false, true}) {
    Cluster cluster(2);
    OverlappingJobs jobs(cluster, 3 * Cluster::kBeat);
    const wire::Tag put = cluster[1].load(key_of(is_drain ? 1 : 2), 640 * kKiB);
    cluster.settle();
    if (is_drain) cluster[1].set_draining(true);
    jobs.run_until(Cluster::kFullTimeout, [&] {
      return is_drain ? cluster[1].poll_drain() : cluster[1].outcome(put).has_value();
    });
    EXPECT_EQ(cluster[1].outcome(put), kSuccess);
    EXPECT_EQ(cluster[0].usage().primaries, 1);
  }
}

TEST(DatasetWaits, APrimaryThatALongJobKeepsOutFailsNoSmallerOne) {
  Cluster cluster(3);
  ASSERT_EQ(cluster.put(2, key_of(1), 700 * kKiB), kSuccess);
  cluster[0].load(kPath, OverlappingJobs::kBytes);
  const wire::Tag large = cluster[1].load(key_of(2, 1), 800 * kKiB);
  cluster.pass(kTimeout);
  EXPECT_EQ(cluster.put(2, key_of(2, 2), 280 * kKiB), kSuccess);
  EXPECT_EQ(cluster.finish(1, large, 2 * Cluster::kFullTimeout), ErrorCode::kStoreFull);
  EXPECT_EQ(cluster[0].usage().primaries, 1);
}

TEST(DatasetWaits, JobsOfUnevenLengthsDoNotStarveAnother) {
  for (unsigned seed = 1; seed <= 60; ++seed) {
    Cluster cluster(1);
    OverlappingJobs jobs(cluster, (1 + seed % 4) * Cluster::kBeat);
    jobs.vary_lengths(seed);
    jobs.run_until(kTimeout, [] { return false; });
    const wire::Tag other = cluster[0].load(key_of(0, 1), 640 * kKiB);
    jobs.run_until(2 * Cluster::kFullTimeout,
                   [&] { return cluster[0].outcome(other).has_value(); });
    EXPECT_EQ(cluster.finish(0, other), kSuccess) << seed;
  }
}

TEST(DatasetWaits, JobsGoOnPastAnOpenThatALongJobKeepsOut) {
  Cluster cluster(1);
  cluster[0].load(kPath, OverlappingJobs::kBytes);
  const Duration length = 3 * Cluster::kBeat;
  OverlappingJobs jobs(cluster, length);
  const wire::Tag other = cluster[0].load(key_of(0, 1), 640 * kKiB);
  jobs.run_until(2 * Cluster::kFullTimeout, [&] { return cluster[0].outcome(other).has_value(); });
  EXPECT_EQ(cluster[0].outcome(other), ErrorCode::kStoreFull);
  EXPECT_GT(jobs.finished(), 2 * (Cluster::kFullTimeout / length));
}

TEST(DatasetWaits, ADamagedCopyThatIsInUseHoldsUpNoOpen) {
  Cluster cluster(3);
  ASSERT_EQ(cluster.put(0, kName), kSuccess);
  cluster[1].open(kName);
  cluster.settle();
  cluster[1].files().damage();
  cluster[0].is_paused = true;
  ASSERT_NE(cluster.read(2, kName), kSuccess);
  cluster[0].is_paused = false;
  ASSERT_EQ(cluster[1].usage().count, 0);
  EXPECT_EQ(cluster.finish(1, cluster[1].open(kName), kTimeout / 2), kSuccess);
}

TEST(DatasetWaits, LoadersThatAllMeetTheSamePauseDoNotUnseatEachOtherForEver) {
  constexpr Duration kPause = 5 * kTimeout;
  Cluster cluster(1);
  TestNode& only = cluster[0];
  only.are_loaders_slow = true;
  const std::array tags{only.load(kPath, kSize), only.load(kPath, kSize), only.load(kPath, kSize)};
  std::map<wire::Tag, Time> ends;
  EXPECT_TRUE(cluster.pass_until(3 * kPause, [&] {
    for (const wire::Tag tag : only.take_loaders()) ends[tag] = cluster.now() + kPause;
    std::erase_if(ends, [&](const auto& load) {
      if (load.second <= cluster.now()) only.say(wire::DatasetProgress{load.first, 0, 1});
      return load.second <= cluster.now();
    });
    return std::ranges::all_of(tags, [&](wire::Tag tag) { return only.outcome(tag) == kSuccess; });
  }));
}

TEST(DatasetWaits, OneRefusedDialIsNoProofThatADatasetIsLost) {
  Cluster cluster(2);
  ASSERT_EQ(cluster.put(0, kName), kSuccess);
  cluster.is_stalled = [](int, int) { return true; };
  const wire::Tag open = cluster[1].open(kName);
  cluster.pass_until(kTimeout / 3, [&] {
    cluster[1].core().on_reset(cluster[1].core().transfer().peers().id_of(node(0)),
                               Cause::kRefused);
    return false;
  });
  cluster.reset_link(0, 1);
  cluster.is_stalled = nullptr;
  EXPECT_EQ(cluster.finish(1, open), kSuccess);
}

// A node dials a member that has refused it no more than once in a beat.
class MostlyDownCluster : public testing::Test {
 protected:
  static constexpr int kUp = 3;
  static constexpr int kDown = 300;

  bool refuse_until(Duration limit, const std::function<bool()>& is_met) {
    for (Duration left = limit; left > Duration(); left -= Cluster::kBeat) {
      if (cluster_.pass_until(Cluster::kBeat, is_met)) return true;
      for (const int number : {1, 2}) {
        Core& core = cluster_[number].core();
        for (int down = kUp; down < kUp + kDown; ++down) {
          core.on_reset(core.transfer().peers().id_of(node(down)), Cause::kRefused);
        }
      }
    }
    return false;
  }

  Cluster cluster_{kUp, {.silent_members = kDown}};
};

TEST_F(MostlyDownCluster, AnswersOpensInTime) {
  ASSERT_EQ(cluster_.put(0, kName), kSuccess);
  TestNode& reader = cluster_[1];
  const wire::Tag found = reader.open(kName);
  const wire::Tag lost = reader.open(key_of(1, 1));
  refuse_until(kTimeout, [&] { return reader.outcome(found) && reader.outcome(lost); });
  EXPECT_EQ(reader.outcome(found), kSuccess);
  EXPECT_EQ(reader.outcome(lost), ErrorCode::kObjectLost);
}

TEST_F(MostlyDownCluster, ReadsAMasterCopyOnce) {
  std::size_t loads = 0;
  for (const int number : {1, 2}) {
    cluster_[number].are_loaders_slow = true;
    cluster_[number].load(kPath, kSize);
  }
  refuse_until(kTimeout, [&] {
    for (const int number : {1, 2}) loads += cluster_[number].take_loaders().size();
    return false;
  });
  EXPECT_EQ(loads, 1);
}

TEST_F(MostlyDownCluster, MakesALostPrimaryAgain) {
  const Key key = key_of(2);
  ASSERT_EQ(cluster_.put(0, key), kSuccess);
  cluster_.kill(0);
  EXPECT_TRUE(refuse_until(2 * kTimeout, [&] { return cluster_.primaries(key) == 2; }));
}

TEST(FreedDatasets, ThatStayPinnedKeepNoCallWaitingForEver) {
  Cluster cluster(1);
  ASSERT_EQ(cluster.put(0, key_of(1), 600 * kKiB), kSuccess);
  const Pin of_an_offer = cluster[0].core().store().pin(cluster[0].copy_of(key_of(1))->id);
  ASSERT_EQ(cluster.finish(0, cluster[0].free(key_of(1))), kSuccess);
  const wire::Tag put = cluster[0].load(key_of(1, 1), 600 * kKiB);
  EXPECT_EQ(cluster.finish(0, put, 3 * Cluster::kFullTimeout), ErrorCode::kStoreFull);
}

TEST(ManyDatasets, AreAllDrained) {
  constexpr std::uint32_t kCount = 3000;
  Cluster cluster(3, {.store_bytes = 16 * kMiB});
  for (std::uint32_t number = 0; number < kCount; ++number) cluster[0].load(key_of(1, number), 1);
  cluster.settle();
  ASSERT_EQ(cluster[0].usage().primaries, kCount);
  ASSERT_TRUE(cluster.drain(0, 10 * kTimeout));
  EXPECT_GE(cluster[1].usage().primaries + cluster[2].usage().primaries, kCount);
}

}  // namespace
}  // namespace plasmid::datasets
