// A gather from many nodes leaves room on the reader's link for their pongs.
#include "unit/core_fixture.h"

namespace plasmid {
namespace {

constexpr std::uint32_t kIncastBlock = 60 * kKiB;
constexpr int kFirst = 2;
constexpr int kPeers = 64;

// Something waits for each of the peers.
class Incast : public CoreFixture {
 protected:
  Incast() {
    for (int number = kFirst; number < kFirst + kPeers; ++number) {
      watches_.emplace_back(transfer_.detector(), Party{peer(number)});
    }
  }

  int count_pinged() {
    int count = 0;
    for (int number = kFirst; number < kFirst + kPeers; ++number) {
      count += take<wire::NodePing>(sent_to(number)).empty() ? 0 : 1;
    }
    return count;
  }

  // The first `late` peers answer only every fourth tick, and the others at once.
  void pass_with_late_peers(Ticks ticks, int late) {
    for (Ticks half = 1; half <= 2 * ticks; ++half) {
      pass_time(tick_length(kTimeout) / 2);
      for (int number = kFirst + (half % 8 == 0 ? 0 : late); number < kFirst + kPeers; ++number) {
        answer_pings(number);
      }
      answer_as_owner({});
    }
  }

  // Node 1 owes this node a piece throughout.
  void begin_a_get() {
    hear_worker(encoded(wire::Get{1}, {ref_of(1, kIncastBlock)}));
    pass_with_late_peers(kAskAfter, 0);
  }

  // The pieces that a gather from all the peers is granted at its start.
  std::uint64_t pieces_of_a_gather() {
    std::vector<Ref> refs;
    for (int number = kFirst; number < kFirst + kPeers; ++number) {
      refs.push_back(ref_of(number, kIncastBlock));
      refs.back().home = node(number);
    }
    const std::uint64_t before = transfer_.counts().inflight_bytes;
    hear_worker(encoded(wire::Get{2}, refs));
    return (transfer_.counts().inflight_bytes - before) / kIncastBlock;
  }

  bool take_path_trouble(PeerId /*link*/) override { return is_path_to_blame_; }

  std::deque<Detector::Watch> watches_;
  bool is_path_to_blame_ = true;
};

TEST_F(Incast, ThePingsOfOneTickAreSpreadOverHalfOfIt) {
  pass(Detector::kProbeAfter);
  int pinged = count_pinged();
  EXPECT_LE(pinged, kPeers / 8);
  for (int step = 0; step < 8; ++step) {
    pass_time(tick_length(kTimeout) / 16);
    const int more = count_pinged();
    EXPECT_LE(more, kPeers / 8);
    pinged += more;
  }
  EXPECT_EQ(pinged, kPeers);
}

TEST_F(Incast, ANodeWhoseRoundsTakeATickStillPingsEveryPeer) {
  pass(Detector::kProbeAfter + 1);
  EXPECT_EQ(count_pinged(), kPeers);
}

TEST_F(Incast, APingThatWaitsForItsTurnGoesAheadOfAnyOtherMessage) {
  const int last = kFirst + kPeers - 1;
  pass(Detector::kProbeAfter);
  hear(last, encoded(wire::NodePing{5}));
  EXPECT_EQ(first_in(sent_to(last)).kind, wire::NodePing::kKind);
}

TEST_F(Incast, LatePongsFromManyPeersShrinkTheWindow) {
  begin_a_get();
  pass_with_late_peers(kAWhile, kPeers / 4);
  EXPECT_EQ(pieces_of_a_gather(), 1);
}

TEST_F(Incast, LatePongsFromTwoPeersDoNot) {
  begin_a_get();
  pass_with_late_peers(kAWhile, 2);
  EXPECT_GE(pieces_of_a_gather(), 8);
}

TEST_F(Incast, NorDoLatePongsFromPeersThatAreOnlyBusy) {
  is_path_to_blame_ = false;
  begin_a_get();
  pass_with_late_peers(kAWhile, kPeers / 4);
  EXPECT_GE(pieces_of_a_gather(), 8);
}

TEST_F(Incast, TheWindowGrowsAgainWhilePongsArePrompt) {
  begin_a_get();
  pass_with_late_peers(kAWhile, kPeers / 4);
  pass_with_late_peers(2 * kTicksPerTimeout, 0);
  EXPECT_GE(pieces_of_a_gather(), 4);
}

}  // namespace
}  // namespace plasmid
