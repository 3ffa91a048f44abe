// How large a window is, is a matter of tuning. These hold whatever it is.
#include "transfer/flow/budget.h"

#include <deque>

#include "transfer/flow/sender.h"
#include "unit/support.h"

namespace plasmid {
namespace {

constexpr std::uint64_t kBlock = 64 * kKiB;

class Windows : public testing::Test {
 protected:
  struct Peer : Turn {
    std::uint64_t piece = 0;  // Zero: it has nothing to move.
    std::uint64_t moved = 0;
    int asked = 0;
  };

  void let_all_go_overdue() {
    context_.now += kTimeout;
    window_.expire();
  }

  bool take_turns(std::int64_t most_owed = 0) {
    const auto step = [&](Peer& peer) -> Step {
      ++peer.asked;
      if (peer.piece == 0) return {Step::Kind::kIdle};
      if (!window_.is_under_ceiling(peer.piece)) return {Step::Kind::kAtCeiling};
      charges_.emplace_back(window_, peer.piece);
      peer.moved += peer.piece;
      return {Step::Kind::kMoved, peer.piece};
    };
    return turns_.run(window_, step, most_owed);
  }

  Peer& join(std::uint64_t piece) {
    Peer& peer = peers_.emplace_back();
    peer.piece = piece;
    turns_.join(peer);
    return peer;
  }

  void fill_to_the_ceiling() {
    while (window_.is_under_ceiling(kBlock)) charges_.emplace_back(window_, kBlock);
    let_all_go_overdue();
  }

  // Keeps a link with this round trip as full as the window lets it. Gives the share that it used.
  double fill_link(double bytes_per_second, Duration round_trip) {
    constexpr int kPieces = 2000;
    const auto on_the_link = Duration(static_cast<Duration::rep>(1e9 * kBlock / bytes_per_second));
    Distance distance;
    const Time start = context_.now;
    for (int i = 0; i < kPieces; ++i) {
      while (window_.has_room()) charges_.emplace_back(window_, kBlock);
      context_.now = std::max(context_.now + on_the_link, charges_.front().since() + round_trip);
      charges_.front().note_delivery(distance);
      charges_.pop_front();
    }
    charges_.clear();
    return std::chrono::duration<double>(kPieces * on_the_link) / (context_.now - start);
  }

