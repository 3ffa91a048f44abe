// Where a Directory puts copies when its nodes have racks.
#include <functional>
#include <map>
#include <set>

#include "ownership/directory/directory.h"
#include "ownership/directory/holders.h"
#include "unit/support.h"
#include "wire/worker_messages.h"

namespace plasmid {
namespace {

// Plays the owner's node, which is node 0, and all the others.
class Racked : public testing::Test {
 protected:
  // A rack of zero is no label.
  void start(int nodes, const std::function<int(int)>& rack_of, bool are_heard = true) {
    Items<wire::Roster> roster;
    for (int number = 0; number < nodes; ++number) {
      roster.push_back({node(number), static_cast<wire::Rack>(are_heard ? rack_of(number) : 0),
                        wire::Health::kUp, !are_heard});
      racks_[node(number)] = rack_of(number);
    }
    const Ring ring = Ring::of(roster);
    roster.assign(ring.members().begin(), ring.members().end());
    hear(encoded(wire::Roster{static_cast<wire::Rack>(rack_of(0))}, roster));
  }

  // Returns the nodes that keep it.
  std::set<Address> put(int home, std::uint32_t copies) {
    Ref ref{.size = 1, .home = node(home)};
    directory_.issue(ref);
    keepers_ = {node(home)};
    hear(encoded(wire::Replicate{{kOwner, node(0)}, 9, copies}, {ref.id.number}));
    play();
    return keepers_;
  }

  // The home has forwarded it to `holder`. True if the put has been answered.
  bool put_forwarded(int home, int holder) {
    const Ref ref{{kOwner, directory_.reserve(1)}, 1, 0, node(0), node(home)};
    directory_.record_forwarded(ref, 2);
    directory_.on_forwarded(directory_.prepare_for(node(home), now_),
                            directory_.prepare_for(node(holder), now_), {ref.id.number, 1, {}});
    keepers_ = {node(home), node(holder)};
    hear(encoded(wire::Replicate{{kOwner, node(0)}, 9, 2}, {ref.id.number}));
    play();
    return keepers_at_answer_.has_value();
  }

  std::set<int> racks_of(const std::set<Address>& nodes) const {
    std::set<int> racks;
    for (const Address& each : nodes) racks.insert(racks_.at(each));
    return racks;
  }

  void hear(const Buffer& message) {
    ASSERT_TRUE(directory_.on_message(first_in(message), now_));
    directory_.on_time(now_);
  }

  void beat() {
    directory_.on_time(now_ += ticks_length(kTimeout, kAskAfter));
    play();
  }

  // Answers the owner, a round trip at a time, until it has no more to say.
  void play() {
    for (; !outbox_.empty(); ++round_trips_) {
      Buffer said = std::exchange(outbox_, {});
      if (!take<wire::Replicated>(said).empty()) keepers_at_answer_ = keepers_;
      for (const auto& demote : take<wire::Demote>(said)) keepers_.erase(demote.route.node);
      for (const auto& probe : take<wire::Probe>(said)) answer(probe.route);
      for (const auto& place : take<wire::Place>(said)) answer(place);
    }
  }

  void answer(const wire::Route& probed) {
    probed_.insert(probed.node);
    const int rack = racks_.at(probed.node);
    if (rack != silent_rack_) hear(encoded(wire::Probed{probed, 1, static_cast<wire::Rack>(rack)}));
  }

  void answer(const wire::Place& place) {
    if (racks_.at(place.to) == silent_rack_) return;
    const Failure refusal = refusal_of_(racks_.at(place.to), place.keep);
    if (!refusal) keepers_.insert(place.to);
    hear(encoded(wire::Placed{place.tag}, {{0, refusal}}));
  }

  void lose(const Address& holder) {
    silent_rack_ = racks_.at(holder);
    beat();
    hear(encoded(wire::Overdue{{kOwner, holder}}));
    hear(encoded(wire::Probed{{kOwner, holder}, 0}));
  }

