// Small reads pass large transfers, and those of popular objects are passed on.
#include "unit/core_fixture.h"

namespace plasmid {
namespace {

using SmallReads = CoreFixture;

TEST_F(SmallReads, AnExpressGrantIsAnsweredWhileOthersWaitForTheWindow) {
  const Ref bulky = ref_of(1, 200 * kKiB);
  const Ref small = ref_of(2, kKiB);
  add_copy(bulky);
  add_copy(small);
  for (int i = 0; i < 20; ++i) hear(1, encoded(wire::Grant{bulky.id, 0, 200 * kKiB}));
  const std::size_t waiting = 20 - pieces_[peer(1)].size();
  ASSERT_GT(waiting, 0);
  hear(1, encoded(wire::Grant{small.id, 0, kKiB, 1}));
  EXPECT_EQ(pieces_[peer(1)].back().length, kKiB);
  EXPECT_EQ(pieces_[peer(1)].back().overtakes, waiting);
}

TEST_F(SmallReads, ALoneGetIsGrantedAndLandsAheadOfALargeGather) {
  Items<wire::Get> many;
  for (std::uint64_t number = 1; number <= 30; ++number) many.push_back(ref_of(number, 200 * kKiB));
  hear_worker(encoded(wire::Get{1}, many));
  const wire::SwarmKey swarm = take<wire::Subscribe>(sent_to(1)).at(0).swarm;
  hear(1, encoded(wire::Availability{swarm, wire::Holds::kWhole, 1}));
  const auto ahead = static_cast<std::uint32_t>(take<wire::Grant>(sent_to(1)).size());
  ASSERT_GT(ahead, 0);
  ASSERT_LT(ahead, many.size());

  const Ref lone = ref_of(99, kKiB);
  hear_worker(encoded(wire::Get{2}, {lone}));
  EXPECT_NE(take<wire::Grant>(sent_to(1)).at(0).express, 0);
  wire::Piece piece{.length = kKiB, .lease_age_ms = 0, .overtakes = ahead + 1};
  EXPECT_FALSE(transfer_.receiver().match(peer(1), std::span(&piece, 1)));
  piece.overtakes = ahead;
  ASSERT_TRUE(transfer_.receiver().match(peer(1), std::span(&piece, 1)));
  land(1, piece, lone.checksum);
  EXPECT_EQ(take<wire::Got>(replies()).at(0).tag, 2);
}

TEST_F(SmallReads, ASwampedHolderPassesMostReadersOn) {
  const Ref popular = ref_of(1, 100 * kKiB);
  add_copy(popular);
  int served = 0;
  for (int reader = 1; reader <= 500; ++reader) {
    hear(reader, encoded(wire::Grant{popular.id, 0, 100 * kKiB, 0, 1}));
    const bool is_referred = pieces_[peer(reader)].at(0).is_missing();
    ASSERT_THAT(take<wire::Referral>(sent_to(reader)), SizeIs(is_referred ? 1 : 0));
    ASSERT_TRUE(!is_referred || reader > 10) << "a few readers do not swamp it";
    if (!is_referred) served += hear(reader, encoded(wire::Ack{1})) ? 1 : 0;
  }
  EXPECT_LT(served, 60);
  hear(501, encoded(wire::Grant{popular.id, 0, 100 * kKiB, 0, 0}));
  EXPECT_FALSE(pieces_[peer(501)].at(0).is_missing());
}

TEST_F(SmallReads, AnObjectThatIsMostOfASlowLinksLoadIsLeftToItsSwarm) {
  const Ref popular = ref_of(1, 200 * kKiB);
  add_copy(popular);
  for (int reader = 1; reader <= 20; ++reader) {
    hear(reader, encoded(wire::Grant{popular.id, 0, 200 * kKiB, 0, 1}));
    if (!pieces_[peer(reader)].at(0).is_missing()) hear(reader, encoded(wire::Ack{1}));
  }
  EXPECT_EQ(take<wire::Referral>(sent_to(20)).at(0).relay, node(0));
}

TEST_F(SmallReads, AReaderThatIsReferredToTheSwarmSubscribes) {
  for (const std::uint64_t size : {std::uint64_t{0}, 200 * kKiB}) {
    const Ref popular = ref_of(size + 1, size);
    hear_worker(encoded(wire::Get{size + 1}, {popular}));
    sent_to(1).clear();
    hear(1, encoded(wire::Referral{popular.id, node(1)}));
    land(1, {.holds = wire::Holds::kReferred});
    Buffer sent = sent_to(1);
    EXPECT_THAT(take<wire::Subscribe>(sent), SizeIs(1));
    EXPECT_THAT(take<wire::Grant>(sent_to(1)), IsEmpty());
  }
}

// A get of one small object from each of many nodes.
class ThinGather : public CoreFixture {
 protected:
  static constexpr int kHolders = 400;

