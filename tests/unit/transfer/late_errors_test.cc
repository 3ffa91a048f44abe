// An error is not put off by what else the call, or the link, has to do.
#include <set>

#include "requests/long_calls.h"
#include "unit/core_fixture.h"

namespace plasmid {
namespace {

using wire::Holds;

struct Outcome final : Fetcher::Waiter {
  void on_fetched(const Failure& result) override { failure = result; }

  Failure failure;
};

// The objects' owner is on node 1.
class LateErrors : public CoreFixture {
 protected:
  void add(std::size_t count, std::uint64_t size, int home) {
    for (; count > 0; --count) {
      refs_.push_back(ref_of(refs_.size() + 1, size));
      refs_.back().home = node(home);
    }
  }

  // Takes what the stream has, and asks for more.
  void take_streamed() {
    for (auto all = take<wire::Streamed>(replies()); !all.empty();
         all = take<wire::Streamed>(replies())) {
      for (const auto& item : all.at(0).items) failed_.insert(item.index);
      if (failed_.size() < refs_.size()) hear_worker(encoded(wire::Next{1}));
    }
  }

  // Node 2 claims all its objects and delivers none. Node 3 is silent, or says `third`.
  void stream_for_a_timeout(std::optional<Holds> third) {
    hear_worker(encoded(wire::Stream{1}, refs_));
    go_on_for_a_timeout(third);
  }

  void go_on_for_a_timeout(std::optional<Holds> third) {
    for (Ticks step = 0; step < 4 * kTicksPerTimeout; ++step) {
      pass_time(tick_length(kTimeout) / 4);
      transfer_.receiver().on_payload(peer(2));
      for (int batch = 0; batch < 8; ++batch) {
        answer_as_holder(2, Holds::kWhole);
        if (third) answer_as_holder(3, *third);
        answer_as_owner({});
      }
      take_streamed();
    }
  }

