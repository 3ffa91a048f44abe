// How a fetch finds another holder, and what its questions cost.
#include <set>

#include "unit/core_fixture.h"

namespace plasmid {
namespace {

using std::chrono::milliseconds;
using wire::Holds;

Ref ref_on_2(std::uint64_t number, std::uint64_t size) {
  Ref ref = ref_of(number, size);
  ref.home = node(2);
  return ref;
}

// Node 2 has been granted a small object, which node 3 has too.
class Recovery : public CoreFixture {
 protected:
  Recovery() { hear_worker(encoded(wire::Get{1}, {ref_on_2(1, kKiB)})); }

  // Gives how many grants node 3 gets.
  std::size_t offer_second_holder() {
    answer_as_owner({node(2), node(3)});
    answer_as_holder(3, Holds::kWhole);
    return take<wire::Grant>(sent_to(3)).size();
  }
};

TEST_F(Recovery, AStallMovesAFetchToASecondHolderBeforeTheFirstIsSuspect) {
  pass_time(milliseconds(140));
  EXPECT_EQ(offer_second_holder(), 0);
  pass_time(milliseconds(20));
  ASSERT_FALSE(transfer_.detector().is_suspect(peer(2)));
  ASSERT_EQ(offer_second_holder(), 1);
  EXPECT_EQ(transfer_.receiver().place_of(peer(2), 0), std::nullopt) << "a range has one writer";
  land(3, {kKiB, 0});
  EXPECT_FALSE(take<wire::Got>(replies()).at(0).items.at(0).failure);
}

TEST_F(Recovery, AStalledHolderMayStillDeliverIfThereIsNoOther) {
  for (Ticks tick = 0; tick < kAWhile; ++tick, pass(1)) answer_as_owner({node(2)});
  land(2, {kKiB, 0});
  EXPECT_FALSE(take<wire::Got>(replies()).at(0).items.at(0).failure);
}

TEST_F(Recovery, AHolderWhoseBytesKeepComingHasNotStalled) {
  for (Ticks tick = 0; tick < 2 * kTicksPerTimeout; ++tick, pass(1)) {
    transfer_.receiver().on_payload(peer(2));
    answer_as_holder(2, Holds::kWhole);
    ASSERT_EQ(offer_second_holder(), 0);
  }
  EXPECT_THAT(replies(), IsEmpty());
}

TEST_F(Recovery, ABrokenLinkStartsASearchAtOnce) {
  reset(2);
  EXPECT_EQ(offer_second_holder(), 1);
}

TEST_F(Recovery, ALaterFetchFromAHomeThatRefusedDoesNotWaitForAStall) {
  hear_worker(encoded(wire::Cancel{1}));
  core_.on_reset(peer(2), Cause::kRefused);
  pass(kAWhile);
  hear_worker(encoded(wire::Get{2}, {ref_on_2(2, kKiB)}));
  EXPECT_EQ(offer_second_holder(), 1);
}

TEST_F(Recovery, ADenialFromBeforeACallBeganIsNoAnswerToIt) {
  sent_to(2).clear();
  land(2, {});
  pass(1);
  hear_worker(encoded(wire::Get{2}, {ref_on_2(1, kKiB)}));
  for (Ticks tick = 0; tick < kAWhile; ++tick, pass(1)) answer_as_owner({});
  const auto answers = take<wire::Got>(replies());
  ASSERT_THAT(answers, SizeIs(1));
  EXPECT_EQ(answers[0].tag, 1);

  answer_as_holder(2, Holds::kWhole);
  ASSERT_THAT(take<wire::Grant>(sent_to(2)), SizeIs(1));
  land(2, {kKiB, 0});
  EXPECT_FALSE(take<wire::Got>(replies()).at(0).items.at(0).failure);
}

TEST_F(Recovery, ALaterCallDoesNotPutOffTheErrorOfAnEarlierOne) {
  for (Ticks tick = 0; tick < kTicksPerTimeout - 1; ++tick, pass(1)) {
    if (tick == kAWhile) hear_worker(encoded(wire::Get{2}, {ref_on_2(1, kKiB)}));
    answer_as_owner({node(2)});
  }
  const auto answers = take<wire::Got>(replies());
  ASSERT_THAT(answers, SizeIs(1));
  EXPECT_EQ(answers[0].tag, 1);
}

class Orphans : public CoreFixture {
 protected:
  void pass_until_just_before_the_drop() {
    pass(2 * kOrphanTime / tick_length(kTimeout));
    transfer_.leases().expire_orphans();
    pass(kAskAfter - 1);
  }
};

TEST_F(Orphans, AReadWhoseCopyIsDroppedAsAnOrphanFetchesItAgain) {
  const Ref ref = ref_of(1, kKiB);
  add_copy(ref);
  pass_until_just_before_the_drop();
  hear_worker(encoded(wire::Get{1}, {ref}));
  pass(kAWhile);
  ASSERT_THAT(replies(), IsEmpty());
  EXPECT_THAT(take<wire::Grant>(sent_to(1)), SizeIs(1));
}

TEST_F(Orphans, APushWhoseCopyIsDroppedAsAnOrphanFetchesItAgain) {
  add_copy(ref_of(1, kKiB));
  pass_until_just_before_the_drop();
  ASSERT_TRUE(hear(2, encoded(wire::Offer{ref_of(2, kKiB), 1, wire::Keep::kCache})));
  ASSERT_THAT(take<wire::Grant>(sent_to(2)), SizeIs(1));
  for (Ticks i = 0; i < kAWhile; ++i, pass(1)) answer_as_holder(2, wire::Holds::kWhole);
  ASSERT_EQ(store_.find({kOwner, 1}), nullptr);
  land(2, {kKiB, 0});
  EXPECT_THAT(take<wire::Refused>(sent_to(2)), IsEmpty());
  EXPECT_THAT(take<wire::Grant>(sent_to(2)), SizeIs(1));
}

using Arrival = CoreFixture;

TEST_F(Arrival, ThatIsFoundDamagedBeforeItsTurnIsFetchedAgain) {
  const Ref second = ref_of(2, kKiB);
  const Pin landed = store_.pin_or_add(second);
  landed->mark_whole();
  for (const Ref& ref : {ref_of(1, kKiB), second}) {
    ASSERT_TRUE(hear(1, encoded(wire::Offer{ref, 1, wire::Keep::kCache})));
  }
  transfer_.leases().drop_as_corrupt(*landed);
  land(1, {kKiB, 0});
  const auto stored = take<wire::Stored>(sent_to(1));
  ASSERT_THAT(stored, SizeIs(1));
  EXPECT_EQ(stored[0].offers, 1);
  EXPECT_EQ(take<wire::Grant>(sent_to(1)).back().object, second.id);
}

// The link to the home of thousands of awaited objects has just broken.
class ManyQuestions : public CoreFixture {
 protected:
  static constexpr std::size_t kObjects = 5 * wire::kMostQuestions;

