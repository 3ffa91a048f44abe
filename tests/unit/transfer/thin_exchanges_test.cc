// What spares a thin exchange its frames: pieces without acks, standing credit, and joined gathers.
#include "unit/core_fixture.h"

namespace plasmid {
namespace {

using std::chrono::milliseconds;
using wire::Offer;

class WithoutAcks : public CoreFixture {
 protected:
  explicit WithoutAcks(std::uint64_t inflight_bytes = 8 * kMiB)
      : CoreFixture(4 * kLarge, inflight_bytes) {}

  // False if the piece needs an Ack.
  bool serve(int reader, std::uint64_t size = kKiB) {
    const Ref ref = ref_of(++objects_, size);
    add_copy(ref, true);
    EXPECT_TRUE(hear(reader, encoded(wire::Grant{ref.id, 0, static_cast<std::uint32_t>(size)})));
    return std::exchange(pieces_[peer(reader)], {}).at(0).needs_ack == 0;
  }
  std::uint64_t in_flight() const { return transfer_.counts().inflight_bytes; }

  bool has_delivered_ = false;

 private:
  std::uint64_t copies_below() const override { return 48 * kKiB; }
  bool has_delivered_all(PeerId /*link*/) override { return has_delivered_; }

  std::uint64_t objects_ = 0;
};

TEST_F(WithoutAcks, APieceIsPinnedUntilCopiedAndChargedUntilDelivered) {
  ASSERT_TRUE(serve(2));
  has_delivered_ = true;  // Of the bytes before it.
  pass_time(milliseconds(50));
  EXPECT_GT(store_.pinned_bytes(), 0);
  EXPECT_EQ(in_flight(), kKiB);

  has_delivered_ = false;
  transfer_.sender().on_copied(peer(2), 1);
  pass_time(milliseconds(50));
  EXPECT_EQ(store_.pinned_bytes(), 0);
  EXPECT_EQ(in_flight(), kKiB);

  has_delivered_ = true;
  pass(1);
  EXPECT_EQ(in_flight(), 0);
}

TEST_F(WithoutAcks, APieceThatIsSentByReferenceNeedsOneAndSoDoesTheNext) {
  EXPECT_TRUE(serve(2));
  transfer_.sender().on_copied(peer(2), 1);
  EXPECT_TRUE(serve(3));
  EXPECT_FALSE(serve(2, 48 * kKiB));
  EXPECT_TRUE(hear(2, encoded(wire::Ack{1})));
  EXPECT_EQ(in_flight(), kKiB);
  EXPECT_FALSE(hear(3, encoded(wire::Ack{1})));
  EXPECT_EQ(in_flight(), kKiB);
}

TEST_F(WithoutAcks, TheyEndBeforeTheLinkIsFull) {
  int reader = 2;
  while (serve(reader, 8 * kKiB)) ++reader;
  EXPECT_GT(reader, 4);
  EXPECT_LE(in_flight(), 96 * kKiB);
}

TEST_F(WithoutAcks, APeerIsDistrustedAfterAResetOrASlowDelivery) {
  ASSERT_TRUE(serve(2) && serve(3));
  reset(2);
  EXPECT_EQ(in_flight(), kKiB);
  EXPECT_FALSE(serve(2));
  pass(2);
  EXPECT_FALSE(serve(3));
  EXPECT_TRUE(serve(4));
}

class WithTheSmallestBudget : public WithoutAcks {
 protected:
  WithTheSmallestBudget() : WithoutAcks(Budget::kSmallest) {}
};

TEST_F(WithTheSmallestBudget, EveryPieceNeedsAnAck) { EXPECT_FALSE(serve(2)); }

// Node 0 is the home.
class GivingCredit : public CoreFixture {
 protected:
  bool offer(int sender, std::uint32_t held, std::uint64_t size = kKiB) {
    last_ = ref_of(last_.id.number + 1, size);
    const auto queue = wire::QueueId{last_.id.number};
    return hear(sender, encoded(Offer{last_, held, wire::Keep::kScattered, queue}));
  }
  bool deliver(int sender, bool is_unasked, std::uint64_t damage = 0) {
    const wire::Piece piece{.length = static_cast<std::uint32_t>(last_.size),
                            .lease_age_ms = 0,
                            .needs_ack = 0,
                            .is_unasked = is_unasked};
    if (!transfer_.receiver().match(peer(sender), {&piece, 1})) return false;
    land(sender, piece, last_.checksum ^ damage);
    return true;
  }
  // By a first exchange.
  std::uint64_t earn_credit(int sender) {
    EXPECT_TRUE(offer(sender, Offer::kLacksCredit) && deliver(sender, false));
    const auto given = take<wire::Credit>(sent_to(sender));
    sent_to(sender).clear();
    return given.empty() ? 0 : given[0].bytes;
  }