  std::vector<Ref> refs_;
  std::set<std::uint64_t> failed_;
};

TEST_F(LateErrors, AStreamHearsInTimeOfASilentHomeFarDownItsList) {
  add(50'000, 4 * kKiB, 2);
  add(1, 1, 3);
  stream_for_a_timeout(std::nullopt);
  EXPECT_THAT(failed_, ElementsAre(50'000));
}

TEST_F(LateErrors, AStreamHearsInTimeThatAHomeFarDownItsListHasNothing) {
  add(60'000, 4 * kKiB, 2);
  add(1, 1, 3);
  stream_for_a_timeout(Holds::kNothing);
  EXPECT_THAT(failed_, ElementsAre(60'000));
}

// A job's object fills all the heap's places for reads, and further entries wait for a slice. Node
// 1 is the steward, and node 2 the home, which has nothing.
class LaterSlice : public CoreFixture {
 protected:
  void gather_with_last(std::uint64_t number) {
    core_.set_roster({node(0), node(1), node(2)});
    Ref ref{{OwnerId{0x4201}, 1}, 1, 0, node(1), node(2), RefKind::kOfJob};
    gauge_.reading.spare = 32 * kMiB;
    pass(1);
    std::vector<Ref> refs(Settings{}.reads_in_slice, ref);
    ref.id.number = number;
    refs.push_back(ref);
    hear_worker(encoded(wire::Get{1}, refs));
  }

  // The steward's lists are never complete.
  void pass_with_answers(Ticks ticks) {
    for (Ticks step = 0; step < 16 * ticks; ++step) {
      pass_time(tick_length(kTimeout) / 16);
      answer_pings(1);
      answer_as_holder(2, Holds::kNothing);
      for (const auto& lookup : take<wire::Lookup>(sent_to(1))) {
        for (const wire::Sought& sought : lookup.items) sought_.insert(sought.number);
        hear(1, encoded(wire::Listed{lookup.route, lookup.tag},
                        Items<wire::Listed>(lookup.items.size(), {wire::Fate::kLive, 0})));
      }
    }
  }

  std::set<std::uint64_t> sought_;
};

TEST_F(LaterSlice, HasItsStewardAskedBeforeItOpens) {
  gather_with_last(2);
  pass_with_answers(kTicksPerTimeout / 2);
  EXPECT_THAT(sought_, ElementsAre(1, 2));
}

TEST_F(LaterSlice, SearchesNoMoreForWhatItsCallHasLost) {
  gather_with_last(1);
  pass_with_answers(kTicksPerTimeout + 2);
  EXPECT_EQ(take_error(), ErrorCode::kObjectLost);
}

TEST_F(LateErrors, AStreamLooksOnAfterTheEndOfAnOwnerThatOwedItLists) {
  constexpr OwnerId kEnding{8};
  add(10'000, 4 * kKiB, 2);
  add(20'000, 1, 4);
  for (Ref& ref : refs_ | std::views::drop(10'000)) {
    ref.id.owner = kEnding;
    ref.owner_node = node(4);
  }
  add(1, 1, 3);
  hear_worker(encoded(wire::Stream{1}, refs_));
  for (int step = 0; step < 6; ++step) {
    pass_time(tick_length(kTimeout) / 4);
    for (int batch = 0; batch < 32; ++batch) {
      answer_as_holder(2, Holds::kWhole);
      answer_as_holder(4, Holds::kNothing);
    }
  }
  ASSERT_THAT(take<wire::Lookup>(sent_to(4)), Not(IsEmpty()));
  hear(4, encoded(wire::OwnerGone{kEnding, 1}));
  go_on_for_a_timeout(std::nullopt);
  EXPECT_TRUE(failed_.contains(30'000));
}

TEST_F(LateErrors, AStreamAsksAHomeAgainAfterItsLinkHasBroken) {
  add(60'000, 4 * kKiB, 2);
  add(1, 1, 3);
  stream_for_a_timeout(Holds::kWhole);
  reset(3);
  go_on_for_a_timeout(Holds::kNothing);
  EXPECT_THAT(failed_, ElementsAre(60'000));
}

TEST_F(LateErrors, AStreamHandsOverFailuresAloneToAWorkerThatHasViewsAtHand) {
  add(3, 2 * kMiB, 2);  // It reads none of these ahead.
  add(1, 1, 3);
  add_copy(refs_[0]);
  add_copy(refs_[1]);
  hear_worker(encoded(wire::Stream{1}, refs_));
  ASSERT_EQ(take<wire::Streamed>(replies()).size(), 1);
  hear_worker(encoded(wire::NextFailures{1}));
  for (Ticks tick = 0; tick < kTicksPerTimeout; ++tick) {
    pass(1);
    answer_as_holder(2, Holds::kWhole);
    answer_as_owner({});
  }
  const auto answers = take<wire::Streamed>(replies());
  ASSERT_EQ(answers.size(), 1);
  ASSERT_EQ(answers[0].items.size(), 1);
  EXPECT_EQ(answers[0].items[0].index, 3);
  EXPECT_TRUE(hear_worker(encoded(wire::Widen{1})));  // It has crossed the answer.
  EXPECT_THAT(take<wire::Streamed>(replies()), IsEmpty());
  hear_worker(encoded(wire::NextFailures{1}));
  hear_worker(encoded(wire::Widen{1}));
  answer_as_owner({});
  EXPECT_EQ(take<wire::Streamed>(replies()).at(0).items.at(0).index, 1);
}

// Trouble makes a stream go through its whole list at every tick.
TEST_F(LateErrors, ASilentNodeThatNoObjectNamesIsNoTrouble) {
  Watchlist others(transfer_, Time());
  Watchlist own(transfer_, Time());
  others.add_node(node(3));
  own.add_node(node(2));
  for (Ticks tick = 0; tick < kTicksPerTimeout; ++tick, pass(1)) {
    answer_pings(2);
  }
  answer_pings(2);
  EXPECT_TRUE(others.has_trouble());
  EXPECT_FALSE(own.has_trouble());
}

TEST_F(LateErrors, AStreamHearsInTimeOfAHomeThatAnswersButHasLostTheObject) {
  add(6000, 4 * kKiB, 2);
  add(1, 1, 3);
  stream_for_a_timeout(Holds::kNothing);
  EXPECT_THAT(failed_, ElementsAre(6000));
}

TEST_F(LateErrors, AStreamHandsOverAFailureThoughEarlierObjectsCannotBegin) {
  add(2, 900 * kKiB, 2);
  add(1, 1, 3);
  stream_for_a_timeout(std::nullopt);
  EXPECT_THAT(failed_, ElementsAre(2));
}

TEST_F(LateErrors, AStreamRemembersThatASecondHolderIsSilentWhileItsCallerIsBusy) {
  add(20'000, 4 * kKiB, 2);
  hear_worker(encoded(wire::Stream{1}, refs_));
  const auto pass_with_owner = [this](Ticks ticks, bool is_busy) {
    for (; ticks > 0; --ticks, pass(1)) {
      for (int batch = 0; batch < 64; ++batch) {
        pass_time(std::chrono::microseconds(1));
        answer_as_owner({node(2), node(3)});
        if (!is_busy) take_streamed();
      }
    }
  };
  pass_with_owner(kTicksPerTimeout + kAWhile, true);
  pass_with_owner(kAWhile, false);
  EXPECT_EQ(failed_.size(), refs_.size());
}

// A large call is first in line, and makes progress, so that the line stays closed.
class GatherInLine : public LateErrors {
 protected:
  GatherInLine() {
    for (std::uint64_t number = 100; number < 140; ++number) {
      views_.push_back(add_copy(ref_of(number, 180 * kKiB)));
    }
    hear_worker(encoded(wire::Get{1}, {ref_of(99, 7 * kMiB)}));
  }

  void pass_with_releases(Ticks ticks) {
    for (; ticks > 0; --ticks, pass(1)) {
      views_.pop_back();
      answer_as_holder(1, Holds::kWhole);
      answer_as_owner({});
    }
  }

  std::vector<Pin> views_;
};

TEST_F(GatherInLine, LeavesItOnceAllThatItLacksHasFailed) {
  pass_with_releases(kAWhile);
  Ref remote = ref_of(1, kMiB);
  remote.id.owner = OwnerId{8};
  hear_worker(encoded(wire::Get{2}, {ref_of(100, 180 * kKiB), remote}));
  ASSERT_THAT(replies(), IsEmpty());
  hear(1, encoded(wire::OwnerGone{remote.id.owner, 1}));
  pass_with_releases(kBriefly);
  const auto answers = take<wire::Got>(replies());
  ASSERT_THAT(answers, SizeIs(1));
  EXPECT_FALSE(answers[0].items.at(0).failure);
  EXPECT_EQ(answers[0].items.at(1).failure.code, ErrorCode::kOwnerDied);
}

TEST_F(GatherInLine, HearsThatACopyWhichWasHereHasBeenFreed) {
  pass_with_releases(kAWhile);
  Ref remote = ref_of(1, kMiB);
  remote.id.owner = OwnerId{8};
  hear_worker(encoded(wire::Get{2}, {ref_of(100, 180 * kKiB), remote}));
  hear(1, encoded(wire::Drop{{kOwner}, 1}, {100}));
  hear(1, encoded(wire::OwnerGone{remote.id.owner, 1}));
  for (Ticks tick = 0; tick < kAWhile; ++tick, pass(1)) {
    views_.pop_back();
    answer_as_holder(
        1, [](const ObjectId& id) { return id.number == 100 ? Holds::kFreed : Holds::kWhole; });
    answer_as_owner({node(1)});
  }
  EXPECT_EQ(take_error(), ErrorCode::kObjectFreed);
}

TEST_F(GatherInLine, AsksAtOnceAboutTheObjectsOfASliceThatOpensLate) {
  pass_with_releases(kAWhile);
  Ref doomed = ref_of(1, kMiB);
  doomed.id.owner = OwnerId{8};
  refs_.assign(Settings{}.most_open_reads / 2, doomed);  // All that a call in line may open.
  refs_.push_back(ref_of(2, kMiB));
  hear_worker(encoded(wire::Get{2}, refs_));
  const auto pass_rounds = [this](Holds second) {
    for (int round = 0; round < 32; ++round) {
      pass_time(std::chrono::microseconds(1));
      answer_as_holder(1,
                       [&](const ObjectId& id) { return id.number == 2 ? second : Holds::kWhole; });
    }
  };
  pass_rounds(Holds::kWhole);
  pass_with_releases(kAWhile);
  hear(1, encoded(wire::OwnerGone{doomed.id.owner, 1}));
  ASSERT_THAT(replies(), IsEmpty());
  pass_rounds(Holds::kFreed);
  const auto answers = take<wire::Got>(replies());
  ASSERT_THAT(answers, SizeIs(1));
  EXPECT_EQ(answers[0].items.back().failure.code, ErrorCode::kObjectFreed);
}

TEST_F(LateErrors, ALookupThatIsStuckBehindPayloadIsRepeatedOnTheProbeLink) {
  const Peers::Exchange payload(transfer_.peers(), peer(1));
  const PeerId link = probe_link_to(peer(1));
  add(1, 1, 2);
  hear_worker(encoded(wire::Get{1}, refs_));
  for (Ticks tick = 0; tick < kTicksPerTimeout - 1; ++tick, pass(1)) {
    answer_as_holder(2, Holds::kNothing);
    if (tick == 0) land(2, {});
    answer_owner_pings(link);
    for (const auto& lookup : take<wire::Lookup>(probes_to(1))) {
      ASSERT_TRUE(
          hear_on(link, encoded(wire::Listed{{kOwner}, lookup.tag}, {{wire::Fate::kLive, 1}})));
    }
  }
  EXPECT_EQ(take_error(), ErrorCode::kObjectLost);
}

// TCP can take much longer than a cut to resume, and the probe link is back first.
TEST_F(LateErrors, ALookupThatIsStuckAfterACutIsRepeatedOnTheProbeLink) {
  const PeerId link = probe_link_to(peer(1));
  add(1, 1, 2);
  hear_worker(encoded(wire::Get{1}, refs_));
  land(2, {});
  for (Ticks tick = 0; tick < kTicksPerTimeout - 1; ++tick, pass(1)) {
    answer_as_holder(2, Holds::kNothing);
    answer_owner_pings(link);
    for (const auto& lookup : take<wire::Lookup>(probes_to(1))) {
      hear_on(link, encoded(wire::Listed{{kOwner}, lookup.tag}, {{wire::Fate::kFreed, 1}}));
    }
  }
  EXPECT_EQ(take_error(), ErrorCode::kObjectFreed);
}

TEST_F(LateErrors, ANodeThatWasOnlyMeantToGetACopyIsNotAwaitedLikeAHolder) {
  add(1, 1, 2);
  hear_worker(encoded(wire::Get{1}, refs_));
  pass(kTicksPerTimeout / 2);
  for (Ticks tick = 1; tick < kTicksPerTimeout / 2; ++tick, pass(1)) {
    hear(1, encoded(wire::Found{{kOwner}, node(3), 1}, {1}));
    answer_as_owner({});
  }
  EXPECT_EQ(take_error(), ErrorCode::kObjectLost);
}

// A gather watches all nodes while its later slices wait for their turn.
TEST_F(LateErrors, ASearchThatBeginsLateGivesNoNewTimeToANodeThatWasOnlyMeantToGetACopy) {
  add(1, 1, 2);
  const Time since = now_;
  const Detector::Watch home(transfer_.detector(), {peer(2)});
  const Detector::Watch meant(transfer_.detector(), {peer(3)});
  pass(Detector::kProbeAfter + Detector::kPatience);
  Outcome outcome;
  transfer_.fetcher().monitor(refs_[0], outcome, since);
  for (Ticks tick = 0; tick < kBriefly; ++tick) {
    pass(1);
    hear(1, encoded(wire::Found{{kOwner}, node(3), 1}, {1}));
    answer_as_owner({});
  }
  EXPECT_EQ(outcome.failure.code, ErrorCode::kObjectLost);
}

TEST_F(LateErrors, ASilentHolderThatASearchTurnsToLeavesATenthOfTheTimeout) {
  add(1, kKiB, 2);
  Outcome outcome;
  transfer_.fetcher().monitor(refs_.front(), outcome, now_);
  for (Ticks tick = 0; tick < kTicksPerTimeout * 9 / 10; ++tick) {
    ASSERT_FALSE(outcome.failure);
    answer_as_owner({node(2), node(3)});
    pass(1);
  }
  EXPECT_EQ(outcome.failure.code, ErrorCode::kObjectLost);
}

TEST_F(LateErrors, QuestionsAreAnsweredOnTheLinkThatTheyCameOn) {
  const PeerId link = probe_link_to(peer(2));
  ASSERT_TRUE(hear_on(link, encoded(wire::Query{}, {ref_of(1, 1).id})));
  const wire::Route share{OwnerId{0x4201}, core_.context().settings.self, RefKind::kOfJob};
  ASSERT_TRUE(hear_on(link, encoded(wire::Lookup{share, 5}, {{1, 8}})));
  ASSERT_TRUE(hear(2, encoded(wire::Lookup{share, 6}, {{1, 8}})));
  EXPECT_THAT(take<wire::Answers>(probes_to(2)), SizeIs(1));
  EXPECT_EQ(take<wire::Listed>(probes_to(2)).at(0).tag, 5);
  EXPECT_EQ(take<wire::Listed>(sent_to(2)).at(0).tag, 6);
}

}  // namespace
}  // namespace plasmid
