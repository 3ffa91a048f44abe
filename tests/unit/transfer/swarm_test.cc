#include "unit/core_fixture.h"

namespace plasmid {
namespace {

using std::chrono::milliseconds;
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
  for (Ticks tick = 0; tick < kAWhile / 2; ++tick) {
    pass(1);
    for (const int neighbour : {2, 3}) answer_pings(neighbour);  // Or it would ask for others.
  }
  EXPECT_THAT(take<wire::Subscribe>(sent_to(1)), IsEmpty());
}

// The first readers of a broadcast are introduced to many, and their true neighbours come last.
TEST_F(Reader, GivesItsNeighboursOnTheRingsASlotHoweverLateTheyCome) {
  const wire::Subscribe subscription = take<wire::Subscribe>(sent_to(1)).at(0);
  Rings rings(transfer_.peers());
  for (int other = 100; other > 1; --other) {
    rings.add(peer(other));
    hear(other, encoded(subscription));
  }
  std::vector<PeerId> served;
  for (int other = 2; other <= 100; ++other) {
    if (take<wire::Availability>(sent_to(other)).back().has_slot != 0)
      served.push_back(peer(other));
  }
  EXPECT_THAT(served, SizeIs(Uploads::kSlotsAtRelay));
  EXPECT_THAT(served, testing::IsSupersetOf(rings.around(kSelf)));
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
  EXPECT_THAT(polls,
              testing::AllOf(testing::Ge(4), testing::Le(4 * kAWhile / Fetcher::kPollEvery)));
}

// The source keeps no record of those that it has turned away, so they must find out by asking.
TEST_F(Reader, ThatWasTurnedAwayLearnsInTimeThatTheSourcesCopyHasGone) {
  ASSERT_EQ(answer(1, Holds::kWhole, nodes(2, 3)), 1);
  for (Ticks tick = 0; tick < kTicksPerTimeout - 1; ++tick, pass(1)) {
    answer(1, Holds::kNothing);
    answer_as_owner({});
    for (int other = 2; other <= 3; ++other) answer(other, Holds::kPart);
  }
  EXPECT_EQ(take_error(), ErrorCode::kObjectLost);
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

TEST_F(Reader, ProbesEachSilentHolderButAsksOnlyAFewAndThoseOnce) {
  search_among_many();
  pass(kAWhile + kAskAfter);
  for (int other = 2; other <= 101; ++other) {
    EXPECT_THAT(take<wire::NodePing>(sent_to(other)), testing::Not(IsEmpty()));
    EXPECT_THAT(take<wire::Query>(sent_to(other)), SizeIs(other <= 16 ? 1 : 0));
  }
}

TEST_F(Reader, FindsTheOneHolderOfAHundredThatAnswers) {
  search_among_many();
  for (Ticks tick = 0; tick < kAskAfter; ++tick, pass(1)) answer_as_holder(101, Holds::kWhole);
  EXPECT_THAT(take<wire::Subscribe>(sent_to(101)), SizeIs(1));
}

TEST_F(Reader, LetsMostHoldersGoOnceOneHasAnswered) {
  search_among_many();
  answer(2, Holds::kWhole);
  ASSERT_EQ(answer(2, Holds::kWhole), 1) << "the reader has subscribed";
  for (int other = 3; other <= 101; ++other) sent_to(other).clear();
  pass(kAskAfter);
  std::size_t pinged = 0;
  for (int other = 3; other <= 101; ++other) pinged += take<wire::NodePing>(sent_to(other)).size();
  EXPECT_LE(pinged, Uploads::kSlotsAtRelay);
  EXPECT_THAT(take<wire::Unsubscribe>(sent_to(2)), IsEmpty());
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
    core_.set_time(now_ += milliseconds(3));
    deliver(1);
    deliver(2);
    if (step % 3 == 0) from_slow.push_back(deliver(3));
  }
  EXPECT_THAT(from_slow, ElementsAre(testing::Gt(1), 1, 1));
}

TEST_F(Downloader, GivesTheGrantsOfAStalledSourceToTheOthers) {
  const auto deliver_all_but_from_3 = [this] {
    while (deliver(1) + deliver(2) > 0) {
    }
  };
  deliver_all_but_from_3();
  ASSERT_FALSE(store_.find(ref_.id)->is_whole());
  pass_time(milliseconds(200));
  deliver_all_but_from_3();
  EXPECT_TRUE(store_.find(ref_.id)->is_whole());
  EXPECT_EQ(transfer_.receiver().place_of(peer(3), 0), std::nullopt) << "a late piece has no place";
}

TEST_F(Downloader, TriesANeighbourAgainAfterAReset) {
  reset(2);
  EXPECT_THAT(take<wire::Subscribe>(sent_to(2)), SizeIs(1));
  reset(2);
  EXPECT_THAT(take<wire::Subscribe>(sent_to(2)), IsEmpty());
}

TEST_F(Reader, TakesABurstOfBadPiecesForOneFault) {
  hear(1, encoded(
              wire::Availability{take<wire::Subscribe>(sent_to(1)).at(0).swarm, Holds::kWhole, 1}));
  const auto grants = take<wire::Grant>(sent_to(1));
  ASSERT_GT(grants.size(), 9);
  pass_time(milliseconds(1));
  for (const wire::Grant& grant : grants) {
    const bool is_root = grant.block == Layout(ref_.size).root();
    transfer_.receiver().land(peer(1), {grant.length}, is_root ? ref_.checksum : 1);
  }
  core_.flush();
  EXPECT_THAT(take<wire::Unsubscribe>(sent_to(1)), IsEmpty());
  EXPECT_THAT(take<wire::Grant>(sent_to(1)), testing::Not(IsEmpty()));
}

// It starts at a random block, and again whenever it meets the end or a block that it has.
TEST_F(Reader, TakesBlocksInOrderFromItsOnlySource) {
  hear(1, encoded(
              wire::Availability{take<wire::Subscribe>(sent_to(1)).at(0).swarm, Holds::kWhole, 1}));
  const auto grants = take<wire::Grant>(sent_to(1));
  ASSERT_GT(grants.size(), 9);
  Set<std::uint32_t> asked;
  for (std::size_t i = 1; i < grants.size(); ++i) {
    asked.insert(grants[i - 1].block);
    const std::uint32_t next = grants[i - 1].block + 1;
    if (next >= Layout(ref_.size).data_blocks() || asked.contains(next)) continue;
    EXPECT_EQ(grants[i].block, next);
  }
}

TEST_F(Reader, LeavesWithAStalledSourceWhatNoOtherHas) {
  hear(1, encoded(
              wire::Availability{take<wire::Subscribe>(sent_to(1)).at(0).swarm, Holds::kWhole, 1}));
  ASSERT_THAT(take<wire::Grant>(sent_to(1)), testing::Not(IsEmpty()));
  pass(kBriefly);
  ASSERT_TRUE(transfer_.receiver().is_stalled(peer(1)));
  EXPECT_NE(transfer_.receiver().place_of(peer(1), 0), std::nullopt);
}

// Gets of many small objects from node 1.
class SharedSwarm : public CoreFixture {
 protected:
  SharedSwarm() {
    for (std::uint64_t number = 1; number <= 12; ++number)
      refs_.push_back(ref_of(number, 100 * kKiB));
  }

