// How far an owner goes down the line of candidates when they refuse.
#include <deque>
#include <functional>

#include "unit/owner/repair_fixture.h"

namespace plasmid {
namespace {

class Refusals : public Repair {
 protected:
  using Answer = std::function<Failure(int number, wire::Keep keep)>;

  static Failure full(int number, wire::Keep keep) {
    if (keep == wire::Keep::kPromoted)
      return {ErrorCode::kObjectLost, Cause::kNoCopy, node(number)};
    if (keep == wire::Keep::kIfItFits) return {ErrorCode::kStoreFull, Cause::kFull, node(number)};
    const Cause cause = keep == wire::Keep::kIfRoomy ? Cause::kCrowded : Cause::kNoRoom;
    return {ErrorCode::kStoreFull, cause, node(number)};
  }

  static bool insists(wire::Keep keep) {
    return keep == wire::Keep::kIfItFits || keep == wire::Keep::kReplica;
  }

  void put_two_copies() {
    hear(encoded(wire::Free{from(0), 3}, {1}));
    Ref ref{.size = 1, .home = node(1)};
    directory_.issue(ref);
    hear(encoded(wire::Replicate{from(0), 10, 2}, {ref.id.number}));
  }

  // Answers placements until one succeeds, and gives its node. A full node takes six timeouts.
  std::optional<int> place_with(const Answer& answer_of) {
    // Between two waits each node may be asked once whether the object fits, which is no step.
    for (int step = 0, asked = 0; step < 1000 && asked <= 41;) {
      const auto places = take<wire::Place>(outbox_);
      if (places.empty()) {
        beat({2});
        ++step;
        continue;
      }
      const int number = places[0].to.port - node(0).port;
      const Failure failure = answer_of(number, places[0].keep);
      for (int i = 0; failure.cause == Cause::kNoRoom && i < 30; ++i) beat({2});
      answer(places[0], failure);
      asked = places[0].keep == wire::Keep::kIfItFits ? asked + 1 : 0;
      if (asked == 0) ++step;
      if (!failure) return number;
    }
    return std::nullopt;
  }

