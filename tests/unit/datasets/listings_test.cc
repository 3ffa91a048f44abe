// A listing comes in parts of a bounded size, from the members that answer.
#include <set>

#include "unit/datasets/cluster.h"

namespace plasmid::datasets {
namespace {

// Node 1 has more datasets than fit in one page. Node 0 lists them.
class DatasetListing : public testing::Test {
 protected:
  static constexpr std::uint32_t kDatasets = 1500;

  DatasetListing() {
    for (std::uint32_t number = 0; number < kDatasets; ++number) {
      EXPECT_EQ(cluster_.put(1, key_of(1, number), 8), kSuccess);
    }
  }

  // Takes the parts that have come, and asks for those that follow them. True if there were any.
  bool read_parts() {
    cluster_.settle();
    const auto parts = cluster_[0].take_parts();
    for (const auto& part : parts) {
      largest_part_ = std::max(largest_part_, part.items.size());
      for (Bytes rest = part.items; const auto message = wire::take_message(rest);) {
        EXPECT_TRUE(listed_[part.tag].insert(message->as<wire::DatasetCopy>()->key).second);
      }
      if (part.has_more != 0) cluster_[0].say(wire::ListDatasets{part.tag});
      if (part.has_more == 0) ++finished_;
    }
    return !parts.empty();
  }

  Cluster cluster_{3, {.store_bytes = 128 * kMiB}};
  std::map<wire::Tag, std::set<Key>> listed_;
  std::size_t largest_part_ = 0;
  std::size_t finished_ = 0;
};

TEST_F(DatasetListing, ComesInSmallPartsAndASilentMemberCostsOneWait) {
  cluster_[2].is_paused = true;
  cluster_[0].say(wire::ListDatasets{1000});
  cluster_.pass(kTimeout * 3 / 4);
  while (read_parts()) continue;
  EXPECT_EQ(finished_, 1);
  EXPECT_THAT(listed_[1000], SizeIs(kDatasets));
  EXPECT_LT(largest_part_, kDatasets * sizeof(wire::DatasetCopy));
}

TEST_F(DatasetListing, IsNotCalledWholeWithoutASilentMemberThatHasSoleCopies) {
  cluster_[1].is_paused = true;
  EXPECT_THAT(cluster_.finish(0, cluster_[0].list(), kTimeout),
              testing::AnyOf(ErrorCode::kNodeUnreachable, ErrorCode::kObjectLost));
}

TEST_F(DatasetListing, WaitsOutAShortPause) {
  cluster_[1].is_paused = true;
  cluster_[0].say(wire::ListDatasets{1000});
  cluster_.pass(kTimeout / 2);
  cluster_[1].is_paused = false;
  while (read_parts()) continue;
  EXPECT_THAT(listed_[1000], SizeIs(kDatasets));
}

TEST_F(DatasetListing, WaitsOnlyBrieflyForAMemberThatTheLastOneLeftOut) {
  cluster_[2].is_paused = true;
  for (const Duration wait : {kTimeout * 3 / 4, kTimeout / 4}) {
    cluster_[0].say(wire::ListDatasets{1000 + finished_});
    cluster_.pass(wait);
    while (read_parts()) continue;
  }
  EXPECT_EQ(finished_, 2);
}

TEST_F(DatasetListing, IsWholeAsSoonAsMembersThatWereLongSilentAreBack) {
  cluster_[2].is_paused = cluster_[1].is_paused = true;
  cluster_.pass(5 * kTimeout);
  EXPECT_EQ(cluster_.finish(0, cluster_[0].list(), kTimeout), ErrorCode::kObjectLost);
  cluster_[2].is_paused = cluster_[1].is_paused = false;
  cluster_.pass(Cluster::kBeat);
  EXPECT_EQ(cluster_.finish(0, cluster_[0].list(), kTimeout / 2), kSuccess);
  EXPECT_THAT(cluster_[0].listed, SizeIs(kDatasets));
}

TEST_F(DatasetListing, AsksAgainAfterTwoResetsInOneBeat) {
  cluster_.should_hold = [](const Letter& letter) { return letter.to == 1; };
  cluster_[0].say(wire::ListDatasets{1000});
  const wire::Tag free = cluster_[0].free(key_of(1, 0));
  for (int resets = 0; resets < 2; ++resets) {
    cluster_.settle();
    cluster_.reset_link(0, 1);
  }
  cluster_.settle();
  cluster_.should_hold = nullptr;
  cluster_.pass(2 * Cluster::kBeat);
  while (read_parts()) continue;
  EXPECT_THAT(listed_[1000], SizeIs(kDatasets - 1));
  EXPECT_EQ(cluster_[0].outcome(free), kSuccess);
}

// Node 1's link carries 500 copies in a beat.
TEST_F(DatasetListing, WaitsForAMemberThatIsAnsweringOtherListings) {
  constexpr wire::Tag kListings = 8;
  cluster_.should_hold = [](const Letter& letter) {
    return letter.from == 1 && (letter.is<wire::DatasetCopy>() || letter.is<wire::DatasetList>());
  };
  for (wire::Tag tag = 0; tag < kListings; ++tag) cluster_[0].say(wire::ListDatasets{1000 + tag});
  std::size_t delivered = 0;
  for (int beat = 0; beat < 100 && finished_ < kListings; ++beat) {
    cluster_.pass(Cluster::kBeat);
    for (const std::size_t end = std::min(delivered + 500, cluster_.held.size());
         delivered < end;) {
      cluster_.deliver(Letter(cluster_.held[delivered++]));
    }
    read_parts();
  }
  for (wire::Tag tag = 0; tag < kListings; ++tag) EXPECT_EQ(listed_[1000 + tag].size(), kDatasets);
}

}  // namespace
}  // namespace plasmid::datasets