  ThinGather() {
    for (int holder = 1; holder <= kHolders; ++holder) {
      refs_.push_back(ref_of(holder, kKiB));
      refs_.back().home = node(holder);
    }
    hear_worker(encoded(wire::Get{1}, refs_));
  }

  // Gives the most that were asked at once.
  std::size_t answer_all_after(Duration delay) {
    std::size_t most = 0;
    for (std::vector<int> asked; !(asked = take_asked()).empty(); core_.flush()) {
      most = std::max(most, asked.size());
      core_.set_time(core_.context().now + delay);
      for (const int holder : asked) {
        transfer_.receiver().land(peer(holder), {.length = kKiB, .lease_age_ms = 0},
                                  refs_[holder - 1].checksum);
      }
    }
    EXPECT_THAT(take<wire::Got>(replies()), SizeIs(1));
    return most;
  }

 private:
  std::vector<int> take_asked() {
    std::vector<int> asked;
    for (int holder = 1; holder <= kHolders; ++holder) {
      if (!take<wire::Grant>(sent_to(holder)).empty()) asked.push_back(holder);
    }
    return asked;
  }

  Items<wire::Get> refs_;
};

TEST_F(ThinGather, AsksHundredsAtOnceIfTheyArePrompt) {
  EXPECT_GT(answer_all_after(std::chrono::microseconds(200)), kHolders / 2);
}

TEST_F(ThinGather, AsksFewAtFirstIfTheyAreSlow) {
  EXPECT_LT(answer_all_after(std::chrono::milliseconds(20)), kHolders / 2);
}

// A get from node 1, which has passed it on to node 2.
class Referred : public CoreFixture {
 protected:
  Referred() {
    hear_worker(encoded(wire::Get{1}, {ref_}));
    EXPECT_NE(take<wire::Grant>(sent_to(1)).at(0).referable, 0);
    hear(1, encoded(wire::Referral{ref_.id, node(2)}));
    land(1, {.holds = wire::Holds::kReferred});
    EXPECT_EQ(take<wire::Grant>(sent_to(2)).at(0).referable, 0);
    EXPECT_THAT(sent_to(1), IsEmpty());
  }

  const Ref ref_ = ref_of(1, kKiB);
};

TEST_F(Referred, AReaderComesBackAtOnceIfTheRelayHasNoCopy) {
  land(2, {});
  EXPECT_EQ(take<wire::Grant>(sent_to(1)).at(0).referable, 0);
}

// The holder is swamped, so it is slower to answer a query than its owner is to answer lookups.
TEST_F(Referred, ARelaysRefusalIsNotTakenForTheHolders) {
  transfer_.receiver().land(peer(2), {}, 0);
  reset(2);  // In the same round, which turns the fetch back to the holder.
  EXPECT_THAT(take<wire::Grant>(sent_to(1)), SizeIs(1));
  for (Ticks tick = 0; tick < kAWhile; ++tick) {
    answer_as_owner({node(1)});
    pass(1);
  }
  EXPECT_THAT(take<wire::Got>(replies()), IsEmpty());
}

TEST_F(Referred, AReaderComesBackIfTheRelayIsSilent) {
  pass(kBriefly + 1);
  EXPECT_EQ(take<wire::Grant>(sent_to(1)).at(0).referable, 0);
}

}  // namespace
}  // namespace plasmid