  Context context_{{.timeout = kTimeout}};
  Budget budget_{16 * kMiB};
  Window window_{context_, budget_, Direction::kSending};
  std::deque<Charge> charges_;
  RoundRobin<Peer> turns_;
  std::deque<Peer> peers_;
};

TEST_F(Windows, AChargeIsGivenBackWhenItEndsButThePeakStays) {
  charges_.emplace_back(window_, kBlock);
  EXPECT_EQ(budget_.used(), kBlock);
  charges_.clear();
  EXPECT_EQ(budget_.used(), 0);
  EXPECT_EQ(budget_.peak(), kBlock);
  EXPECT_EQ(window_.deadline(), kNever);
}

TEST_F(Windows, AFarPeerFillsTheLinkAsANearOneDid) {
  EXPECT_GT(fill_link(250e6, std::chrono::microseconds(50)), 0.9);
  EXPECT_GT(fill_link(250e6, std::chrono::milliseconds(8)), 0.9);
}

TEST_F(Windows, AWindowDoesNotTakeItsOwnQueueForDistance) {
  fill_link(125e6, std::chrono::microseconds(50));
  EXPECT_LT(window_.size(), 2 * kMiB);
}

TEST_F(Windows, ASwarmsShareFollowsTheLinkAndNotWhatOtherLanesLeaveOfIt) {
  const auto share_with = [this](int one_in) {
    Budget budget(64 * kMiB);
    Window swarm(context_, budget, Direction::kReceiving);
    Window other(context_, budget, Direction::kReceiving);
    Distance distance;
    for (int i = 0; i < 3000; ++i) {
      Charge charge(i % one_in == 0 ? swarm : other, kBlock);
      context_.now += std::chrono::microseconds(25);
      charge.note_delivery(distance);
    }
    return swarm.pieces_of(kBlock, 4);
  };
  EXPECT_EQ(share_with(2), share_with(1));
}

TEST_F(Windows, ALoneReadInAnyWindowShortensTheQueueForAWhile) {
  fill_link(250e6, std::chrono::microseconds(50));
  const std::uint64_t usual = window_.size();
  Window(context_, budget_, Direction::kReceiving).note_lone_read();
  EXPECT_LT(window_.size(), usual);
  context_.now += std::chrono::seconds(10);
  EXPECT_EQ(window_.size(), usual);
}

TEST_F(Windows, ManyLoneReadsShortenItForLongerThanOne) {
  fill_link(250e6, std::chrono::microseconds(50));
  const std::uint64_t usual = window_.size();
  const auto size_after = [&](int reads) {
    for (int i = 0; i < reads; ++i) window_.note_lone_read();
    context_.now += std::chrono::milliseconds(200);
    return window_.size();
  };
  EXPECT_EQ(size_after(1), usual);
  EXPECT_LT(size_after(10'000), usual);
  context_.now += std::chrono::seconds(1);
  EXPECT_EQ(window_.size(), usual);
}

TEST_F(Windows, EvenEmptyPiecesUseUpTheBudget) { EXPECT_GT(Window::cost_of(0), 0); }

TEST_F(Windows, OverduePiecesLeaveTheWindowButNotTheBudget) {
  while (window_.has_room()) charges_.emplace_back(window_, kBlock);
  let_all_go_overdue();
  EXPECT_TRUE(window_.has_room());
  EXPECT_EQ(budget_.used(), charges_.size() * kBlock);
}

TEST_F(Windows, OneDirectionAtItsCeilingLeavesTheOtherItsHalf) {
  fill_to_the_ceiling();
  EXPECT_EQ(budget_.used(), 8 * kMiB);
  EXPECT_TRUE(Window(context_, budget_, Direction::kReceiving).is_under_ceiling(8 * kMiB));
}

TEST_F(Windows, APieceLargerThanTheCeilingGoesAlone) {
  EXPECT_TRUE(window_.is_under_ceiling(kGiB));
  charges_.emplace_back(window_, kBlock);
  EXPECT_FALSE(window_.is_under_ceiling(kGiB));
}

TEST_F(Windows, PeersGetEqualBytesWhateverTheSizeOfTheirPieces) {
  for (const std::uint64_t piece : {4 * kKiB, 50 * kKiB, 512 * kKiB}) join(piece);
  for (; peers_[0].moved < 256 * kMiB; charges_.clear()) take_turns();
  for (const Peer& peer : peers_) {
    EXPECT_NEAR(static_cast<double>(peer.moved) / static_cast<double>(peers_[0].moved), 1, 0.02);
  }
}

TEST_F(Windows, APeerThatMissedTurnsMakesUpForThemButOnlySoFar) {
  constexpr std::int64_t kMostOwed = 2 * kMiB;
  const Peer& early = join(4 * kKiB);
  for (; early.moved < 10 * kMiB; charges_.clear()) take_turns(kMostOwed);
  const std::uint64_t lead = early.moved;
  const Peer& late = join(4 * kKiB);
  for (; early.moved < 50 * kMiB; charges_.clear()) take_turns(kMostOwed);
  EXPECT_NEAR(static_cast<double>(late.moved + lead - early.moved), kMostOwed, 256 * kKiB);
}

TEST_F(Windows, LargePiecesThatShareALinkWithSmallOnesAreNotOverdue) {
  constexpr auto kEach = std::chrono::microseconds(640);  // At 100 MB/s.
  Distance distance;
  for (int i = 0; i < 1000; ++i, charges_.clear()) {
    Charge& small = charges_.emplace_back(window_, kBlock);
    context_.now += kEach;
    small.note_delivery(distance);
  }
  const Charge& large = charges_.emplace_back(window_, window_.size());
  context_.now += 4 * kEach * static_cast<int>(window_.size() / kBlock);  // One of four peers.
  window_.expire();
  EXPECT_FALSE(large.is_overdue());
}

TEST_F(Windows, ALinkThatHasBeenIdleIsNotTakenForASlowOne) {
  context_.now += std::chrono::hours(1);
  Distance distance;
  Charge& delivered = charges_.emplace_back(window_, 4 * kBlock);
  context_.now += std::chrono::milliseconds(2);
  delivered.note_delivery(distance);
  charges_.clear();
  charges_.emplace_back(window_, 4 * kBlock);
  EXPECT_LT(window_.deadline() - context_.now, std::chrono::milliseconds(100));
}

TEST_F(Windows, AnIdlePeerIsNotAskedAgainUntilItJoins) {
  const Peer& idle = join(0);
  join(kBlock);
  for (int i = 0; i < 100; ++i, charges_.clear()) take_turns();
  EXPECT_EQ(idle.asked, 1);
}

TEST_F(Windows, AtTheCeilingSmallPiecesDoNotStarveALargeOne) {
  fill_to_the_ceiling();
  const Peer& large = join(4 * kBlock);
  const Peer& small = join(kKiB);
  for (int i = 0; i < 4; ++i) {
    EXPECT_FALSE(take_turns());
    charges_.pop_front();
  }
  take_turns();
  EXPECT_EQ(large.moved, 4 * kBlock);
  EXPECT_EQ(small.moved, 0);
}

// How many blocks a connection may send at once, after one that took so long to be acknowledged.
std::size_t blocks_after(Duration latency) {
  QueueLimit limit;
  const QueueLimit::Flight first = limit.on_sent(kBlock);
  EXPECT_TRUE(limit.is_reached());
  limit.on_acknowledged(first, latency, std::chrono::milliseconds(500));
  std::size_t blocks = 0;
  for (; !limit.is_reached(); ++blocks) limit.on_sent(kBlock);
  return blocks;
}

TEST(QueueLimits, AConnectionCarriesWhatItDeliversInAnIntervalAndOneBlockAtLeast) {
  EXPECT_EQ(blocks_after(std::chrono::milliseconds(1)), 500);
  EXPECT_EQ(blocks_after(std::chrono::milliseconds(125)), 4);
  EXPECT_EQ(blocks_after(std::chrono::seconds(2)), 1);
}

}  // namespace
}  // namespace plasmid