  ManyQuestions() {
    std::vector<Ref> refs;
    for (std::uint64_t number = 1; number <= kObjects; ++number)
      refs.push_back(ref_on_2(number, 1));
    hear_worker(encoded(wire::Get{1}, refs));
    reset(2);
  }

  void answer(const Kept<wire::Query>& query, Holds holds) {
    hear(2, encoded(wire::Answers{query.tag}, Items<wire::Answers>(query.items.size(), holds)));
  }
};

TEST_F(ManyQuestions, GoInOneBatchToEachSilentParty) {
  pass(kAWhile);
  const auto lookups = take<wire::Lookup>(sent_to(1));
  const auto queries = take<wire::Query>(sent_to(2));
  ASSERT_THAT(lookups, SizeIs(1));
  ASSERT_THAT(queries, SizeIs(1));
  EXPECT_THAT(lookups[0].items, SizeIs(wire::kMostQuestions));
  EXPECT_THAT(queries[0].items, SizeIs(wire::kMostQuestions));
}

TEST_F(ManyQuestions, AreEachAskedOnceAsTheBatchesAreAnswered) {
  std::set<ObjectId> asked;
  while (asked.size() < kObjects) {
    const auto queries = take<wire::Query>(sent_to(2));
    ASSERT_THAT(queries, SizeIs(1));
    for (const ObjectId& id : queries[0].items) ASSERT_TRUE(asked.insert(id).second);
    answer(queries[0], Holds::kWhole);
  }
  EXPECT_THAT(take<wire::Query>(sent_to(2)), IsEmpty());
}

TEST_F(ManyQuestions, AreRepeatedAfterAResetAndTheOldAnswerIsIgnored) {
  const auto lost = take<wire::Query>(sent_to(2)).at(0);
  reset(2);
  const auto repeated = take<wire::Query>(sent_to(2)).at(0);
  EXPECT_EQ(repeated.items, lost.items);
  answer(lost, Holds::kFreed);
  EXPECT_EQ(transfer_.fetcher().fetches(), kObjects);
  answer(repeated, Holds::kFreed);
  EXPECT_EQ(transfer_.fetcher().fetches(), kObjects - wire::kMostQuestions);
}

TEST_F(ManyQuestions, IgnoreAnAnswerOfTheWrongLength) {
  auto query = take<wire::Query>(sent_to(2)).at(0);
  query.items.emplace_back();
  answer(query, Holds::kFreed);
  EXPECT_EQ(transfer_.fetcher().fetches(), kObjects);
}

TEST_F(ManyQuestions, EndWithTheirFetches) {
  const auto query = take<wire::Query>(sent_to(2)).at(0);
  hear_worker(encoded(wire::Cancel{1}));
  answer(query, Holds::kWhole);
  EXPECT_THAT(take<wire::Query>(sent_to(2)), IsEmpty());
}

}  // namespace
}  // namespace plasmid
