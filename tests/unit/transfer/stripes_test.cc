// A fast peer gets more connections, and nothing depends on them.
#include "unit/core_fixture.h"

namespace plasmid {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

// Node 0 gathers many objects from node 1.
class StripedReader : public CoreFixture {
 protected:
  static constexpr std::uint32_t kSize = 200 * kKiB;
  static constexpr std::uint64_t kObjects = 300;
  static constexpr int kInSample = 42;

  StripedReader() : CoreFixture(64 * kMiB, 64 * kMiB) {
    Items<wire::Get> refs;
    for (std::uint64_t number = 1; number <= kObjects; ++number)
      refs.push_back(ref_of(number, kSize));
    hear_worker(encoded(wire::Get{1}, refs));
    for (const wire::Subscribe& request : take<wire::Subscribe>(sent_to(1)))
      hear(1, encoded(wire::Availability{request.swarm, wire::Holds::kWhole, 1}));
  }

  PeerId stripe(int number) { return stripe_from(peer(1), number); }

  static Duration patience() { return std::min<Duration>(milliseconds(1000), kTimeout / 5); }

  std::deque<wire::Grant>& open_on(int number) {
    for (const wire::Grant& grant : take<wire::Grant>(to_peers_[stripe(number)]))
      open_[number].push_back(grant);
    return open_[number];
  }

  void deliver(int number, int pieces, Duration each) {
    for (; pieces > 0 && !open_on(number).empty(); --pieces) {
      const Ref ref = ref_of(open_[number].front().object.number, kSize);
      open_[number].pop_front();
      core_.set_time(now_ += each);
      transfer_.receiver().land(stripe(number), {.length = kSize, .lease_age_ms = 0}, ref.checksum);
      core_.flush();
    }
  }

  std::size_t take_dials() {
    std::size_t dials = 0;
    for (auto& [link, messages] : to_peers_) dials += take<wire::Stripe>(messages).size();
    return dials;
  }

  void open_two_stripes() {
    deliver(0, kInSample, microseconds(350));
    ASSERT_EQ(take_dials(), 2);
    for (const std::uint64_t number : {1, 2}) hear(1, encoded(wire::Stripe{number}));
    deliver(0, kObjects, microseconds(350));
    ASSERT_FALSE(open_on(1).empty() || open_on(2).empty());
  }

  void expect_an_end_on_the_usual_link() {
    EXPECT_THAT(take<wire::EndStripes>(sent_to(1)), SizeIs(1));
    EXPECT_EQ(open_on(0).size(), open_[1].size() + open_[2].size());
    deliver(0, kObjects, microseconds(1));
    EXPECT_EQ(take_error(), ErrorCode{});
    EXPECT_EQ(transfer_.counts().received_bytes, kObjects * kSize);
    EXPECT_EQ(transfer_.counts().inflight_bytes, 0);
  }

  std::map<int, std::deque<wire::Grant>> open_;
};

TEST_F(StripedReader, APeerAtFourGigabitsGetsNoStripe) {
  deliver(0, kObjects, microseconds(410));
  EXPECT_EQ(transfer_.counts().received_bytes, kObjects * kSize);
  EXPECT_EQ(take_dials(), 0);
}

TEST_F(StripedReader, AFewMegabytesGetNoStripeHoweverFast) {
  deliver(0, 30, microseconds(1));
  EXPECT_EQ(take_dials(), 0);
  deliver(0, 30, microseconds(1));
  EXPECT_EQ(take_dials(), wire::kMostStripes);
}

TEST_F(StripedReader, StripesAreAddedOnlyAsTheRateGrows) {
  deliver(0, 2 * kInSample, microseconds(350));
  EXPECT_EQ(take_dials(), 2);
  deliver(0, 2 * kInSample, microseconds(250));
  EXPECT_EQ(take_dials(), 1);
}

TEST_F(StripedReader, AStripeIsNotUsedUntilTheUsualLinkVouchesForIt) {
  deliver(0, kInSample, microseconds(350));
  EXPECT_FALSE(hear_on(stripe(1), encoded(wire::Stripe{1})));
  core_.on_reset(stripe(2), Cause::kRefused);
  deliver(0, kObjects, microseconds(350));
  EXPECT_EQ(take_error(), ErrorCode{});
}

TEST_F(StripedReader, TheGrantsOfABrokenStripeAreRepeated) {
  open_two_stripes();
  core_.on_reset(stripe(2), Cause::kReset);
  expect_an_end_on_the_usual_link();
}

TEST_F(StripedReader, TheGrantsOfAStalledStripeAreRepeated) {
  open_two_stripes();
  pass_time(patience() - milliseconds(60));
  EXPECT_THAT(take<wire::EndStripes>(sent_to(1)), SizeIs(0)) << "its holder may wait for a core";
  pass_time(milliseconds(110));
  expect_an_end_on_the_usual_link();
}

TEST_F(StripedReader, StripesThatHaveBecomeSlowDeliverWhatTheyOweBeforeTheyClose) {
  open_two_stripes();
  while (!open_on(1).empty() || !open_on(2).empty()) {
    ASSERT_THAT(take<wire::EndStripes>(sent_to(1)), SizeIs(0));
    for (const int number : {0, 1, 2}) deliver(number, 1, milliseconds(20));
  }
  deliver(0, 5, milliseconds(20));
  EXPECT_THAT(take<wire::EndStripes>(sent_to(1)), SizeIs(1));
  EXPECT_FALSE(open_on(0).empty()) << "the gather is still under way";
}

TEST_F(StripedReader, IdleStripesAreClosed) {
  open_two_stripes();
  while (!open_on(1).empty() || !open_on(2).empty()) {
    for (const int number : {1, 2}) deliver(number, 1, microseconds(350));
  }
  EXPECT_EQ(take_error(), ErrorCode{});
  EXPECT_THAT(take<wire::EndStripes>(sent_to(1)), SizeIs(0));
  pass_time(milliseconds(1000));
  EXPECT_THAT(take<wire::EndStripes>(sent_to(1)), SizeIs(1));
}

// Node 1 reads from node 0.
class StripedHolder : public CoreFixture {
 protected:
  StripedHolder() {
    add_copy(ref_);
    grant_on(0);
    hear(1, encoded(wire::Ack{1}));
    hear_on(stripe(1), encoded(wire::Stripe{1}));
    hear_on(stripe(2), encoded(wire::Stripe{2}));
  }

