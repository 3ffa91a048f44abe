#include "unit/core_fixture.h"

namespace plasmid {
namespace {

using wire::Holds;

// A get of a large object whose home and owner are on node 1. No block ever comes.
class Reader : public CoreFixture {
 protected:
  Reader() { hear_worker(encoded(wire::Get{1}, {ref_})); }

  static std::vector<Address> nodes(int first, int last) {
    std::vector<Address> all;
    for (int number = first; number <= last; ++number) all.push_back(node(number));
    return all;
  }

  // Answers all that the node was asked about its copy. Gives how often it was asked.
  std::size_t answer(int number, Holds holds, const std::vector<Address>& others = {}) {
    if (number == 1) answer_owner_pings(peer(1));
    Items<wire::Availability> introduced;
    for (const Address& other : others) introduced.push_back({other, {}});
    const auto subscriptions = take<wire::Subscribe>(sent_to(number));
    for (const wire::Subscribe& subscription : subscriptions) {
      swarm_ = subscription.swarm;
      hear(number, encoded(wire::Availability{swarm_, holds, holds == Holds::kPart}, introduced));
    }
    return subscriptions.size() +
           answer_as_holder(number, holds == Holds::kPart ? Holds::kNothing : holds);
  }

  // The home has none, and the owner names a hundred holders.
  void search_among_many() {
    answer(1, Holds::kNothing);
    answer_as_owner(nodes(2, 101));
  }

  wire::SwarmKey swarm_{};
  const Ref ref_ = ref_of(1, kLarge);
};

TEST_F(Reader, AsksASlowSourceOnTheOwnersNodeEachQuestionOnlyOnce) {
  pass(kAWhile + kBriefly);
  EXPECT_THAT(take<wire::Lookup>(sent_to(1)), IsEmpty());
  EXPECT_THAT(take<wire::Query>(sent_to(1)), SizeIs(testing::Le(1)));
  EXPECT_EQ(answer(1, Holds::kWhole, nodes(2, 3)), 1);
  pass(kAWhile / 2);
  EXPECT_THAT(take<wire::Subscribe>(sent_to(1)), IsEmpty());
}

TEST_F(Reader, ThatStarvesAmongNeighboursSeldomAsksTheSourceAgain) {
  std::size_t polls = 0;
  std::size_t subscriptions = 0;
  for (Ticks tick = 0; tick < 4 * kAWhile; ++tick) {
    polls += answer_as_holder(1, Holds::kWhole);
    subscriptions += answer(1, Holds::kWhole, nodes(2, 5));
    for (int other = 2; other <= 5; ++other) answer(other, Holds::kPart);
    pass(1);
  }
  EXPECT_THAT(subscriptions, testing::AllOf(testing::Ge(2), testing::Le(3)));
  EXPECT_THAT(polls, testing::AllOf(testing::Ge(4), testing::Le(4 * kAWhile / kAskAfter)));
}

TEST_F(Reader, GivesUpWhenTheOwnerNamesOnlyRelaysThatItHasAlready) {
  answer(1, Holds::kPart, nodes(2, 3));
  for (Ticks tick = 0; tick < kTicksPerTimeout && replies().empty(); ++tick) {
    for (int other = 1; other <= 3; ++other) answer(other, Holds::kPart);
    answer_as_owner(nodes(1, 3));
    pass(1);
  }
  EXPECT_EQ(take_error(), ErrorCode::kObjectLost);
}

TEST_F(Reader, WaitsOutAShortCutOfARelayThatHasBecomeTheOnlyHolder) {
  for (Ticks tick = 0; tick < kGiveUpAfter; ++tick) {
    answer(1, Holds::kWhole, {node(2)});
    answer(2, Holds::kPart);
    pass(1);
  }
  hear(1, encoded(wire::Availability{swarm_, Holds::kNothing, 0}, {}));
  for (Ticks tick = 1; tick < kTicksPerTimeout / 2; ++tick) {
    answer(1, Holds::kNothing);
    answer_as_owner({node(2)});
    pass(1);
  }
  EXPECT_TRUE(replies().empty());
}

TEST_F(Reader, AsksEachSilentHolderOnlyOnce) {
  search_among_many();
  pass(kAWhile + kAskAfter);
  for (int other = 2; other <= 101; ++other) {
    EXPECT_THAT(take<wire::Query>(sent_to(other)), SizeIs(1));
  }
}

TEST_F(Reader, LetsMostHoldersGoOnceOneHasAnswered) {
  search_among_many();
  answer(101, Holds::kWhole);
  for (int other = 2; other <= 100; ++other) sent_to(other).clear();
  pass(kAskAfter);
  std::size_t pinged = 0;
  for (int other = 2; other <= 100; ++other) pinged += take<wire::NodePing>(sent_to(other)).size();
  EXPECT_LE(pinged, Uploads::kSlotsAtRelay);
  EXPECT_THAT(take<wire::Unsubscribe>(sent_to(101)), IsEmpty());
}

// A get of a large object from nodes 1 to 3, which all have it whole.
class Downloader : public CoreFixture {
 protected:
  Downloader() {
    hear_worker(encoded(wire::Get{1}, {ref_}));
    const wire::Availability whole{take<wire::Subscribe>(sent_to(1)).at(0).swarm, Holds::kWhole, 1};
    for (int number = 1; number <= 3; ++number) {
      hear(number, encoded(whole, {{node(2), {}}, {node(3), {}}}));
    }
  }

  // Answers all of the node's grants, and says how many there were. The store is all zeros, and so
  // is the list of checksums.
  std::size_t deliver(int number) {
    const auto grants = take<wire::Grant>(sent_to(number));
    for (const wire::Grant& grant : grants) {
      const bool is_root = grant.block == Layout(ref_.size).root();
      transfer_.receiver().land(peer(number), {grant.length}, is_root ? ref_.checksum : 0);
    }
    core_.flush();
    return grants.size();
  }

  const Ref ref_ = ref_of(1, 7 * kMiB);
};

TEST_F(Downloader, AsksASlowSourceForOnePieceAtATime) {
  std::vector<std::size_t> from_slow;
  for (int step = 1; step <= 9; ++step) {
    core_.set_time(now_ += std::chrono::milliseconds(3));
    deliver(1);
    deliver(2);
    if (step % 3 == 0) from_slow.push_back(deliver(3));
  }
  EXPECT_THAT(from_slow, ElementsAre(testing::Gt(1), 1, 1));
}

}  // namespace
}  // namespace plasmid