  bool has_call_succeeded() { return !take<wire::Replicated>(outbox_).at(0).items.at(0); }
};

TEST_F(Refusals, APrimaryWhoseNodeRefusesDialsIsNamedForAsLongAsAFirewallMayBeTheCause) {
  const auto locate = [this] {
    hear(encoded(wire::Locate{from(0), 5}, {1}));
    return holders_in(take<wire::Located>(outbox_).at(0).items);
  };
  kill(2);
  for (Ticks beats = 0; beats < kBeatsToGiveUp; ++beats, beat({2})) {
    EXPECT_THAT(locate(), UnorderedElementsAre(node(1), node(2)));
  }
  EXPECT_THAT(locate(), ElementsAre(node(1)));
}

TEST_F(Refusals, APrimaryWhoseNodeRefusesAfterASilenceGetsNoNewTimeout) {
  for (Ticks beats = 0; beats < kBeatsToGiveUp; ++beats) beat({2});
  answer_probe(node(2), false);
  beat({2});
  hear(encoded(wire::Locate{from(0), 5}, {1}));
  EXPECT_THAT(holders_in(take<wire::Located>(outbox_).at(0).items), ElementsAre(node(1)));
}

TEST_F(Refusals, ARepairGetsPastAnyNumberOfFullNodes) {
  kill(2);
  const auto answer_of = [](int number, wire::Keep keep) {
    return number == 35 && keep == wire::Keep::kReplica ? Failure{} : full(number, keep);
  };
  EXPECT_EQ(place_with(answer_of), 35);
}

TEST_F(Refusals, ANodeWithRoomToSpareIsFoundBeforeAnyIsWaitedFor) {
  kill(2);
  const auto answer_of = [](int number, wire::Keep keep) {
    EXPECT_EQ(keep, wire::Keep::kIfRoomy);
    return number == 30 ? Failure{} : full(number, keep);
  };
  EXPECT_EQ(place_with(answer_of), 30);
}

// Node 7 has a cached copy. Only a promotion makes it keep that copy from eviction.
TEST_F(Refusals, ACopyThatWasRefusedWhileAPrimaryLivedIsPromotedOnceItIsTheLast) {
  hear(encoded(wire::Report{from(7), 1}, {{1, wire::Change::kHeld}}));
  const auto is_promoted = [&] {
    bool promoted = false;
    for (auto places = take<wire::Place>(outbox_); !places.empty();
         places = take<wire::Place>(outbox_)) {
      const wire::Place& place = places[0];
      promoted = promoted || (place.to == node(7) && place.keep == wire::Keep::kPromoted);
      answer(place, {ErrorCode::kNodeUnreachable, Cause::kDraining, place.to});
    }
    return promoted;
  };
  kill(2);
  EXPECT_FALSE(is_promoted());
  kill(1);
  EXPECT_TRUE(is_promoted());
}

TEST_F(Refusals, AnOwnerThatHasToInsistBeginsWithANodeThatHasRoom) {
  kill(2);
  const auto answer_of = [](int number, wire::Keep keep) {
    if (insists(keep)) return Failure{};
    const Cause other = number % 2 == 0 ? Cause::kFull : Cause::kOverQuota;
    return Failure{ErrorCode::kStoreFull, number == 30 ? Cause::kCrowded : other, node(number)};
  };
  EXPECT_EQ(place_with(answer_of), 30);
}

TEST_F(Refusals, NoNodeIsWaitedForWhileAnotherMayHaveRoom) {
  kill(2);
  const auto answer_of = [](int number, wire::Keep keep) {
    EXPECT_NE(keep, wire::Keep::kReplica);
    return number == 30 && insists(keep) ? Failure{} : full(number, keep);
  };
  EXPECT_EQ(place_with(answer_of), 30);
}

TEST_F(Refusals, ANodeThatHadNoRoomForAnEarlierObjectIsAskedBeforeAnyIsWaitedFor) {
  kill(2);
  const auto at_first = [](int number, wire::Keep keep) {
    if (number == 3) return insists(keep) ? Failure{} : full(number, keep);
    return full(number, keep == wire::Keep::kIfRoomy ? wire::Keep::kIfItFits : keep);
  };
  ASSERT_EQ(place_with(at_first), 3);
  beat({2});
  put_two_copies();
  const auto later = [](int number, wire::Keep keep) {
    EXPECT_NE(keep, wire::Keep::kReplica);
    if (number == 30) return Failure{};
    return full(number, keep == wire::Keep::kIfRoomy ? wire::Keep::kIfItFits : keep);
  };
  EXPECT_EQ(place_with(later), 30);
}

TEST_F(Refusals, TheFirstWaitIsAtANodeWhoseRoomIsOnlyInUse) {
  kill(2);
  const auto answer_of = [](int number, wire::Keep keep) {
    if (keep == wire::Keep::kReplica) return Failure{};
    return full(number,
                number == 30 && keep == wire::Keep::kIfItFits ? wire::Keep::kIfRoomy : keep);
  };
  EXPECT_EQ(place_with(answer_of), 30);
}

TEST_F(Refusals, ANodeThatIsEmptiedDuringOneWaitIsAskedBeforeTheNext) {
  kill(2);
  int waits = 0;
  const auto answer_of = [&](int number, wire::Keep keep) {
    if (number == 30 && waits > 0 && insists(keep)) return Failure{};
    if (keep == wire::Keep::kReplica) ++waits;
    return full(number, keep);
  };
  EXPECT_EQ(place_with(answer_of), 30);
  EXPECT_EQ(waits, 1);
}

TEST_F(Refusals, OnlyAFewOfManyObjectsLookForRoomAfterAWaitAndTheRestFollow) {
  constexpr std::size_t kObjects = 1000;
  hear(encoded(wire::Free{from(0), 3}, {1}));
  Items<wire::Replicate> numbers;
  for (Ref ref{.size = 1, .home = node(1)}; numbers.size() < kObjects;) {
    directory_.issue(ref);
    numbers.push_back(ref.id.number);
  }
  hear(encoded(wire::Replicate{from(0), 10, 2}, numbers));
  std::size_t asked_again = 0;
  std::size_t saved = 0;
  bool has_waited = false;
  std::deque<std::pair<wire::Place, std::size_t>> open;
  for (int step = 0; step < 10'000; ++step, open.pop_front()) {
    for (const auto& place : take<wire::Place>(outbox_))
      open.emplace_back(place, place.items.size());
    if (open.empty()) break;
    // A wait for room ends long after all other answers.
    std::ranges::stable_partition(
        open, [](const auto& at) { return at.first.keep != wire::Keep::kReplica; });
    const auto& [place, count] = open.front();
    const bool has_room = has_waited && place.to == node(30) && insists(place.keep);
    if (has_waited && place.keep == wire::Keep::kIfItFits) asked_again += count;
    if (place.keep == wire::Keep::kReplica && !has_room) {
      has_waited = true;
      beat();
    }
    if (has_room) saved += count;
    const Failure failure = has_room ? Failure{} : full(place.to.port - node(0).port, place.keep);
    hear(encoded(wire::Placed{place.tag}, Items<wire::Placed>(count, {0, failure})));
  }
  EXPECT_LT(asked_again, 2 * kObjects);
  EXPECT_EQ(saved, kObjects);
}

TEST_F(Refusals, RoomForASmallObjectIsNotTakenForRoomForALargeOne) {
  hear(encoded(wire::Free{from(0), 3}, {1}));
  Ref large{.size = 1'000'000, .home = node(1)};
  Ref small{.size = 100, .home = node(1)};
  directory_.issue(large);
  directory_.issue(small);
  hear(encoded(wire::Replicate{from(0), 10, 2}, {large.id.number, small.id.number}));
  std::map<std::uint64_t, Address> insisted_on;
  for (auto places = take<wire::Place>(outbox_); !places.empty();
       places = take<wire::Place>(outbox_)) {
    for (const auto& place : places) {
      Items<wire::Placed> outcomes;
      for (const Ref& ref : place.items) {
        const bool fits = ref.size == small.size || place.to == node(4);
        Failure failure{ErrorCode::kStoreFull, fits ? Cause::kCrowded : Cause::kFull, place.to};
        if (insists(place.keep)) {
          insisted_on.emplace(ref.size, place.to);
          failure = {};
        }
        outcomes.push_back({ref.id.number, failure});
      }
      hear(encoded(wire::Placed{place.tag}, outcomes));
    }
  }
  EXPECT_EQ(insisted_on.at(large.size), node(4));
}

TEST_F(Refusals, ALastCopyWaitsOnlyATickBehindAnyNumberOfSilentHolders) {
  for (int reader = 5; reader <= 12; ++reader) {
    hear(encoded(wire::Report{from(reader), 1}, {{1, wire::Change::kHeld}}));
  }
  kill(2);
  kill(1);
  EXPECT_EQ(take<wire::Place>(outbox_).back().to, node(5));
  take_probes();
  answer_probe(node(12), true);
  ASSERT_LE(directory_.deadline(), now_ + tick_length(kTimeout));
  directory_.on_time(now_ += tick_length(kTimeout));
  const wire::Place promotion = placement_on(12);
  EXPECT_EQ(promotion.keep, wire::Keep::kPromoted);
  beat({1, 2, 5, 6, 7, 8, 9, 10, 11});
  EXPECT_THAT(take<wire::Place>(outbox_), IsEmpty());
}

// Node 7 has refused to keep its cached copy, and the repair is waiting at a full node.
class WaitingRepair : public Repair {
 protected:
  WaitingRepair() {
    hear(encoded(wire::Report{from(7), 1}, {{1, wire::Change::kHeld}}));
    kill(2);
    answer(placement_on(7), {ErrorCode::kNodeUnreachable, Cause::kDraining, node(7)});
    placement_on(3);
  }