  PeerId stripe(int number) { return stripe_to(peer(1), number); }
  bool grant_on(int which) {
    const auto number = static_cast<std::uint8_t>(which);
    return hear_on(stripe(number), encoded(wire::Grant{ref_.id, 0, kKiB, 0, 0, number}));
  }

  const Ref ref_ = ref_of(1, kKiB);
};

TEST_F(StripedHolder, EachStripeHasItsOwnPiecesAndAcknowledgements) {
  EXPECT_THAT(take<wire::Stripe>(sent_to(1)), SizeIs(2));
  for (const int number : {1, 2, 1}) ASSERT_TRUE(grant_on(number));
  EXPECT_THAT(pieces_[stripe(1)], SizeIs(2));
  EXPECT_TRUE(hear_on(stripe(2), encoded(wire::Ack{1})));
  EXPECT_FALSE(hear_on(stripe(2), encoded(wire::Ack{1})));
  EXPECT_EQ(transfer_.counts().inflight_bytes, 2 * kKiB);
}

TEST_F(StripedHolder, ABrokenStripeGivesBackItsBudgetAndItsGrantsGoUnanswered) {
  for (int i = 0; i < 1500; ++i) ASSERT_TRUE(grant_on(i % 3));
  const std::size_t sent = pieces_[stripe(1)].size();
  ASSERT_LT(sent, 500);
  core_.on_reset(stripe(2), Cause::kReset);
  for (int i = 0; i < 500; ++i) ASSERT_TRUE(hear(1, encoded(wire::Ack{1})));
  EXPECT_THAT(pieces_[stripe(1)], SizeIs(sent));
  EXPECT_EQ(transfer_.counts().inflight_bytes, 0);
}

TEST_F(StripedHolder, AStripeCarriesNothingElse) {
  EXPECT_FALSE(grant_on(3));
  EXPECT_FALSE(hear(1, encoded(wire::Grant{ref_.id, 0, kKiB, 0, 0, 200})));
  EXPECT_FALSE(hear_on(stripe(1), encoded(wire::NodePing{1})));
  EXPECT_FALSE(hear_on(stripe_to(peer(2), 1), encoded(wire::Stripe{1}))) << "it reads nothing here";
}

TEST_F(StripedHolder, AReaderIsToldTheJobOfWhatItReadsOnAStripe) {
  Shares& shares = transfer_.roster().shares();
  shares.learn(wire::Route{kOwner, node(2), RefKind::kOfJob}).job.id = kStandingJob;
  ASSERT_TRUE(grant_on(1));
  EXPECT_THAT(take<wire::Describe>(sent_to(1)), SizeIs(1));
  EXPECT_THAT(take<wire::Describe>(to_peers_[stripe(1)]), SizeIs(1));
}

TEST_F(StripedReader, LearnsAJobFromAStripeAlone) {
  const wire::Route share{OwnerId{0x4202}, node(2), RefKind::kOfJob};
  ASSERT_TRUE(hear_on(stripe(1), encoded(wire::Describe{share, {kStandingJob}})));
  EXPECT_EQ(transfer_.roster().shares().learn(share).job.id, kStandingJob);
}

}  // namespace
}  // namespace plasmid