  Ref last_;
};

TEST_F(GivingCredit, AnOfferWithBytesIsAnsweredOnlyOnce) {
  ASSERT_GT(earn_credit(2), 0);
  ASSERT_TRUE(offer(2, Offer::kWithBytes));
  EXPECT_THAT(sent_to(2), IsEmpty());
  ASSERT_TRUE(deliver(2, true));
  EXPECT_THAT(take<wire::Stored>(sent_to(2)), SizeIs(1));
  EXPECT_EQ(take<wire::Credit>(sent_to(2)).at(0).bytes, kKiB);
  EXPECT_THAT(sent_to(2), IsEmpty());
}

TEST_F(GivingCredit, BytesBeyondItAreABreach) {
  EXPECT_FALSE(offer(2, Offer::kWithBytes));
  const std::uint64_t credit = earn_credit(3);
  EXPECT_FALSE(deliver(3, true));
  EXPECT_TRUE(offer(3, Offer::kWithBytes, credit));
  EXPECT_FALSE(offer(3, Offer::kWithBytes, 1));
}

TEST_F(GivingCredit, DamagedBytesAreGrantedAgain) {
  earn_credit(2);
  ASSERT_TRUE(offer(2, Offer::kWithBytes) && deliver(2, true, 1));
  EXPECT_THAT(take<wire::Stored>(sent_to(2)), IsEmpty());
  EXPECT_EQ(take<wire::Grant>(sent_to(2)).at(0).object, last_.id);
}

TEST_F(GivingCredit, BytesForWhichThereIsNoRoomLandNowhereAndAreGrantedLater) {
  earn_credit(2);
  Pin filler = add_copy(ref_of(1000, store_.capacity() - (64 * kKiB)));
  ASSERT_TRUE(offer(2, Offer::kWithBytes, 100 * kKiB) && deliver(2, true));
  EXPECT_EQ(store_.find(last_.id), nullptr);
  EXPECT_THAT(take<wire::Credit>(sent_to(2)), IsEmpty());
  store_.drop(*std::exchange(filler, {}), ErrorCode::kObjectFreed, Proof::kFreed);
  core_.flush();
  EXPECT_EQ(take<wire::Grant>(sent_to(2)).at(0).object, last_.id);
}

TEST_F(GivingCredit, ALeaseIsDatedByTheCreditAndNotByItsArrival) {
  earn_credit(2);
  const Time credited_at = now_;
  pass(kTicksPerTimeout);
  ASSERT_TRUE(hear(2, encoded(wire::Credited{credited_at.time_since_epoch().count()})));
  ASSERT_TRUE(offer(2, Offer::kWithBytes) && deliver(2, true));
  EXPECT_EQ(store_.find(last_.id)->live_at(), credited_at);
}

TEST_F(GivingCredit, AThousandSendersShareAQuarterOfTheBudgetAndIdleOnesGiveItBack) {
  std::uint64_t all = 0;
  for (int sender = 2; sender < 1002; ++sender) all += earn_credit(sender);
  EXPECT_GT(all, inflight_bytes_ / 8);
  EXPECT_LE(all, inflight_bytes_ / 4);
  EXPECT_THAT(take<wire::Credit>(sent_to(2)), IsEmpty());

  pass(kTicksPerTimeout);
  EXPECT_EQ(earn_credit(1001), 0);
  EXPECT_EQ(take<wire::Credit>(sent_to(2)).at(0).is_recall, 1);
  EXPECT_FALSE(hear(2, encoded(wire::Credited{0, static_cast<std::uint32_t>(all)})));
  EXPECT_TRUE(hear(2, encoded(wire::Credited{0, 128 * kKiB})));
  EXPECT_GT(earn_credit(1001), 0);
  reset(3);
  EXPECT_GT(earn_credit(1000), 0);
}

// Sixty senders scatter to node 0, each again after a pause. Their bytes queue for its one link.
class SharingALink : public CoreFixture {
 protected:
  static constexpr std::uint32_t kSize = 100 * kKiB;
  static constexpr Duration kCrossing = milliseconds(8);  // At 100 Mbit/s.

