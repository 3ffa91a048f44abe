// A node that refuses dials for under half a timeout fails no put, however long that has lasted.
#include <ranges>

#include "unit/owner/repair_fixture.h"
#include "unit/owner/rosters.h"
#include "wire/job_messages.h"

namespace plasmid {
namespace {

// Node 2 is the only one that can take a second copy of object 2, and has long been fetching it.
class LongPut : public Repair {
 protected:
  LongPut() {
    hear(encoded(wire::Roster{}, lined_up({node(0), node(2)})));
    Ref ref{.size = 1, .home = node(0)};
    directory_.issue(ref);
    hear(encoded(wire::Free{from(0), 8}, {1}));
    hear(encoded(wire::Replicate{from(0), 10, 2}, {2}));
    placement_on(2);
    for (Ticks beats = 0; beats < 2 * kBeatsToGiveUp; ++beats) beat();
    beat({2});
    answer_probe(node(2), false);
  }
};

TEST_F(LongPut, OutlastsABriefRefusal) {
  for (Ticks beats = 1; beats < kBeatsToGiveUp; ++beats) beat({2});
  ASSERT_THAT(take<wire::Replicated>(outbox_), IsEmpty());
  answer_probe(node(2), true);
  answer(placement_on(2));
  EXPECT_FALSE(take<wire::Replicated>(outbox_).at(0).items.at(0));
}

TEST_F(LongPut, FailsWithinATimeoutIfTheRefusalsGoOn) {
  for (Ticks beats = 0; beats < kBeatsToGiveUp; ++beats) beat({2});
  EXPECT_EQ(take<wire::Replicated>(outbox_).at(0).items.at(0).code, ErrorCode::kNodeUnreachable);
}

TEST_F(LongPut, OutlastsOneBriefRefusalAfterAnother) {
  for (int outage = 0; outage < 3; ++outage) {
    for (Ticks beats = 1; beats < kBeatsToGiveUp; ++beats) beat({2});
    answer_probe(node(2), true);
    placement_on(2);
    beat({2});
    answer_probe(node(2), false);
  }
  EXPECT_THAT(take<wire::Replicated>(outbox_), IsEmpty());
}

// Node 2 cannot fetch from node 0, and begins to refuse dials soon after it has said so.
TEST_F(LongPut, IsNotKeptWaitingByFruitlessTriesBetweenRefusals) {
  Ref ref{.size = 1, .home = node(3)};
  directory_.issue(ref);
  beat({2});
  answer_probe(node(2), true);
  for (int outage = 0; outage < 10; ++outage) {
    beat({3});
    if (!open_probes_.contains(node(3))) break_link(3);
    answer_probe(node(3), false);
    for (int tries = 0; tries < 4; ++tries) {
      for (const auto& place : take<wire::Place>(outbox_)) {
        const Failure parted{ErrorCode::kObjectLost, Cause::kSilent, node(0)};
        if (place.to == node(2)) hear(encoded(wire::Advancing{from(2), 2, 0}));
        answer(place, place.to == node(2) ? parted : Failure{});
      }
    }
    beat({3});
    answer_probe(node(3), true);
  }
  EXPECT_EQ(take<wire::Replicated>(outbox_).at(0).items.at(0).code, ErrorCode::kNodeUnreachable);
}

// Node 3 cannot fetch from node 0. Between its refusals, node 2 does.
TEST_F(LongPut, OutlastsBriefRefusalsOfTheOnlyNodeThatCanFetch) {
  hear(encoded(wire::Roster{}, lined_up({node(0), node(2), node(3)})));
  const auto refuse_at_node_3 = [&] {
    for (int tries = 0; tries < 4; ++tries) {
      for (const auto& place : take<wire::Place>(outbox_)) {
        if (place.to == node(3)) answer(place, {ErrorCode::kObjectLost, Cause::kSilent, node(0)});
      }
    }
  };
  for (int outage = 0; outage < 4; ++outage) {
    for (int beats = 0; beats < 2; ++beats, beat({2})) refuse_at_node_3();
    answer_probe(node(2), true);
    refuse_at_node_3();
    hear(encoded(wire::Advancing{from(2), 2, 1}));
    beat({2});
    answer_probe(node(2), false);
  }
  EXPECT_THAT(take<wire::Replicated>(outbox_), IsEmpty());
}

// Node 3 is full. Node 2 fetches the object between its refusals.
class PutBesideAFullNode : public LongPut {
 protected:
  void pass_outages(bool is_over_quota) {
    hear(encoded(wire::Roster{}, lined_up({node(0), node(2), node(3)})));
    const auto refuse_at_node_3 = [&] {
      for (int tries = 0; tries < 4; ++tries) {
        for (const auto& place : take<wire::Place>(outbox_)) {
          if (place.to == node(3)) answer(place, {ErrorCode::kStoreFull, Cause::kNoRoom, node(3)});
        }
      }
    };
    for (int outage = 0; outage < 4; ++outage) {
      for (int beats = 0; beats < 2; ++beats, beat({2})) refuse_at_node_3();
      answer_probe(node(2), true);
      refuse_at_node_3();
      hear(encoded(wire::Advancing{from(2), 2, 1, is_over_quota ? 1U : 0U}));
      beat({2});
      answer_probe(node(2), false);
    }
  }
};

TEST_F(PutBesideAFullNode, OutlastsBriefRefusalsOfTheOnlyNodeWithRoom) {
  pass_outages(false);
  EXPECT_THAT(take<wire::Replicated>(outbox_), IsEmpty());
}

TEST_F(PutBesideAFullNode, IsNotKeptWaitingByBytesThatWillBeOverTheQuota) {
  pass_outages(true);
  EXPECT_THAT(take<wire::Replicated>(outbox_), SizeIs(1));
}

// Node 3 is full. Between its refusals, node 2 stores one object, too quickly to tell of its bytes.
TEST_F(LongPut, OutlastsBriefRefusalsWhileItsObjectsAreSaved) {
  hear(encoded(wire::Roster{}, lined_up({node(0), node(2), node(3)})));
  hear(encoded(wire::Free{from(0), 11}, {2}));
  Items<wire::Replicate> numbers;
  while (numbers.size() < 5) {
    Ref ref{.size = 1024 * kMiB, .home = node(0)};
    directory_.issue(ref);
    numbers.push_back(ref.id.number);
  }
  outbox_.clear();
  hear(encoded(wire::Replicate{from(0), 12, 2}, numbers));
  const auto answer_placements = [&](std::uint64_t stored) {
    for (int tries = 0; tries < 4; ++tries) {
      for (const auto& place : take<wire::Place>(outbox_)) {
        const Failure full{ErrorCode::kStoreFull, Cause::kNoRoom, node(3)};
        if (place.to == node(3) || place.keep == wire::Keep::kPromoted) {
          const Failure none{ErrorCode::kObjectLost, Cause::kNoCopy, place.to};
          const wire::Outcome refusal{0, place.keep == wire::Keep::kPromoted ? none : full};
          hear(encoded(wire::Placed{place.tag}, Items<wire::Placed>(place.items.size(), refusal)));
        } else if (place.items.at(0).id.number == stored) {
          answer(place);
        }
      }
    }
  };
  for (const std::uint64_t number : numbers | std::views::take(4)) {
    for (int beats = 0; beats < 2; ++beats, beat({2})) answer_placements(0);
    answer_probe(node(2), true);
    answer_placements(number);
    beat({2});
    answer_probe(node(2), false);
  }
  EXPECT_THAT(take<wire::Replicated>(outbox_), IsEmpty());
}

// Node 1 is next in line after node 0, and never stays up for long enough to take its copy.
class PutToARestartingNode : public Repair {
 protected:
  void put_among(const std::vector<Address>& roster) {
    hear(encoded(wire::Free{from(0), 8}, {1}));
    hear(encoded(wire::Roster{}, lined_up(roster)));
    Ref ref{.size = 1, .home = node(0)};
    directory_.issue(ref);
    hear(encoded(wire::Replicate{from(0), 10, 2}, {2}));
  }