  // Of a get that is then withdrawn.
  std::vector<Kept<wire::Subscribe>> subscriptions_for(const std::vector<Ref>& refs) {
    hear_worker(encoded(wire::Get{1}, refs));
    hear_worker(encoded(wire::Cancel{1}));
    return take<wire::Subscribe>(sent_to(1));
  }

  wire::SwarmKey start() {
    hear_worker(encoded(wire::Get{1}, refs_));
    return take<wire::Subscribe>(sent_to(1)).at(0).swarm;
  }

  // Answers grants until there are no more, and returns them. The node lacks the object `missing`.
  std::vector<wire::Grant> deliver(int number, std::uint64_t missing = 0) {
    std::vector<wire::Grant> all;
    for (std::size_t next = 0;; ++next) {
      for (const wire::Grant& grant : take<wire::Grant>(sent_to(number))) all.push_back(grant);
      if (next == all.size()) return all;
      land(number,
           all[next].object.number == missing ? wire::Piece{} : wire::Piece{all[next].length, 0});
    }
  }

  std::vector<Ref> refs_;
};

TEST_F(SharedSwarm, HasOneKeyForOneListInAnyOrderAndAnotherForAnother) {
  const auto subscriptions = subscriptions_for(refs_);
  ASSERT_THAT(subscriptions, SizeIs(1));
  std::ranges::reverse(refs_);
  std::swap(refs_[3], refs_[7]);
  EXPECT_EQ(subscriptions_for(refs_).at(0).swarm, subscriptions[0].swarm);
  refs_.erase(refs_.begin() + 5);
  EXPECT_NE(subscriptions_for(refs_).at(0).swarm, subscriptions[0].swarm);
}

TEST_F(SharedSwarm, IsNotWorthARoundTripForAShortList) {
  refs_.resize(3);
  EXPECT_THAT(subscriptions_for(refs_), IsEmpty());
  EXPECT_THAT(take<wire::Grant>(sent_to(1)), testing::Not(IsEmpty()));
}

TEST_F(SharedSwarm, TakesFromANeighbourTheObjectsThatItHas) {
  const wire::SwarmKey swarm = start();
  hear(1, encoded(wire::Availability{swarm, Holds::kWhole, 0}, {{node(2), {}}}));
  hear(2, encoded(wire::Availability{swarm, Holds::kPart, 1}));
  hear(2, encoded(wire::Have{swarm, 0}, {0b101}));
  std::vector<std::uint64_t> numbers;
  for (const wire::Grant& grant : deliver(2)) numbers.push_back(grant.object.number);
  EXPECT_THAT(numbers, UnorderedElementsAre(1, 3));
  hear(1, encoded(wire::Availability{swarm, Holds::kWhole, 1}));
  EXPECT_THAT(deliver(1), SizeIs(refs_.size() - 2));
  EXPECT_THAT(take<wire::Got>(replies()), SizeIs(1));
}

TEST_F(SharedSwarm, IsNotPassedByGathersThatBeganLater) {
  for (std::uint64_t number = 13; number <= 40; ++number) {
    refs_.push_back(ref_of(number, 100 * kKiB));
  }
  const wire::SwarmKey swarm = start();
  hear(1, encoded(wire::Availability{swarm, Holds::kWhole, 1}));
  Items<wire::Get> later;
  for (std::uint64_t number = 100; number < 300; ++number) later.push_back(ref_of(number, kKiB));
  hear_worker(encoded(wire::Get{2}, later));
  deliver(1);
  EXPECT_EQ(take<wire::Got>(replies()).at(0).tag, 1);
}

TEST_F(SharedSwarm, IsLeftByAnObjectThatTheHolderLacksAndByNoOther) {
  constexpr std::uint64_t kMissing = 5;
  const wire::SwarmKey swarm = start();
  hear(1, encoded(wire::Availability{swarm, Holds::kWhole, 1}));
  std::vector<std::uint64_t> asked_alone;
  for (const wire::Grant& grant : deliver(1, kMissing)) {
    if (grant.swarm != swarm) asked_alone.push_back(grant.object.number);
  }
  EXPECT_THAT(asked_alone, ElementsAre(kMissing));
  answer_as_owner({node(2)});
  answer_as_holder(2, Holds::kWhole);
  EXPECT_THAT(deliver(2), SizeIs(1));
  const auto got = take<wire::Got>(replies()).at(0);
  for (const wire::Outcome& outcome : got.items) EXPECT_FALSE(outcome.failure);
}

TEST_F(SharedSwarm, AsksWhetherTheRestIsStillThereWhileItsFirstObjectsArrive) {
  hear(1, encoded(wire::Availability{start(), Holds::kWhole, 1}));
  for (Ticks half = 0; half < 2 * (kAskAfter + 1); ++half) {
    land(1, wire::Piece{100 * kKiB, 0});
    answer_pings(1);
    pass_time(tick_length(kTimeout) / 2);
  }
  EXPECT_THAT(take<wire::Query>(sent_to(1)), SizeIs(1));
}

TEST_F(SharedSwarm, MovesAsAWholeToASecondHolder) {
  for (Ref& ref : refs_) ref.home = node(2);
  hear_worker(encoded(wire::Get{1}, refs_));
  const wire::SwarmKey swarm = take<wire::Subscribe>(sent_to(2)).at(0).swarm;
  reset(2);
  answer_as_owner({node(3)});
  answer_as_holder(3, Holds::kWhole);
  EXPECT_THAT(take<wire::Grant>(sent_to(3)), IsEmpty());
  ASSERT_EQ(take<wire::Subscribe>(sent_to(3)).at(0).swarm, swarm);
  hear(3, encoded(wire::Availability{swarm, Holds::kWhole, 1}));
  EXPECT_THAT(deliver(3), SizeIs(refs_.size()));
}

TEST_F(SharedSwarm, BreaksUpIfTheHolderLacksItsFirstObject) {
  hear(1, encoded(wire::Availability{start(), Holds::kFreed, 0}));
  EXPECT_THAT(replies(), IsEmpty()) << "that answer was about one object only";
  EXPECT_THAT(deliver(1), SizeIs(refs_.size()));
}

// Many separate gets of large objects from node 1.
class SwarmLine : public CoreFixture {
 protected:
  static constexpr std::uint64_t kRunning = 128;

