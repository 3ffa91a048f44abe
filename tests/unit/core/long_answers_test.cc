// Questions whose answers are long, at the node that asks and at the one that answers.
#include <numeric>
#include <set>

#include "unit/core_fixture.h"

namespace plasmid {
namespace {

class LongAnswers : public CoreFixture {
 protected:
  LongAnswers() {
    core_.set_roster({node(0), node(1)});
    has_backlogs_ = true;
  }

  // This node inherits a page of objects, which node 1 holds.
  wire::Route inherit() {
    const wire::Route share{OwnerId{0x4201}, node(0), RefKind::kOfJob};
    hear(1, encoded(wire::AskRefs{share, 1, 0}));
    const wire::RollCall call = take<wire::RollCall>(sent_to(1)).at(0);
    Items<wire::Holdings> holdings;
    for (std::uint64_t number = 1; number <= wire::kMostRefsInPage; ++number)
      holdings.push_back({number, 1, 7, wire::Change::kKept});
    hear(1, encoded(wire::Holdings{share, 1, 1, call.term, call.call, 1, 0}, holdings));
    sent_to(1).clear();
    return share;
  }

  void locate(std::size_t calls) {
    Items<wire::Locate> numbers(100);
    std::iota(numbers.begin(), numbers.end(), 1);
    for (wire::Tag tag = 1; tag <= calls; ++tag)
      hear_worker(encoded(wire::Locate{of_node_1_, tag}, numbers));
  }

  std::size_t answer_locates() {
    answer_pings(1);
    Items<wire::Located> found;
    for (std::uint16_t index = 0; index < 100; ++index) found.push_back({index, node(1)});
    std::set<wire::Tag> asked;
    for (const wire::Locate& each : take<wire::Locate>(sent_to(1))) asked.insert(each.tag);
    for (const wire::Tag tag : asked)
      hear(1, encoded(wire::Located{{of_node_1_.owner}, tag, found.size()}, found));
    return asked.size();
  }

  const wire::Route of_node_1_{OwnerId{0x4301}, node(1), RefKind::kOfJob};
};

TEST_F(LongAnswers, DoNotPileUpBehindASlowLinkHoweverOftenTheyAreAskedFor) {
  constexpr wire::Tag kLists = 20;
  const wire::Route share = inherit();
  for (int repeat = 0; repeat < 10; ++repeat, pass(1)) {
    for (wire::Tag tag = 1; tag <= kLists; ++tag) hear(2, encoded(wire::AskRefs{share, tag, 0}));
  }
  EXPECT_LT(sent_to(2).size(), 512 * kKiB);
  hear(3, encoded(wire::AskRefs{share, 1, 0}));
  EXPECT_THAT(take<wire::RefPage>(sent_to(3)), SizeIs(1));

  std::multiset<wire::Tag> answered;
  for (wire::Tag step = 0; step < kLists; ++step, pass_time(std::chrono::milliseconds(1))) {
    for (const wire::RefPage& page : take<wire::RefPage>(sent_to(2))) answered.insert(page.tag);
  }
  for (wire::Tag tag = 1; tag <= kLists; ++tag)
    EXPECT_THAT(answered.count(tag), testing::AnyOf(1, 2));
}

TEST_F(LongAnswers, ToAllPeersTogetherStayFewInAFullHeap) {
  const wire::Route share = inherit();
  gauge_.reading = {.used = 16 * kMiB, .spare = 0};
  for (int asker = 2; asker < 50; ++asker) hear(asker, encoded(wire::AskRefs{share, 1, 0}));
  std::size_t answered = 0;
  for (int step = 0; step < 100; ++step, pass_time(std::chrono::milliseconds(1))) {
    const std::size_t before = answered;
    for (int asker = 2; asker < 50; ++asker) answered += take<wire::RefPage>(sent_to(asker)).size();
    EXPECT_LE(answered - before, 2);
  }
  EXPECT_EQ(answered, 48);
}

TEST_F(LongAnswers, AreAskedForAFewAtATimeAndALineThatMovesFailsNobody) {
  constexpr std::size_t kCalls = 200;
  locate(kCalls);
  for (std::size_t answered = 0; answered < kCalls; pass(1)) {
    const std::size_t asked = answer_locates();
    ASSERT_THAT(asked, testing::AllOf(testing::Gt(0), testing::Le(4)));
    answered += asked;
  }
  const auto answers = take<wire::Holders>(replies());
  EXPECT_THAT(answers, SizeIs(kCalls));
  for (const auto& holders : answers) EXPECT_FALSE(holders.for_the_rest);
}

TEST_F(LongAnswers, ThatWaitInLineDoNotAllTurnToTheMembersInAShortPause) {
  locate(200);
  pass(kTicksPerTimeout / 2);
  EXPECT_LE(take<wire::Seek>(sent_to(1)).size(), 20);
}

TEST_F(LongAnswers, ThatASilentStewardOwesAllEndWithinOneTimeout) {
  locate(200);
  pass(kTicksPerTimeout);
  EXPECT_THAT(take<wire::Holders>(replies()), SizeIs(200));
}

}  // namespace
}  // namespace plasmid
