// A node does not fill its own link so far that it, or its peers, would seem dead.
#include "unit/core_fixture.h"

namespace plasmid {
namespace {

constexpr std::uint32_t kCongestedBlock = 60 * kKiB;
constexpr int kCongestedPeers = 60;

class Congestion : public CoreFixture {
 protected:
  void all_ask_for_a_block() {
    add_copy(ref_of(1, kCongestedBlock));
    for (int number = 2; number < 2 + kCongestedPeers; ++number) {
      hear(number, encoded(wire::Grant{ref_of(1, kCongestedBlock).id, 0, kCongestedBlock}));
    }
  }

  void pass_in_steps(Ticks ticks) {
    for (Ticks step = 0; step < 10 * ticks; ++step) pass_time(tick_length(kTimeout) / 10);
  }
};

TEST_F(Congestion, ASenderWhoseLinkDeliversNothingYetQueuesNoMoreForOtherReaders) {
  all_ask_for_a_block();
  pass_in_steps(kAWhile);
  EXPECT_LE(pieces_.size(), 2);
}

// A shaper lets a first burst through at full speed.
TEST_F(Congestion, OneQuickAcknowledgementDoesNotOpenTheLinkToAllReaders) {
  all_ask_for_a_block();
  pass_time(std::chrono::milliseconds(1));
  hear(2, encoded(wire::Ack{1}));
  pass_in_steps(kAWhile);
  EXPECT_LE(pieces_.size(), 4);
}

TEST_F(Congestion, AReaderThatAnswersIsNotHeldUpByThoseThatHaveStalled) {
  all_ask_for_a_block();
  const int last = 1 + kCongestedPeers;
  for (Ticks tick = 0; tick < kAWhile * 2 && !pieces_.contains(peer(last)); ++tick) {
    for (int step = 0; step < 10; ++step) {
      pass_time(tick_length(kTimeout) / 10);
      answer_pings(last);
    }
  }
  EXPECT_TRUE(pieces_.contains(peer(last)));
}

TEST_F(Congestion, AReaderThatComesAfterOthersHaveStalledWaitsOnlyARoundTrip) {
  all_ask_for_a_block();
  pass_in_steps(kAWhile);
  const int late = 2 + kCongestedPeers;
  hear(late, encoded(wire::Grant{ref_of(1, kCongestedBlock).id, 0, kCongestedBlock}));
  EXPECT_THAT(take<wire::NodePing>(sent_to(late)), SizeIs(1));
}

TEST_F(Congestion, AReceiverStopsAskingMorePeersWhileLatePiecesKeepLanding) {
  std::vector<Ref> refs;
  for (int number = 2; number < 2 + kCongestedPeers; ++number) {
    refs.push_back(ref_of(number, kCongestedBlock));
    refs.back().home = node(number);
  }
  hear_worker(encoded(wire::Get{1}, refs));
  pass_time(std::chrono::milliseconds(110));
  for (int number = 2; number < 9; ++number) {
    land(number, {kCongestedBlock, 0});
    pass_in_steps(1);
  }
  EXPECT_LE(transfer_.counts().inflight_bytes, 36 * kCongestedBlock);
}

}  // namespace
}  // namespace plasmid