  std::map<Address, int> racks_;
  int silent_rack_ = -1;
  std::function<Failure(int, wire::Keep)> refusal_of_ = [](int, wire::Keep) { return Failure{}; };
  std::set<Address> keepers_;  // Of the latest object.
  std::optional<std::set<Address>> keepers_at_answer_;
  std::set<Address> probed_;
  int round_trips_ = 0;
  Time now_;
  Buffer outbox_;
  Directory directory_{{kOwner, node(0)}, kTimeout, outbox_};
};

int in_forties(int number) { return 1 + (number / 40); }

TEST_F(Racked, NobodyIsAskedForARackThatTheViewKnows) {
  start(600, in_forties);
  EXPECT_THAT(racks_of(put(0, 3)), SizeIs(3));
  EXPECT_THAT(probed_, IsEmpty());
}

TEST_F(Racked, TheSecondCopiesOfAllNodesAreSpreadEvenly) {
  start(600, in_forties);
  std::map<Address, int> copies;
  for (int home = 0; home < 600; ++home) {
    const std::set<Address> keepers = put(home, 2);
    ASSERT_THAT(racks_of(keepers), SizeIs(2));
    for (const Address& keeper : keepers) ASSERT_LE(++copies[keeper], 3);
  }
}

TEST_F(Racked, AddressesNeedNotFollowTheRacks) {
  start(600, [](int number) { return 1 + (number * number % 15); });
  for (int home = 0; home < 600; ++home) ASSERT_THAT(racks_of(put(home, 3)), SizeIs(3));
}

TEST_F(Racked, TheOnlyNodeOfAnotherRackIsFoundBeforeTheViewHasHeardOfIt) {
  start(41, in_forties, false);
  EXPECT_THAT(put(0, 2), ElementsAre(node(0), node(40)));
  EXPECT_LE(round_trips_, 6);
}

TEST_F(Racked, WithTooFewRacksOneIsUsedTwice) {
  start(600, [](int number) { return 1 + (number / 300); });
  const std::set<Address> keepers = put(0, 3);
  EXPECT_THAT(keepers, SizeIs(3));
  EXPECT_THAT(racks_of(keepers), SizeIs(2));
  EXPECT_THAT(probed_, IsEmpty());
}

TEST_F(Racked, APutThatWasForwardedWithinItsRackWaitsForAnother) {
  start(80, in_forties);
  ASSERT_TRUE(put_forwarded(0, 1));
  EXPECT_THAT(racks_of(*keepers_at_answer_), SizeIs(2));
  EXPECT_THAT(keepers_, SizeIs(2));
}

TEST_F(Racked, SuchAPutWaitsEvenForARackThatIsLate) {
  start(41, in_forties);
  refusal_of_ = [](int, wire::Keep keep) {
    return keep == wire::Keep::kIfRoomy ? Failure{ErrorCode::kNodeUnreachable, Cause::kLate}
                                        : Failure{};
  };
  ASSERT_TRUE(put_forwarded(0, 1));
  EXPECT_THAT(racks_of(*keepers_at_answer_), SizeIs(2));
}

TEST_F(Racked, SuchAPutSucceedsIfNoOtherRackHasRoom) {
  start(80, in_forties);
  refusal_of_ = [](int, wire::Keep) { return Failure{ErrorCode::kStoreFull, Cause::kCrowded}; };
  ASSERT_TRUE(put_forwarded(0, 1));
  EXPECT_THAT(*keepers_at_answer_, ElementsAre(node(0), node(1)));
}

TEST_F(Racked, TheOneNodeWithRoomInAnotherRackIsFound) {
  start(80, in_forties);
  refusal_of_ = [asked = 0](int rack, wire::Keep) mutable {
    return rack == 2 && ++asked < 40 ? Failure{ErrorCode::kStoreFull, Cause::kCrowded} : Failure{};
  };
  put(0, 2);
  EXPECT_THAT(racks_of(keepers_at_answer_.value()), SizeIs(2));
}

TEST_F(Racked, ASmallThirdRackIsFoundFromEverywhere) {
  start(601, [](int number) { return 1 + (number / 300); });
  for (int home = 0; home < 600; home += 7) ASSERT_THAT(racks_of(put(home, 3)), SizeIs(3));
}

TEST_F(Racked, ARackIsSharedIfTheOtherDeclines) {
  start(80, in_forties);
  refusal_of_ = [](int rack, wire::Keep) {
    return rack == 2 ? Failure{ErrorCode::kStoreFull, Cause::kCrowded} : Failure{};
  };
  const std::set<Address> keepers = put(0, 2);
  EXPECT_THAT(keepers, SizeIs(2));
  EXPECT_THAT(racks_of(keepers), ElementsAre(1));
}

TEST_F(Racked, AnOwnerThatHasToInsistStillChoosesAnotherRack) {
  start(41, in_forties);
  refusal_of_ = [](int, wire::Keep keep) {
    const bool declines = keep == wire::Keep::kIfRoomy;
    return declines ? Failure{ErrorCode::kStoreFull, Cause::kCrowded} : Failure{};
  };
  EXPECT_THAT(put(0, 2), ElementsAre(node(0), node(40)));
}

TEST_F(Racked, ARackIsSharedBeforeAFullOneIsWaitedFor) {
  start(41, in_forties);
  refusal_of_ = [](int rack, wire::Keep keep) {
    EXPECT_NE(keep, wire::Keep::kReplica);
    if (keep == wire::Keep::kPromoted) return Failure{ErrorCode::kObjectLost, Cause::kNoCopy};
    if (rack == 2) return Failure{ErrorCode::kStoreFull, Cause::kFull};
    const bool declines = keep == wire::Keep::kIfRoomy;
    return declines ? Failure{ErrorCode::kStoreFull, Cause::kCrowded} : Failure{};
  };
  const std::set<Address> keepers = put(0, 2);
  EXPECT_THAT(keepers, SizeIs(2));
  EXPECT_THAT(racks_of(keepers), ElementsAre(1));
}

TEST_F(Racked, ASilentRackCostsLessThanATimeout) {
  start(80, in_forties, false);
  silent_rack_ = 2;
  EXPECT_THAT(put(0, 2), SizeIs(1));
  for (Ticks i = 0; i < kBeatsToGiveUp; ++i) beat();
  EXPECT_THAT(keepers_, SizeIs(2));
}

TEST_F(Racked, ARackThatIsCutOffOnlyFromHereCostsOneTimeout) {
  start(80, in_forties);
  silent_rack_ = 2;
  EXPECT_THAT(put(0, 2), SizeIs(1));
  beat();
  ASSERT_THAT(probed_, SizeIs(1));
  const Address destination = *probed_.begin();
  for (Ticks i = 0; i < kBeatsToGiveUp; ++i) beat();
  hear(encoded(wire::Probed{{kOwner, destination}, 0}));
  play();
  EXPECT_THAT(keepers_, SizeIs(2));
}

TEST_F(Racked, ALastCopyInTheHomesRackGivesWayWhenTheHoldersReturn) {
  start(100, [](int number) { return number == 1 || number == 2 ? 2 : 1; });
  const std::set<Address> first = put(1, 2);
  ASSERT_FALSE(probed_.contains(node(2)));
  directory_.on_time(now_ += ticks_length(kTimeout, kAskAfter));
  for (const Address& holder : first) {
    hear(encoded(wire::Overdue{{kOwner, holder}}));
    hear(encoded(wire::Probed{{kOwner, holder}, 0}));
  }
  directory_.on_time(now_ += ticks_length(kTimeout, kAskAfter));
  outbox_.clear();
  hear(encoded(wire::Report{{kOwner, node(2)}, 1}, {{1, wire::Change::kHeld}}));
  keepers_.insert(node(2));
  // The confirmation and both holders' answers come together.
  std::vector<Buffer> news{encoded(wire::Placed{take<wire::Place>(outbox_).at(0).tag}, {{}})};
  for (const Address& holder : first) {
    news.push_back(
        encoded(wire::Probed{{kOwner, holder}, 1, static_cast<wire::Rack>(racks_.at(holder))}));
  }
  for (const Buffer& each : news) ASSERT_TRUE(directory_.on_message(first_in(each), now_));
  directory_.on_time(now_);
  play();
  EXPECT_THAT(racks_of(keepers_), SizeIs(2));
}

TEST_F(Racked, ARackThatReturnsGetsItsCopyBack) {
  start(3, [](int number) { return number == 2 ? 2 : 1; });
  ASSERT_THAT(put(0, 2), ElementsAre(node(0), node(2)));
  lose(node(2));
  play();
  ASSERT_THAT(keepers_, SizeIs(3));
  silent_rack_ = -1;
  beat();
  EXPECT_THAT(keepers_, ElementsAre(node(0), node(2)));
}

}  // namespace
}  // namespace plasmid
