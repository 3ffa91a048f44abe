// What keeps a node that a crowd waits for from being taken for dead.
#include "unit/core_fixture.h"

namespace plasmid {
namespace {

// Node 1 asks whether this node, and its worker as an owner, are alive.
class Proofs : public CoreFixture {
 protected:
  Proofs() {
    hear(1, encoded(wire::Report{{worker_}, kRound}, {}));
    hear(1, encoded(wire::Ping{}));
  }

  static constexpr std::uint64_t kRound = 7;
};

TEST_F(Proofs, OfANodeAndItsOwnerLeaveTogether) {
  ASSERT_THAT(sent_to(1), IsEmpty());
  hear_worker(encoded(wire::Confirm{{worker_, node(1)}, kRound, 1}, {}));
  EXPECT_EQ(take<wire::Renewed>(sent_to(1)).at(0).round, kRound);
  EXPECT_THAT(take<wire::Pong>(sent_to(1)), SizeIs(1));
}

TEST_F(Proofs, OfANodeDoNotWaitLongForAFrozenOwner) {
  pass(1);
  EXPECT_THAT(take<wire::Pong>(sent_to(1)), SizeIs(1));
}

// A thousand nodes watch a large object that is here.
class Rush : public CoreFixture {
 protected:
  Rush() {
    for (int number = kFirst; number < kEnd; ++number) hear(number, encoded(wire::Watch{ref_.id}));
  }

  int take_answers() {
    int answered = 0;
    for (int number = kFirst; number < kEnd; ++number) {
      answered += take<wire::Holding>(sent_to(number)).empty() ? 0 : 1;
    }
    return answered;
  }

  void answer_pings() {
    for (int number = kFirst; number < kEnd; ++number) {
      if (!take<wire::Ping>(sent_to(number)).empty()) hear(number, encoded(wire::Pong{}));
    }
  }

  static constexpr int kFirst = 2;
  static constexpr int kEnd = kFirst + 1000;
  const Ref ref_ = ref_of(1, kLarge);
  const Pin copy_ = add_copy(ref_, true);
};

TEST_F(Rush, IsAnsweredAsFastAsTheAnswersLeave) {
  const int at_once = take_answers();
  EXPECT_LT(at_once, kEnd - kFirst);
  answer_pings();
  EXPECT_EQ(at_once + take_answers(), kEnd - kFirst);
}

TEST_F(Rush, IsNotHeldUpByOneThatHasFrozen) {
  const int at_once = take_answers();
  for (int number = kFirst; number < kEnd; ++number) sent_to(number).clear();
  pass(1);
  answer_pings();
  EXPECT_EQ(at_once + take_answers(), kEnd - kFirst);
}

TEST_F(Rush, GetsNoAnswerToAWatchThatWasTakenBack) {
  hear(kEnd - 1, encoded(wire::Unwatch{ref_.id}));
  answer_pings();
  EXPECT_EQ(take_answers(), kEnd - kFirst - 1);
}

using Lobbies = CoreFixture;

TEST_F(Lobbies, LetOthersPassAReaderThatFrozeWithManyWatches) {
  const auto watch = [&](int number, std::uint64_t object) {
    transfer_.lobby.enter({peer(number), ref_of(object, kLarge).id});
  };
  for (std::uint64_t object = 0; object < 1000; ++object) watch(1, object);
  watch(2, 0);
  pass(1);
  EXPECT_THAT(take<wire::Holding>(sent_to(2)), SizeIs(1));
}

}  // namespace
}  // namespace plasmid