  SharingALink() : CoreFixture(64 * kMiB, 64 * kMiB) {}

  // Gives the longest queue in the second half of that time, in bytes.
  std::uint64_t run(Duration time, Duration pause) {
    std::size_t longest = 0;
    with_credit_ = without_credit_ = 0;
    for (const Time end = now_ + time; now_ < end;) {
      for (int number = 2; number < 62; ++number) act(number, pause);
      if (now_ > end - (time / 2)) longest = std::max(longest, link_.size());
      pass_time(kCrossing);
      if (!link_.empty()) deliver(link_.front().first, link_.front().second);
    }
    return longest * kSize;
  }

  int with_credit_ = 0;
  int without_credit_ = 0;

 private:
  struct Scatterer {
    Ref ref;
    Time next_at;
    std::uint64_t credit = 0;
    std::optional<wire::Credited> echo;
    Time credited_at;
  };

  void act(int number, Duration pause) {
    Scatterer& sender = senders_[number];
    answer_pings(number);
    if (!take<wire::Grant>(sent_to(number)).empty()) link_.emplace_back(number, false);
    for (const wire::Credit& credit : take<wire::Credit>(sent_to(number))) {
      sender.credit += credit.bytes;
      sender.echo = wire::Credited{credit.sent};
      sender.credited_at = now_;
    }
    if (!take<wire::Stored>(sent_to(number)).empty()) {
      store_.drop(*store_.find(sender.ref.id), ErrorCode::kObjectFreed, Proof::kFreed);
      sender.next_at = now_ + (pause * (60 + number) / 60);
    }
    if (sender.next_at > now_) return;
    sender.next_at = kNever;
    sender.ref = ref_of(++objects_, kSize);
    ++(sender.credit < kSize ? without_credit_ : with_credit_);
    if (sender.credit < kSize) return offer(number, Offer::kLacksCredit);
    sender.credit -= kSize;
    sender.echo->held_us =
        static_cast<std::uint32_t>((now_ - sender.credited_at) / std::chrono::microseconds(1));
    link_.emplace_back(number, true);
    ++with_credit_;
  }
  void offer(int number, std::uint32_t held) {
    const Ref& ref = senders_[number].ref;
    const auto queue = wire::QueueId{ref.id.number};
    ASSERT_TRUE(hear(number, encoded(Offer{ref, held, wire::Keep::kScattered, queue})));
  }
  void deliver(int number, bool is_unasked) {
    link_.pop_front();
    if (is_unasked) {
      ASSERT_TRUE(hear(number, encoded(*senders_[number].echo)));
      offer(number, Offer::kWithBytes);
    }
    const wire::Piece piece{
        .length = kSize, .lease_age_ms = 0, .needs_ack = 0, .is_unasked = is_unasked};
    ASSERT_TRUE(transfer_.receiver().match(peer(number), {&piece, 1}));
    land(number, piece, senders_[number].ref.checksum);
  }