  SwarmLine() : CoreFixture(48 * kMiB) {
    for (std::uint64_t number = 1; number <= kRunning + 2; ++number) get(number, 1);
  }

  void get(std::uint64_t number, int home) {
    Ref ref = ref_of(number, Layout::kLargestSmallObject + 1);
    ref.home = node(home);
    hear_worker(encoded(wire::Get{number}, {ref}));
  }
};

TEST_F(SwarmLine, LetsOnlySoManyRunForOneHolderAndTheRestInOrder) {
  EXPECT_THAT(take<wire::Subscribe>(sent_to(1)), SizeIs(kRunning));
  hear_worker(encoded(wire::Cancel{1}));
  const auto next = take<wire::Subscribe>(sent_to(1));
  ASSERT_THAT(next, SizeIs(1));
  EXPECT_EQ(next[0].first.number, kRunning + 1);
}

TEST_F(SwarmLine, GivesNoTurnToOneThatWasWithdrawnWhileItWaited) {
  sent_to(1).clear();
  hear_worker(encoded(wire::Cancel{kRunning + 1}));
  EXPECT_THAT(take<wire::Subscribe>(sent_to(1)), IsEmpty());
  hear_worker(encoded(wire::Cancel{1}));
  EXPECT_EQ(take<wire::Subscribe>(sent_to(1)).at(0).first.number, kRunning + 2);
}

TEST_F(SwarmLine, HoldsUpNoOtherHolder) {
  get(kRunning + 3, 2);
  EXPECT_THAT(take<wire::Subscribe>(sent_to(2)), SizeIs(1));
}

TEST_F(SwarmLine, DoesNotHideALossFromThoseThatWait) {
  for (Ticks tick = 0; tick < kTicksPerTimeout - 1; ++tick, pass(1)) {
    answer_as_owner({});
    answer_as_holder(1, [](const ObjectId& id) {
      return id.number == kRunning + 2 ? Holds::kNothing : Holds::kWhole;
    });
  }
  const auto answers = take<wire::Got>(replies());
  ASSERT_THAT(answers, SizeIs(1));
  EXPECT_EQ(answers[0].tag, kRunning + 2);
  EXPECT_EQ(answers[0].items.at(0).failure.code, ErrorCode::kObjectLost);
}

}  // namespace
}  // namespace plasmid
