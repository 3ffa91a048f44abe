#include "ownership/directory/directory.h"

#include <set>

#include "unit/support.h"

namespace plasmid {
namespace {

using wire::Change;
using wire::Fate;

// It starts with object 1, at home on node 1.
class Owner : public testing::Test {
 protected:
  Owner() { issue(1); }

  std::uint64_t issue(int home) {
    Ref ref{.home = node(home)};
    directory_.issue(ref);
    return ref.id.number;
  }

  void hear(const Buffer& message) { ASSERT_TRUE(directory_.on_message(first_in(message), now_)); }
  void pass(Duration time) { directory_.on_time(now_ += time); }

  Kept<wire::Confirm> report(int from, const Items<wire::Report>& changes = {}) {
    hear(encoded(wire::Report{{kOwner, node(from)}, 5}, changes));
    return take<wire::Confirm>(outbox_).at(0);
  }

  struct Listing {
    Fate fate;
    std::vector<Address> items;
  };

  // Asks as a node's search does.
  Listing locate(std::uint64_t number, std::uint64_t limit = wire::kMostItems) {
    hear(encoded(wire::Lookup{{kOwner, node(9)}, 0}, {{number, limit}}));
    Listing listing{take<wire::Listed>(outbox_).at(0).items.at(0).fate, {}};
    for (const wire::Found& found : take<wire::Found>(outbox_))
      listing.items.push_back(found.holder);
    return listing;
  }

  void free(const Items<wire::Free>& numbers) {
    hear(encoded(wire::Free{{kOwner, node(9)}, 3}, numbers));
  }

  void acknowledge(const wire::Drop& drop) { hear(encoded(wire::Dropped{drop.route, drop.batch})); }

