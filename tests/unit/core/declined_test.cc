// A node that has no heap to record who caches its detached objects, and a holder that is told so.
#include "core/jobs/jobs.h"
#include "unit/core_fixture.h"

namespace plasmid {
namespace {

using wire::Change;

class Declined : public CoreFixture {
 protected:
  // A detached object at home on node 1, which node 2 has read. A third holder takes heap.
  Ref detach() {
    jobs::Jobs& jobs = *core_.tools().jobs;
    const Ref ref{.id = jobs.reserve(*jobs.ledger().living(kStandingJob), 1, 1),
                  .size = 8,
                  .home = node(1),
                  .kind = RefKind::kOfJob};
    jobs.directory_of(ref.id.owner).record(ref);
    report(2, ref);
    gauge_.reading = {100 * kMiB, 0};
    return ref;
  }

  // True if the copy is declined.
  bool report(int from, const Ref& ref, Change change = Change::kHeld) {
    pass_time(std::chrono::milliseconds(250));
    hear(from, encoded(wire::Report{{ref.id.owner}, 1}, {{ref.id.number, change}}));
    return take<wire::Confirm>(sent_to(from)).at(0).declined == 1;
  }

  void take_for_dead(const Ref& ref, int holder) {
    const Buffer probed =
        encoded(wire::Probed{.route = {ref.id.owner, node(holder)}, .has_timed_out = 1});
    ASSERT_TRUE(core_.tools().jobs->directory_of(ref.id.owner).on_message(first_in(probed), now_));
  }

  std::vector<Address> look_up(const Ref& ref) {
    hear(9, encoded(wire::Lookup{{ref.id.owner}, 1}, {{ref.id.number, 8}}));
    std::vector<Address> named;
    for (const auto& found : take<wire::Found>(sent_to(9))) named.push_back(found.holder);
    return named;
  }