  std::map<int, Scatterer> senders_;
  std::deque<std::pair<int, bool>> link_;  // Each piece's sender, and whether it is unasked.
  std::uint64_t objects_ = 0;
};

TEST_F(SharingALink, CreditStopsWhileItIsFullAndThenComesBack) {
  using std::chrono::seconds;
  for (int times = 0; times < 2; ++times) {
    run(seconds(6), seconds(1));
    run(seconds(2), seconds(1));
    EXPECT_GT(with_credit_, 60);
    EXPECT_EQ(without_credit_, 0);
    // Grants alone may queue two windows of twelve such pieces. Credit would queue all sixty.
    run(seconds(2), {});
    EXPECT_LE(run(seconds(2), {}), 24 * kSize);
    EXPECT_LT(10 * with_credit_, without_credit_);
  }
}

// Node 0 scatters to node 2.
class SpendingCredit : public CoreFixture {
 protected:
  void credit(std::uint32_t bytes) { ASSERT_TRUE(hear(2, encoded(wire::Credit{1, bytes}))); }
  // How each object was offered.
  std::vector<std::uint32_t> scatter(const std::vector<std::uint64_t>& sizes) {
    ++tag_;
    hear_worker(encoded(wire::Scatter{tag_ + 100}, {wire::HomeShare{node(2)}}));
    hear_worker(encoded(wire::Allocate{tag_, 0, 1, tag_ + 100}, sizes));
    refs_.clear();
    for (const std::uint64_t size : sizes)
      refs_.push_back({{worker_, (10 * tag_) + refs_.size()}, size, 0, node(0), node(2)});
    EXPECT_TRUE(hear_worker(encoded(wire::Seal{tag_}, refs_)));
    return offered();
  }
  std::vector<std::uint32_t> offered() {
    std::vector<std::uint32_t> how;
    for (const Offer& offer : take<Offer>(sent_to(2))) how.push_back(offer.held);
    return how;
  }

  wire::Tag tag_ = 0;
  std::vector<Ref> refs_;
};

TEST_F(SpendingCredit, OnlyAWholeBatchGoesWithItsBytes) {
  EXPECT_THAT(scatter({kKiB}), ElementsAre(Offer::kLacksCredit));
  credit(4 * kKiB);
  EXPECT_THAT(scatter({4 * kKiB, 1}), ElementsAre(Offer::kLacksCredit, Offer::kLacksCredit));
  EXPECT_THAT(scatter({1, kMiB}), ElementsAre(Offer::kHeld, Offer::kHeld));
  EXPECT_THAT(pieces_[peer(2)], IsEmpty());
  EXPECT_THAT(scatter({3 * kKiB, 1}), ElementsAre(Offer::kWithBytes, Offer::kWithBytes));
  ASSERT_THAT(pieces_[peer(2)], SizeIs(2));
  EXPECT_EQ(pieces_[peer(2)][1].is_unasked, 1);
  EXPECT_THAT(scatter({1}), ElementsAre(Offer::kLacksCredit));
}

TEST_F(SpendingCredit, APushAndARepeatWaitForGrants) {
  credit(64 * kKiB);
  add_copy(ref_of(1, kKiB));
  hear_worker(encoded(wire::Push{50, node(2)}, {ref_of(1, kKiB)}));
  EXPECT_THAT(offered(), ElementsAre(Offer::kHeld));
  EXPECT_THAT(scatter({kKiB}), ElementsAre(Offer::kWithBytes));
  reset(2);
  EXPECT_THAT(offered(), ElementsAre(Offer::kHeld, Offer::kHeld));
}

TEST_F(SpendingCredit, ARecallTakesWhatIsLeft) {
  credit(4 * kKiB);
  scatter({kKiB});
  sent_to(2).clear();
  ASSERT_TRUE(hear(2, encoded(wire::Credit{2, 0, 1})));
  EXPECT_EQ(take<wire::Credited>(sent_to(2)).at(0).returned, 3 * kKiB);
  EXPECT_THAT(scatter({1}), ElementsAre(Offer::kLacksCredit));
}

class JoiningGathers : public CoreFixture {
 protected:
  // How many grants have been sent since the last call.
  std::size_t get(std::size_t objects) {
    pass_time(std::chrono::microseconds(1));
    Items<wire::Get> refs;
    while (refs.size() < objects) refs.push_back(ref_of(++number_, kKiB));
    hear_worker(encoded(wire::Get{number_}, refs));
    return take<wire::Grant>(sent_to(1)).size();
  }
  void deliver(std::size_t pieces, Duration after) {
    pass_time(after);
    for (; pieces > 0; --pieces) land(1, {.length = kKiB, .lease_age_ms = 0});
  }