  void restart_under_placement() {
    placement_on(1);
    beat();
    hear(encoded(wire::Restarted{from(1)}));
    // The owner first asks whether the copy came after the restart.
    if (++lives_ == 1) answer(placement_on(1), {ErrorCode::kObjectLost, Cause::kNoCopy, node(1)});
  }

  int lives_ = 0;
};

TEST_F(PutToARestartingNode, TurnsToTheNextNode) {
  put_among({node(0), node(1), node(2)});
  for (int life = 0; life < 2; ++life) restart_under_placement();
  answer(placement_on(2));
  EXPECT_FALSE(take<wire::Replicated>(outbox_).at(0).items.at(0));
}

TEST_F(PutToARestartingNode, FailsIfThereIsNoOther) {
  put_among({node(0), node(1)});
  for (int life = 0; life < 3; ++life) restart_under_placement();
  EXPECT_EQ(take<wire::Replicated>(outbox_).at(0).items.at(0).code, ErrorCode::kNodeUnreachable);
}

// A steward has a holder that has restarted report anew, and may have to ask again.
class PutToARecountedNode : public PutToARestartingNode {
 protected:
  PutToARecountedNode() { put_among({node(0), node(1)}); }

  // False if the put has ended.
  bool recount_under_placement() {
    for (;;) {
      const auto places = take<wire::Place>(outbox_);
      if (places.empty()) return false;
      if (places.at(0).keep != wire::Keep::kPromoted) break;
      answer(places.at(0), {ErrorCode::kObjectLost, Cause::kNoCopy, node(1)});
    }
    directory_.on_holdings(node(1), {}, true, 2, now_);
    directory_.on_time(now_);
    return true;
  }
};

TEST_F(PutToARecountedNode, CountsOneRestartOnce) {
  restart_under_placement();
  for (int recount = 0; recount < 3; ++recount) ASSERT_TRUE(recount_under_placement());
  answer(placement_on(1));
  EXPECT_FALSE(take<wire::Replicated>(outbox_).at(0).items.at(0));
}

TEST_F(PutToARecountedNode, EndsIfTheRecountsDoNot) {
  for (int recount = 0; recount_under_placement(); ++recount) ASSERT_LT(recount, 20);
  EXPECT_EQ(take<wire::Replicated>(outbox_).at(0).items.at(0).code, ErrorCode::kNodeUnreachable);
}

// The node drains, so its own copy is only the source of the put. It then reports anew to itself.
TEST_F(Repair, APutThatIsPassedOnKeepsItsSourceThroughARecount) {
  Ref ref{.size = 1, .home = node(0)};
  directory_.issue(ref);
  hear(encoded(wire::Leaving{.route = from(0), .is_in_service = 1}, {2}));
  hear(encoded(wire::Replicate{from(0), 10, 1}, {2}));
  const std::array held{wire::Holding{2, 1, 0, wire::Change::kHeld}};
  directory_.on_holdings(node(0), held, true, 1, now_);
  for (int step = 0; step < 8; ++step) {
    directory_.on_time(now_);
    for (const wire::Place& place : take<wire::Place>(outbox_)) {
      const bool is_refused = place.to == node(0) || step == 0;
      answer(place, is_refused ? Failure{ErrorCode::kNodeUnreachable, Cause::kDraining, place.to}
                               : Failure{});
    }
  }
  EXPECT_FALSE(take<wire::Replicated>(outbox_).at(0).items.at(0));
}

// Nodes 3 to 9 hold other objects, and are no longer in --peers.
TEST_F(LongPut, IsNotKeptWaitingByOneRefusingNodeAfterAnother) {
  for (int number = 3; number < 10; ++number) {
    Ref ref{.size = 1, .home = node(number)};
    directory_.issue(ref);
  }
  for (int number = 3; std::cmp_less(number, 3 + kBeatsToGiveUp); ++number) {
    kill(number);
    beat({2, 3, 4, 5, 6, 7, 8, 9});
  }
  EXPECT_EQ(take<wire::Replicated>(outbox_).at(0).items.at(0).code, ErrorCode::kNodeUnreachable);
}

}  // namespace
}  // namespace plasmid