  void decline(const Ref& ref) {
    pass(1);
    const auto asked = take<wire::Report>(sent_to(1)).at(0);
    ASSERT_THAT(asked.items, ElementsAre(wire::Reported{ref.id.number, Change::kHeld}));
    hear(1, encoded(wire::Confirm{{kOwner}, asked.round, 1, 1}, {ref.id.number}));
  }
};

TEST_F(Declined, OnlyCacheThatWouldTakeHeapIs) {
  const Ref ref = detach();
  EXPECT_FALSE(report(2, ref));
  EXPECT_TRUE(report(3, ref));
  EXPECT_FALSE(report(4, ref, Change::kKept));
  gauge_.reading = {0, 100 * kMiB};
  for (int holder = 5; holder < 30; ++holder) EXPECT_FALSE(report(holder, ref));
}

TEST_F(Declined, AfterALossTheHolderIsAskedAgainAndTheLastCopyIsRecorded) {
  const Ref ref = detach();
  EXPECT_TRUE(report(3, ref));
  report(1, ref, Change::kDamaged);
  report(2, ref, Change::kGone);
  EXPECT_THAT(take<wire::Drop>(sent_to(3)).at(0).items, IsEmpty());
  EXPECT_FALSE(report(3, ref));
}

TEST_F(Declined, ALastCopyTakesThePlaceOfASilentCachedOneWhoseHolderMustReportAgain) {
  const Ref ref = detach();
  for (const int holder : {1, 2}) take_for_dead(ref, holder);
  EXPECT_FALSE(report(3, ref));
  EXPECT_THAT(take<wire::Drop>(sent_to(2)).at(0).items, IsEmpty());
  EXPECT_THAT(look_up(ref), ElementsAre(node(1), node(2), node(3)));
  hear(2, encoded(wire::Report{{ref.id.owner}, 1}, {}));
  EXPECT_EQ(take<wire::Confirm>(sent_to(2)).at(0).renews, 0);
}

TEST_F(Declined, EvenALastCopyIsIfItWouldTakeHeapThatTheNodeLacks) {
  const Ref ref = detach();
  take_for_dead(ref, 1);
  pass(1);  // Node 2 is told to promote its copy, and so may have a primary.
  take_for_dead(ref, 2);
  EXPECT_TRUE(report(3, ref));
  hear(3, encoded(wire::Leaving{{ref.id.owner}, {}, 1}, {ref.id.number}));
  EXPECT_TRUE(report(3, ref));
  gauge_.reading = {100 * kMiB, 20 * kMiB};
  EXPECT_FALSE(report(3, ref));
}

TEST_F(Declined, ALastCopyIsKeptByItsHolderAndNamedToSearches) {
  const Ref ref = detach();
  take_for_dead(ref, 1);
  pass(1);
  take_for_dead(ref, 2);
  hear(3, encoded(wire::Report{{ref.id.owner}, 1}, {{ref.id.number, Change::kHeld}}));
  EXPECT_EQ(take<wire::Confirm>(sent_to(3)).at(0).may_be_last, 1);
  EXPECT_THAT(look_up(ref), testing::Contains(node(3)));
}

TEST_F(Declined, ASearchIsToldOfANodeThatKeepsPushedCopies) {
  const Ref ref = detach();
  ASSERT_TRUE(report(3, ref));
  hear(4, encoded(wire::Report{.route = {ref.id.owner}, .round = 1, .has_pushed = 1},
                  {{ref.id.number, Change::kHeld}}));
  ASSERT_EQ(take<wire::Confirm>(sent_to(4)).at(0).declined, 1);
  EXPECT_THAT(look_up(ref), ElementsAre(node(1), node(2), node(4)));
}

// The owner answers one report in each tick, which is too slow for them all.
TEST_F(Declined, PushedCopiesTakeTurnsToBeReportedAndAreSaidToBeHereMeanwhile) {
  constexpr std::uint64_t kCopies = 20 * wire::kMostItems;
  for (std::uint64_t number = 0; number < kCopies; ++number) {
    add_copy(ref_of(number, 8))->mark_pushed();
  }
  Set<std::uint64_t> reported;
  for (Ticks tick = 0; tick < 2 * kTicksPerTimeout; ++tick) {
    pass(1);
    const auto asked = take<wire::Report>(sent_to(1)).at(0);
    EXPECT_EQ(asked.has_pushed, 1);
    Items<wire::Confirm> numbers;
    for (const wire::Reported& item : asked.items) numbers.push_back(item.number);
    reported.insert(numbers.begin(), numbers.end());
    const auto count = static_cast<std::uint16_t>(numbers.size());
    hear(1, encoded(wire::Confirm{{kOwner}, asked.round, 1, count}, numbers));
  }
  EXPECT_EQ(reported.size(), kCopies);
  for (std::uint64_t number = 0; number < kCopies; number += wire::kMostItems) {
    hear_worker(encoded(wire::AskPresence{1, {kOwner, number}}));
    EXPECT_GT(take<wire::Presence>(replies()).at(0).arrived_bytes, 0);
  }
}

// See journal/bugs/store-declined-pushes-keep-their-holder-busy.md.
TEST_F(Declined, DISABLED_TheHolderOfAPushedCopyIsIdle) {
  add_copy(ref_of(1, 8))->mark_pushed();
  decline(ref_of(1, 8));
  pass(kTicksPerTimeout);
  EXPECT_THAT(take<wire::Report>(sent_to(1)), IsEmpty());
}

// A draining node finds witnesses for a job's object itself, so only its report is recorded.
TEST_F(Declined, ADrainsQuestionTakesNoHeapButTheLastCopysReportIsRecorded) {
  const Ref ref = detach();
  const auto is_recorded_by_a_question = [&] {
    hear(3, encoded(wire::Leaving{{ref.id.owner}, {}, 1}, {ref.id.number}));
    hear(4, encoded(wire::Locate{{ref.id.owner}, 1}, {ref.id.number}));
    return std::ranges::count(holders_in(take<wire::Located>(sent_to(4)).at(0).items), node(3)) ==
           1;
  };
  ASSERT_TRUE(report(3, ref));
  EXPECT_FALSE(is_recorded_by_a_question());
  hear(1, encoded(wire::Leaving{{ref.id.owner}}, {ref.id.number}));
  EXPECT_FALSE(is_recorded_by_a_question());
  report(1, ref, Change::kDamaged);
  report(2, ref, Change::kGone);
  EXPECT_THAT(take<wire::Drop>(sent_to(3)).at(0).items, IsEmpty());  // It is asked to report.
  EXPECT_FALSE(report(3, ref));
  EXPECT_TRUE(is_recorded_by_a_question());
}

TEST_F(Declined, APushedCopyThatADrainRetainsMayBeDeclinedAgainAndStays) {
  const Ref ref = ref_of(1, 8);
  add_copy(ref)->mark_pushed();
  decline(ref);
  store_.retain(ref.id);
  for (int i = 0; i < 2; ++i) {
    pass(kTicksPerTimeout / 2);
    decline(ref);
  }
  EXPECT_TRUE(store_.find(ref.id)->must_be_kept());
}

TEST_F(Declined, APushedCopyIsNotShownOnceItsOwnerHasBeenSilentOrHasFreedIt) {
  const Ref ref = ref_of(1, 8);
  add_copy(ref)->mark_pushed();
  decline(ref);
  ASSERT_EQ(store_.objects(), 1);
  pass(kTicksPerTimeout / 2);
  const auto again = take<wire::Report>(sent_to(1)).at(0);
  ASSERT_THAT(again.items, ElementsAre(wire::Reported{1, Change::kHeld}));
  pass(kTicksPerTimeout / 2);
  hear_worker(encoded(wire::Get{1}, {ref}));
  EXPECT_THAT(replies(), IsEmpty());
  hear(1, encoded(wire::Confirm{{kOwner}, again.round, 1}, {1}));
  const wire::Outcome got = take<wire::Got>(replies()).at(0).items.at(0);
  EXPECT_EQ(got.failure.code, ErrorCode::kObjectFreed);
  EXPECT_EQ(store_.objects(), 0);
}

TEST_F(Declined, AnUnpinnedCopyIsEvicted) {
  add_copy(ref_of(1, 8));
  decline(ref_of(1, 8));
  EXPECT_EQ(store_.objects(), 0);
}

TEST_F(Declined, APinnedCopyIsShownOnlyOnTheOwnersWordAndGoesWithItsPin) {
  const Ref ref = ref_of(1, 8);
  Pin pinned = add_copy(ref);
  decline(ref);
  pass(kTicksPerTimeout);
  hear_worker(encoded(wire::Get{1}, {ref}));
  EXPECT_THAT(replies(), IsEmpty());
  decline(ref);
  const wire::Outcome got = take<wire::Got>(replies()).at(0).items.at(0);
  EXPECT_FALSE(got.failure);
  hear_worker(encoded(wire::Release{}, {got.value}));
  decline(ref);
  pinned = {};
  EXPECT_EQ(store_.objects(), 0);
}

TEST_F(Declined, APinnedCopyIsSaidToBeHereOnlyOnTheOwnersWord) {
  const Ref ref = ref_of(1, 8);
  const Pin pinned = add_copy(ref);
  const auto is_here = [&] {
    hear_worker(encoded(wire::AskPresence{1, ref.id}));
    return take<wire::Presence>(replies()).at(0).arrived_bytes > 0;
  };
  decline(ref);
  EXPECT_TRUE(is_here());
  pass(kTicksPerTimeout);
  EXPECT_FALSE(is_here());
}

TEST_F(Declined, ACopyThatHasBecomeAPrimaryIsReportedAgain) {
  const Pin copy = add_copy(ref_of(1, 8));
  pass(1);
  store_.make_primary(copy);
  decline(ref_of(1, 8));
  pass(1);
  EXPECT_EQ(take<wire::Report>(sent_to(1)).at(0).items.at(0).change, Change::kKept);
}

}  // namespace
}  // namespace plasmid