  std::uint64_t number_ = 0;
};

TEST_F(JoiningGathers, TheyWaitForABusyHoldersAnswerButALoneGetDoesNot) {
  deliver(get(1), milliseconds(1));
  deliver(get(8), milliseconds(10));
  EXPECT_EQ(get(2), 2);
  EXPECT_EQ(get(2) + get(3), 0);
  deliver(2, milliseconds(10));
  EXPECT_THAT(take<wire::Grant>(sent_to(1)), SizeIs(5));
  EXPECT_EQ(get(2), 0);
  EXPECT_EQ(get(1), 3);
}

TEST_F(JoiningGathers, TheyDoNotWaitForAHolderThatIsOnlyFar) {
  deliver(get(8), milliseconds(10));
  EXPECT_EQ(get(2), 2);
  EXPECT_EQ(get(2), 2);
}

class ChoosingHolders : public CoreFixture {
 protected:
  ChoosingHolders() { core_.set_roster({node(0), node(1), node(2), node(3), node(4)}); }

  // Each object's home and second holder.
  void get(const std::vector<std::pair<int, int>>& holders, std::uint64_t size = kKiB) {
    Items<wire::Get> refs;
    for (const auto& [home, second] : holders) {
      refs.push_back(ref_of(refs.size() + 1, size));
      refs.back().home = node(home);
      refs.back().set_second(node(second));
    }
    hear_worker(encoded(wire::Get{1}, refs));
  }
  std::vector<std::size_t> grants() {
    std::vector<std::size_t> counts;
    for (const int holder : {1, 2, 3, 4})
      counts.push_back(take<wire::Grant>(sent_to(holder)).size());
    return counts;
  }
};

TEST_F(ChoosingHolders, AGatherAsksAsFewAsItCan) {
  get({{1, 4}, {2, 4}, {3, 4}, {4, 1}});
  EXPECT_THAT(grants(), ElementsAre(0, 0, 0, 4));
}

TEST_F(ChoosingHolders, ANodeThatIsScatteringIsSpared) {
  hear(1, encoded(Offer{ref_of(99, kKiB), Offer::kHeld, wire::Keep::kScattered, wire::QueueId{1}}));
  sent_to(1).clear();
  get({{2, 1}, {3, 1}, {1, 4}});
  EXPECT_THAT(grants(), ElementsAre(0, 1, 1, 1));
}

TEST_F(ChoosingHolders, AHomeWithManyTimesItsShareIsSpared) {
  std::vector<Address> members;
  for (int number = 0; number < 16; ++number) members.push_back(node(number));
  core_.set_roster(members);
  get({{2, 1}, {2, 3}, {2, 1}, {2, 3}}, 100 * kKiB);
  EXPECT_THAT(grants(), ElementsAre(2, 0, 2, 0));
}

TEST_F(ChoosingHolders, WithNothingToGainItAsksTheHomes) {
  get({{1, 2}, {3, 4}});
  EXPECT_THAT(grants(), ElementsAre(1, 0, 1, 0));
}

TEST_F(ChoosingHolders, AHomeWithMuchToGiveIsAsked) {
  get({{1, 4}, {2, 4}}, 256 * kKiB);
  EXPECT_THAT(grants(), ElementsAre(1, 1, 0, 0));
}

}  // namespace
}  // namespace plasmid
