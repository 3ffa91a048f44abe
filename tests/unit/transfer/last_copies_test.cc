// An owner asks a draining node to promote a copy only if it may be the last. That is newer than
// any answer that the owner gave before.
#include "unit/core_fixture.h"

namespace plasmid {
namespace {

// The drain has asked its last question about object 1, which was a primary.
class LastCopies : public CoreFixture {
 protected:
  LastCopies() {
    add_copy(ref_of(1, 8), true);
    drain(wire::Drain::kStart);
    demote();
    drain(wire::Drain::kPoll);
    answer();
    drain(wire::Drain::kPoll);
  }

  std::uint64_t drain(wire::Drain::Step step) {
    hear_worker(encoded(wire::Drain{1, step}));
    return take<wire::Undrained>(replies()).at(0).objects;
  }
  bool is_drained() { return drain(wire::Drain::kPoll) == 0 && drain(wire::Drain::kFinish) == 0; }
  void demote() { hear(1, encoded(wire::Demote{{kOwner}}, {1})); }
  void promote(const Ref& ref, int from = 1) {
    hear(from, encoded(wire::Offer{ref, 0, wire::Keep::kPromoted, wire::QueueId{1}}));
  }
  void answer() {
    const wire::Tag tag = take<wire::AskSaved>(sent_to(1)).back().tag;
    hear(1, encoded(wire::Saved{{kOwner}, tag}, Items<wire::Saved>{}));
  }
  bool is_kept(std::uint64_t number) { return store_.find({kOwner, number})->must_be_kept(); }
};

TEST_F(LastCopies, OneThatBecomesTheLastAfterItsAnswerHoldsUpTheDrain) {
  answer();
  promote(ref_of(1, 8));
  ASSERT_FALSE(is_drained());
  EXPECT_TRUE(is_kept(1));
  answer();
  EXPECT_TRUE(is_drained());
}

TEST_F(LastCopies, OneThatNoAnswerCoversIsNotLetGoAtTheFinish) {
  answer();
  add_copy(ref_of(2, 8));
  ASSERT_EQ(drain(wire::Drain::kPoll), 0);
  promote(ref_of(2, 8));
  EXPECT_GT(drain(wire::Drain::kFinish), 0);
  EXPECT_TRUE(is_kept(2));
}

TEST_F(LastCopies, ADrainedNodeKeepsOneThatIsPromotedWhileARoundIsOpen) {
  answer();
  ASSERT_TRUE(is_drained());
  promote(ref_of(1, 8));
  demote();
  answer();
  promote(ref_of(1, 8));
  answer();
  ASSERT_TRUE(is_kept(1));
  answer();
  EXPECT_FALSE(is_kept(1));
}

TEST_F(LastCopies, ADrainedNodeLetsGoOfOneWhoseDemoteIsLost) {
  answer();
  ASSERT_TRUE(is_drained());
  take<wire::AskSaved>(sent_to(1));
  promote(ref_of(1, 8));
  promote(ref_of(1, 8));
  reset(1);
  pass(1);
  const auto questions = take<wire::AskSaved>(sent_to(1));
  ASSERT_THAT(questions, SizeIs(1));
  EXPECT_THAT(questions[0].items, ElementsAre(1));
  EXPECT_EQ(questions[0].inspects, 1);
  hear(1, encoded(wire::Saved{{kOwner}, questions[0].tag}, Items<wire::Saved>{}));
  EXPECT_TRUE(is_kept(1));
  answer();
  EXPECT_FALSE(is_kept(1));
}

TEST_F(LastCopies, OneThatIsNotHereHoldsUpNothing) {
  answer();
  promote(ref_of(2, 8));
  EXPECT_TRUE(is_drained());
}

// The drain has been forced, so they are given up.
TEST_F(LastCopies, TheRetriesOfAnOwnerOnThisNodeHoldUpNothing) {
  Ref own = ref_of(1, 8);
  own.id.owner = worker_;
  own.owner_node = node(0);
  add_copy(own);
  promote(own, 0);
  answer();
  drain(wire::Drain::kPoll);
  answer();
  promote(own, 0);
  EXPECT_TRUE(is_drained());
  EXPECT_TRUE(store_.find(own.id)->retained);
}

}  // namespace
}  // namespace plasmid