  // Gives the first placement of another kind.
  wire::Place refuse_promotions() {
    wire::Place place = take<wire::Place>(outbox_).at(0);
    for (; place.keep == wire::Keep::kPromoted; place = take<wire::Place>(outbox_).at(0)) {
      answer(place, {ErrorCode::kNodeUnreachable, Cause::kDraining, place.to});
    }
    return place;
  }

  // Other promotions find no copy.
  bool is_promoted(int holder = 7) {
    for (auto places = take<wire::Place>(outbox_); !places.empty();
         places = take<wire::Place>(outbox_)) {
      const wire::Place& place = places[0];
      if (place.keep != wire::Keep::kPromoted || place.to == node(holder)) {
        return place.keep == wire::Keep::kPromoted;
      }
      answer(place, {ErrorCode::kObjectLost, Cause::kNoCopy, place.to});
    }
    return false;
  }
};

TEST_F(WaitingRepair, TurnsToTheLastCopyWhenTheLastPrimaryDies) {
  kill(1);
  EXPECT_TRUE(is_promoted());
}

TEST_F(WaitingRepair, TurnsToTheLastCopyWhenTheLastPrimaryRestarts) {
  hear(encoded(wire::Restarted{from(1)}));
  EXPECT_TRUE(is_promoted());
}

TEST_F(WaitingRepair, TurnsToACopyThatIsReadAfterTheLastPrimaryHasDied) {
  kill(1);
  refuse_promotions();
  hear(encoded(wire::Report{from(20), 1}, {{1, wire::Change::kHeld}}));
  EXPECT_EQ(placement_on(20).keep, wire::Keep::kPromoted);
}

TEST_F(WaitingRepair, TurnsToACopyThatIsReadByANodeThatHasRefused) {
  kill(1);
  const wire::Place refused = refuse_promotions();
  answer(refused, {ErrorCode::kStoreFull, Cause::kFull, refused.to});
  refuse_promotions();
  const int reader = refused.to.port - node(0).port;
  hear(encoded(wire::Report{from(reader), 1}, {{1, wire::Change::kHeld}}));
  EXPECT_TRUE(is_promoted(reader));
}

TEST_F(WaitingRepair, TurnsToACopyThatIsReadByTheNodeAtWhichItWaits) {
  kill(1);
  const int reader = refuse_promotions().to.port - node(0).port;
  hear(encoded(wire::Report{from(reader), 1}, {{1, wire::Change::kHeld}}));
  EXPECT_TRUE(is_promoted(reader));
}

TEST_F(WaitingRepair, GoesOnPastALastCopyOnACrowdedNode) {
  kill(1);
  int promotions = 0;
  wire::Place place = take<wire::Place>(outbox_).at(0);
  for (; place.keep == wire::Keep::kPromoted; place = take<wire::Place>(outbox_).at(0)) {
    ASSERT_LT(++promotions, 10);
    answer(place, {ErrorCode::kStoreFull, Cause::kCrowded, place.to});
  }
}

TEST_F(WaitingRepair, IsNotInterruptedForACopyThatIsRetained) {
  kill(1);
  refuse_promotions();
  hear(encoded(wire::Report{from(7), 2}, {{1, wire::Change::kHeld}}));
  EXPECT_TRUE(take<wire::Place>(outbox_).empty());
}

TEST_F(WaitingRepair, TurnsToTheLastCopyWhenTheLastPrimaryIsDamaged) {
  hear(encoded(wire::Report{from(1), 1}, {{1, wire::Change::kDamaged}}));
  EXPECT_TRUE(is_promoted());
}

TEST_F(Refusals, ANodeThatOnceHadNoRoomIsAskedAgainBeforeTheOwnerInsists) {
  kill(2);
  const auto at_first = [](int number, wire::Keep keep) {
    if (insists(keep)) return Failure{};
    return Failure{ErrorCode::kStoreFull, number == 3 ? Cause::kFull : Cause::kCrowded,
                   node(number)};
  };
  ASSERT_EQ(place_with(at_first), 4);
  put_two_copies();
  const auto later = [&](int number, wire::Keep keep) {
    return number == 3 ? Failure{} : at_first(number, keep);
  };
  EXPECT_EQ(place_with(later), 3);
}

TEST_F(Refusals, DrainingNodesDoNotCountAsFull) {
  put_two_copies();
  const auto answer_of = [](int number, wire::Keep keep) {
    if (number < 20) return Failure{ErrorCode::kNodeUnreachable, Cause::kDraining, node(number)};
    return number == 21 && keep == wire::Keep::kReplica ? Failure{} : full(number, keep);
  };
  EXPECT_EQ(place_with(answer_of), 21);
  EXPECT_TRUE(has_call_succeeded());
}

TEST_F(Refusals, TheOwnersNodeTakesACopyWhoseSourceOthersCannotReach) {
  put_two_copies();
  int asked = 0;
  const auto answer_of = [&](int number, wire::Keep /*keep*/) {
    ++asked;
    return number == 0 ? Failure{} : Failure{ErrorCode::kObjectLost, Cause::kSilent, node(1)};
  };
  EXPECT_EQ(place_with(answer_of), 0);
  EXPECT_EQ(asked, 3);
  EXPECT_TRUE(has_call_succeeded());
}

TEST_F(Refusals, APutGetsPastAnyNumberOfNodesThatCannotReachItsSource) {
  put_two_copies();
  const auto answer_of = [](int number, wire::Keep /*keep*/) {
    if (number == 0) return Failure{ErrorCode::kNodeUnreachable, Cause::kDraining, node(0)};
    return number == 20 ? Failure{} : Failure{ErrorCode::kObjectLost, Cause::kSilent, node(1)};
  };
  EXPECT_EQ(place_with(answer_of), 20);
  EXPECT_TRUE(has_call_succeeded());
}

TEST_F(Repair, ALookupTellsTheDestinationOfAPlacementFromAHolder) {
  hear(encoded(wire::Replicate{from(0), 10, 3}, {1}));
  placement_on(3);
  hear(encoded(wire::Lookup{from(9), 0}, {{1, 8}}));
  const auto all = take<wire::Found>(outbox_);
  ASSERT_THAT(all, SizeIs(3));
  for (const wire::Found& found : all) EXPECT_EQ(found.is_unsure != 0, found.holder == node(3));
}

}  // namespace
}  // namespace plasmid