  Time now_;
  Buffer outbox_;
  Directory directory_{{kOwner, node(0)}, kTimeout, outbox_};
};

TEST_F(Owner, KnowsTheHomeBeforeAnyReport) {
  EXPECT_EQ(locate(1).fate, Fate::kLive);
  EXPECT_THAT(locate(1).items, ElementsAre(node(1)));
}

TEST_F(Owner, FollowsReportsAndCountsARepeatedOneOnce) {
  report(2, {{1, Change::kHeld}});
  report(3, {{1, Change::kHeld}});
  report(3, {{1, Change::kHeld}});
  report(2, {{1, Change::kGone}});
  EXPECT_THAT(locate(1).items, UnorderedElementsAre(node(1), node(3)));
}

TEST_F(Owner, FindsOutAtALookupThatACacheHasRestartedAndNamesItNoMore) {
  report(2, {{1, Change::kHeld}});
  hear(encoded(wire::LinkLost{{kOwner, node(2)}}));
  EXPECT_THAT(take<wire::Probe>(outbox_), IsEmpty());
  EXPECT_THAT(locate(1).items, UnorderedElementsAre(node(1), node(2)));
  EXPECT_THAT(take<wire::Probe>(outbox_), SizeIs(2));
  hear(encoded(wire::Restarted{{kOwner, node(2)}}));
  EXPECT_THAT(locate(1).items, ElementsAre(node(1)));
}

TEST_F(Owner, CountsWhatIsLiveInACensusAndListsOnlySome) {
  for (std::size_t i = 0; i < 2 * wire::kMostInCensus; ++i) {
    Ref ref{.size = 10, .home = node(1)};
    directory_.issue(ref);
  }
  free({1, 2, 3, 3});
  hear(encoded(wire::AskCensus{{kOwner, node(9)}, 4}));
  const auto census = take<wire::Census>(outbox_).at(0);
  EXPECT_EQ(census.objects, (2 * wire::kMostInCensus) - 2);
  EXPECT_EQ(census.bytes, 10 * census.objects);
  EXPECT_EQ(census.items.size(), wire::kMostInCensus);
}

TEST_F(Owner, RemembersThatTheLastCopyWasDamaged) {
  report(1, {{1, Change::kDamaged}});
  EXPECT_EQ(locate(1).fate, Fate::kDamaged);
  EXPECT_THAT(locate(1).items, IsEmpty());
}

TEST_F(Owner, DoesNotHoldDamageToACacheAgainstASoundPrimary) {
  report(2, {{1, Change::kDamaged}});
  EXPECT_EQ(locate(1).fate, Fate::kLive);
}

TEST_F(Owner, SpreadsReadersOverAllItsHolders) {
  for (int holder = 2; holder <= 8; ++holder) report(holder, {{1, Change::kHeld}});
  std::set<Address> named;
  for (int i = 0; i < 200; ++i) named.insert(locate(1, 1).items.at(0));
  EXPECT_THAT(locate(1, 2).items, SizeIs(2));
  EXPECT_THAT(named, SizeIs(8));
}

TEST_F(Owner, NeverReusesTheNumberOfAFreedObject) {
  free({1});
  EXPECT_EQ(issue(1), 2);
  EXPECT_EQ(locate(1).fate, Fate::kFreed);
}

TEST_F(Owner, AnswersALateReportOfAFreedObjectWithItsNumber) {
  free({1});
  EXPECT_THAT(report(2, {{1, Change::kHeld}}).items, ElementsAre(1));
  EXPECT_EQ(directory_.objects(), 0);
}

TEST_F(Owner, AnswersAFreeOnceEveryHolderHasDropped) {
  report(2, {{1, Change::kHeld}});
  free({1});
  const auto drops = take<wire::Drop>(outbox_);
  acknowledge(drops.at(0));
  acknowledge(drops.at(0));
  EXPECT_THAT(take<wire::Freed>(outbox_), IsEmpty());
  acknowledge(drops.at(1));
  EXPECT_THAT(take<wire::Freed>(outbox_), SizeIs(1));
  EXPECT_EQ(directory_.deadline(), kNever);
}

TEST_F(Owner, AnswersAFreeOfWhatIsGoneAtOnce) {
  free({2});
  EXPECT_THAT(take<wire::Freed>(outbox_), SizeIs(1));
}

TEST_F(Owner, ASilentHolderDelaysAFreeOnlyBrieflyAndIsToldAgain) {
  free({1});
  take<wire::Drop>(outbox_);
  pass(kTimeout / 10);
  EXPECT_THAT(take<wire::Freed>(outbox_), SizeIs(1));
  pass(kTimeout);
  const auto again = take<wire::Drop>(outbox_).at(0);
  EXPECT_THAT(again.items, ElementsAre(1));
  acknowledge(again);
  EXPECT_THAT(outbox_, IsEmpty());
}

TEST_F(Owner, ADeadHolderIsLeftAloneUntilItSpeaksAndThenToldAll) {
  free({1});
  for (int i = 0; i < 100; ++i) pass(kTimeout);
  outbox_.clear();
  EXPECT_EQ(directory_.deadline(), kNever);
  EXPECT_THAT(report(1).items, ElementsAre(1));
  pass({});
  EXPECT_THAT(take<wire::Drop>(outbox_), SizeIs(1));
}

TEST_F(Owner, AHolderThatReturnsFromALongCutIsToldOfAFreeWithoutSpeakingFirst) {
  free({1});
  for (int i = 0; i < 100; ++i) {
    pass(kTimeout);
    for (const auto& probe : take<wire::Probe>(outbox_))
      hear(encoded(wire::Probed{probe.route, 0}));
  }
  outbox_.clear();
  pass(kTimeout);
  hear(encoded(wire::Probed{take<wire::Probe>(outbox_).at(0).route, 1}));
  pass({});
  EXPECT_THAT(take<wire::Drop>(outbox_).at(0).items, ElementsAre(1));
}

TEST_F(Owner, RenewsALeaseOnlyTogetherWithWhatTheHolderHasMissed) {
  free({1});
  EXPECT_THAT(report(1).items, ElementsAre(1));
  EXPECT_EQ(report(1).renews, 1);
}

TEST_F(Owner, RemembersOnlySoManyDropsForASilentHolderAndThenAsksForAllItsCopies) {
  const auto free_one = [this] { directory_.abandon(std::array{issue(2)}, now_); };
  free_one();
  directory_.on_time(now_ += kTimeout);
  for (int i = 0; i < 3000; ++i) free_one();
  outbox_.clear();
  EXPECT_EQ(report(2).renews, 0);
  const auto drops = take<wire::Drop>(outbox_);
  EXPECT_LE(drops.size(), 1024);
  EXPECT_THAT(drops.at(0).items, IsEmpty());
  for (const auto& drop : drops) acknowledge(drop);
  EXPECT_EQ(report(2).renews, 1);
}

TEST_F(Owner, RenewsNoLeaseWhileMoreIsMissedThanOneMessageHolds) {
  std::vector<std::uint64_t> numbers(wire::kMostItems + 1);
  for (std::uint64_t& number : numbers) number = issue(2);
  directory_.abandon(numbers, now_);
  outbox_.clear();
  EXPECT_EQ(report(2).renews, 0);
  for (const auto& drop : take<wire::Drop>(outbox_)) acknowledge(drop);
  EXPECT_EQ(report(2).renews, 1);
}

}  // namespace
}  // namespace plasmid
