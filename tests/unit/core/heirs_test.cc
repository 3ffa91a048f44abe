// This node as the heir of a share that its own last life made. The test plays the other members.
#include <set>

#include "unit/core_fixture.h"
#include "wire/job_messages.h"

namespace plasmid {
namespace {

class Heirs : public CoreFixture {
 protected:
  using Numbers = std::set<std::uint64_t>;

  Heirs() { core_.set_roster({node(0), node(1), node(2)}); }

  void report(int from, const Numbers& numbers, wire::Change change, std::uint64_t call,
              bool is_anew = false) {
    Items<wire::Holdings> holdings;
    for (const std::uint64_t number : numbers) holdings.push_back({number, kSize, 7, change});
    ASSERT_TRUE(hear(
        from, encoded(wire::Holdings{share_, 1, 1, terms_[from], call, is_anew, 0}, holdings)));
  }

  void answer_roll_calls(int member, const Numbers& primaries) {
    for (const wire::RollCall& call : take<wire::RollCall>(sent_to(member))) {
      const bool is_census = std::exchange(terms_[member], call.term) != call.term;
      auto end = primaries.lower_bound(call.window.end);
      if (end != primaries.end()) ++end;
      const Numbers listed(is_census ? primaries.lower_bound(call.window.first) : end, end);
      report(member, listed, wire::Change::kKept, call.call, is_census && !primaries.empty());
    }
  }

  wire::Listing look_up(std::uint64_t number) {
    sent_to(9).clear();
    hear(9, encoded(wire::Lookup{share_, 1}, {{number, 8}}));
    return take<wire::Listed>(sent_to(9)).at(0).items.at(0);
  }

  static constexpr std::uint64_t kSize = 100 * kMiB;  // Too large for this node.
  const wire::Route share_{OwnerId{0x4202}, node(0), RefKind::kOfJob};
  std::map<int, std::uint64_t> terms_;
};

TEST_F(Heirs, AnUnknownObjectIsNeverTakenForFreed) {
  EXPECT_EQ(look_up(5).fate, wire::Fate::kLive);
  for (const int member : {1, 2}) answer_roll_calls(member, {});
  hear(1, encoded(wire::Leaving{.route = share_, .is_in_service = 1}, {5}));
  EXPECT_THAT(take<wire::Demote>(sent_to(1)), IsEmpty());
  EXPECT_EQ(look_up(5).fate, wire::Fate::kLive);
  hear(2, encoded(wire::TellFrees{share_}, {{0, 1, 1 << 5}}));
  EXPECT_EQ(look_up(5).fate, wire::Fate::kFreed);
}

TEST_F(Heirs, NameNoMemberThatFellSilentAfterItHadAnsweredTheObjectsCall) {
  const auto look_and_answer = [this](std::uint64_t number, const std::vector<int>& members) {
    for (Ticks tick = 0; tick < 2 * kAskAfter; ++tick, pass(1)) {
      look_up(number);
      for (const int member : members) answer_roll_calls(member, {});
    }
  };
  const auto names_any = [this](std::uint64_t number) {
    EXPECT_TRUE(look_up(number).is_complete);
    return !take<wire::Found>(sent_to(9)).empty();
  };
  look_and_answer(5, {1, 2});
  look_and_answer(6, {1});
  EXPECT_TRUE(names_any(6));
  EXPECT_FALSE(names_any(5));
}

TEST_F(Heirs, SetNoTimerWhileTheirObjectsHaveAllTheirCopies) {
  hear(1, encoded(wire::Holdings{share_, 1, 1, wire::kNoTerm, 0, 0, 0}, {}));
  for (Ticks tick = 0; tick < 3 * kAskAfter; ++tick, pass(1)) {
    for (const int member : {1, 2}) {
      answer_roll_calls(member, {5});
      answer_pings(member);
    }
  }
  ASSERT_FALSE(core_.tools().guards.idle());
  EXPECT_GT(core_.tools().jobs->deadline(), now_ + ticks_length(kTimeout, kAskAfter));
}

TEST_F(Heirs, AnObjectIsLostOnlyAfterAWholeCallWithNoReportOfIt) {
  EXPECT_FALSE(look_up(5).is_complete);
  answer_roll_calls(1, {});
  for (const wire::RollCall& call : take<wire::RollCall>(sent_to(2))) {
    terms_[2] = call.term;
    report(2, {5}, wire::Change::kGone, call.call);  // It may have gone to node 1 meanwhile.
  }
  EXPECT_FALSE(look_up(5).is_complete);
  pass(1);
  answer_roll_calls(1, {});
  EXPECT_FALSE(look_up(5).is_complete);
  answer_roll_calls(2, {});
  EXPECT_TRUE(look_up(5).is_complete);
}

TEST_F(Heirs, AReportFromANodeThatNoCallHasAskedVoidsTheCall) {
  look_up(5);
  for (const int member : {1, 2}) answer_roll_calls(member, {});
  ASSERT_TRUE(look_up(5).is_complete);
  report(3, {}, wire::Change::kKept, 0);
  EXPECT_FALSE(look_up(5).is_complete);
  for (const int member : {1, 2, 3}) answer_roll_calls(member, {});
  EXPECT_TRUE(look_up(5).is_complete);
}

TEST_F(Heirs, AVerdictNamesTheSilentEvenDuringAnotherObjectsCall) {
  look_up(5);
  answer_roll_calls(1, {});
  pass(kAskAfter);
  ASSERT_TRUE(look_up(5).is_complete);
  look_up(6);
  pass(1);
  hear(9, encoded(wire::Lookup{share_, 1}, {{5, 8}}));
  const auto found = take<wire::Found>(sent_to(9));
  ASSERT_THAT(found, testing::Not(IsEmpty()));
  EXPECT_EQ(found.back().holder, node(2));
  EXPECT_THAT(found.back().items, testing::ElementsAre(5));
}

// A large cluster's roster follows its view only after a pause.
TEST_F(Heirs, AVerdictNamesAMemberThatHasOnlyJustComeBack) {
  constexpr int kMembers = membership::Membership::kLargeCluster;
  std::vector<Address> members(kMembers);
  std::ranges::generate(members, [number = 0]() mutable { return node(number++); });
  core_.set_roster(members);
  wire::MemberRecord record{
      .incarnation = 7, .counter = 1, .address = node(1), .flags = wire::MemberRecord::kDown};
  record.accusers = (1U << membership::kRings) - 1;
  pass(2);
  ASSERT_TRUE(hear_on(view_link_to(peer(2)), encoded(wire::Gossip{}, {record})));
  look_up(5);
  for (int member = 2; member < kMembers; ++member) answer_roll_calls(member, {});
  record = {.incarnation = 7, .counter = 2, .address = node(1)};
  ASSERT_TRUE(hear_on(view_link_to(peer(2)), encoded(wire::Gossip{}, {record})));
  ASSERT_TRUE(look_up(5).is_complete);
  const auto found = take<wire::Found>(sent_to(9));
  ASSERT_THAT(found, SizeIs(1));
  EXPECT_EQ(found[0].holder, node(1));
}

// Node 2 has drained and ended, and may have left its copies to a node that this one does not know.
class HeirsOfALeaver : public Heirs {
 protected:
  void expect_a_wait_after(std::uint8_t flags) {
    const PeerId link = caller_link_from(peer(1));
    ASSERT_TRUE(hear_on(link, encoded(wire::Observe{})));
    const wire::MemberRecord left{.incarnation = 7, .address = node(2), .flags = flags};
    ASSERT_TRUE(hear_on(link, encoded(wire::Gossip{}, {left})));
    pass(1);
    look_up(5);
    answer_roll_calls(1, {});
    pass(kTicksPerTimeout / 2);
    EXPECT_FALSE(look_up(5).is_complete);
    pass(kAskAfter);
    EXPECT_TRUE(look_up(5).is_complete);
  }
};

TEST_F(HeirsOfALeaver, NothingIsLostUntilWordOfWhoeverTookItsCopiesCanHaveCome) {
  expect_a_wait_after(wire::MemberRecord::kGone | wire::MemberRecord::kStopping);
}

TEST_F(HeirsOfALeaver, TheSameIfOnlyItsNextLifeTellsOfItsEnd) {
  expect_a_wait_after(wire::MemberRecord::kGone);
}

TEST_F(Heirs, AHolderThatNoHeirHearsCallsTheRollItself) {
  Ref ref = ref_of(5, 8);
  ref.id.owner = share_.owner;
  ref.owner_node = node(3);
  ref.kind = RefKind::kOfJob;
  std::vector<Address> members(12);
  std::ranges::generate(members, [number = 0]() mutable { return node(number++); });
  core_.set_roster(members);
  Shares& shares = transfer_.leases().shares();
  shares.learn(ref);
  add_copy(ref, true);
  pass(1);
  const wire::MemberRecord gone{.address = node(3), .flags = wire::MemberRecord::kGone};
  ASSERT_TRUE(hear_on(view_link_to(peer(1)), encoded(wire::Gossip{}, {gone})));
  pass(1);
  ASSERT_NE(shares.steward_of(ref), kSelf);
  pass(kTicksPerTimeout + kBriefly);
  EXPECT_THAT(take<wire::RollCall>(sent_to(2)), testing::Not(IsEmpty()));
}

TEST_F(Heirs, NoEmptyListOfHoldersIsGivenWhileAMemberIsUncounted) {
  look_up(5);
  answer_roll_calls(1, {});
  pass(2 * kAskAfter);
  hear(9, encoded(wire::Locate{share_, 1}, {5}));
  EXPECT_THAT(take<wire::Located>(sent_to(9)), IsEmpty());
}

// Its last copy may have gone, and then no holder reports to this node.
TEST_F(Heirs, CallTheRollForAShareThatOnlyACloserNames) {
  hear(1, encoded(wire::Inherit{}, {wire::UnkeptShare{share_}}));
  pass(kAskAfter);
  EXPECT_THAT(take<wire::RollCall>(sent_to(2)), SizeIs(1));
}

// This node reads an object whose steward is node 1, and whose home, node 3, is silent.
class Readers : public Heirs {
 protected:
  void read_while_the_steward_names(int guesses, bool is_final) {
    Ref ref = ref_of(5, 8);
    ref.kind = RefKind::kOfJob;
    ref.home = node(3);
    hear_worker(encoded(wire::Get{1}, {ref}));
    for (Ticks tick = 0; tick < Detector::kPatience; ++tick, pass(1)) {
      for (const int member : {1, 2}) answer_pings(member);
      for (const PeerId link : {peer(1), probe_link_to(peer(1))}) {
        for (const auto& lookup : take<wire::Lookup>(to_peers_[link])) {
          for (int guess = 0; guess < guesses; ++guess)
            hear_on(link, encoded(wire::Found{{kOwner}, node(10 + guess), 1}, {5}));
          hear_on(link,
                  encoded(wire::Listed{{kOwner}, lookup.tag}, {{wire::Fate::kLive, is_final}}));
        }
      }
    }
  }
};

TEST_F(Readers, AskTheMembersIfTheStewardKnowsOnlyAHolderThatIsOutOfTheirReach) {
  read_while_the_steward_names(0, false);
  EXPECT_THAT(take<wire::Seek>(sent_to(2)), SizeIs(1));
}

TEST_F(Readers, AskTheMembersIfMoreAreSilentForTheStewardThanItNames) {
  read_while_the_steward_names(wire::kMostUnheardNamed, true);
  EXPECT_THAT(take<wire::Seek>(sent_to(2)), testing::Not(IsEmpty()));
}

TEST_F(Heirs, ANodeTellsAReaderThatSeeksAFreedObject) {
  hear(2, encoded(wire::TellFrees{share_}, {{0, 1, 1 << 5}}));
  hear(9, encoded(wire::Seek{0}, {{share_.owner, 4}, {share_.owner, 5}}));
  EXPECT_THAT(take<wire::TellFrees>(sent_to(9)).at(0).items,
              testing::ElementsAre(NumberSet::Run{0, 1, 1 << 5}));
}

// The founder is on node 1. It may answer pings and a free, though no report gets through to it.
TEST_F(Heirs, AHolderWhoseReportsAreAllLostKeepsAskingTheCatalog) {
  Ref ref = ref_of(5, 8);
  ref.kind = RefKind::kOfJob;
  const Share& share = transfer_.leases().shares().learn(wire::route_of(ref));
  add_copy(ref);
  for (int timeout = 0; timeout < 3; ++timeout) {
    std::set<Time> asked;
    for (Ticks tick = 0; tick < kTicksPerTimeout; ++tick) {
      pass(1);
      for (const int member : {1, 2}) answer_pings(member);
      reset(1);
      if (share.checked_at == now_) asked.insert(now_);
    }
    EXPECT_THAT(asked, SizeIs(2));
  }
}

TEST_F(Heirs, AHolderSaysThatItHasLeftOutProvisionalCopies) {
  Ref ref = ref_of(5, 8);
  ref.kind = RefKind::kOfJob;
  Shares& shares = transfer_.leases().shares();
  shares.learn(ref);
  add_copy(ref, true);
  shares.find(kOwner)->provisional.insert(5);
  hear(2, encoded(wire::RollCall{shares.find(kOwner)->route(), 77, 1}));
  const auto report = take<wire::Holdings>(sent_to(2)).at(0);
  EXPECT_EQ(report.items.at(0).change, wire::Change::kGone);
  EXPECT_TRUE(report.has_provisional);
}

TEST_F(Heirs, AReaderIsSentToAMemberThatHasProvisionalCopies) {
  look_up(5);
  answer_roll_calls(1, {});
  const wire::RollCall call = take<wire::RollCall>(sent_to(2)).back();
  hear(2, encoded(wire::Holdings{share_, 1, 1, call.term, call.call, 0, 0, 1}, {}));
  hear(9, encoded(wire::Lookup{share_, 1}, {{5, 8}}));
  EXPECT_EQ(take<wire::Found>(sent_to(9)).at(0).holder, node(2));
}

TEST_F(Heirs, OneThatIsShortOfHeapRepairsEveryObjectAndClearsNoDoubt) {
  gauge_.reading = {100 * kMiB, 4 * kMiB};
  Numbers held;
  for (std::uint64_t number = 1; number < 1'000'000; number += 9973) {
    for (const int next : {0, 1, 2, 3}) held.insert(number + next);  // More than any heir keeps.
  }
  look_up(1);
  Numbers repaired;
  for (int tick = 0; tick < 400; ++tick) {
    answer_roll_calls(1, held);
    answer_roll_calls(2, repaired);
    for (const int member : {1, 2}) answer_pings(member);
    for (const wire::Offer& offer : take<wire::Offer>(sent_to(2))) {
      repaired.insert(offer.ref.id.number);
      hear(2, encoded(wire::Stored{1, 64, 1, offer.queue}));
    }
    hear(1, encoded(wire::CheckHolders{share_, 1}));
    pass(1);
  }
  EXPECT_EQ(repaired, held);
  EXPECT_THAT(take<wire::HoldersChecked>(sent_to(1)), IsEmpty());
  answer_roll_calls(1, held);
  EXPECT_EQ(look_up(1).fate, wire::Fate::kLive);
  EXPECT_THAT(take<wire::Found>(sent_to(9)),
              testing::Contains(testing::Field(&wire::Found::holder, node(1))));
}

// Node 1 has the only copy of one object in each of many shares, and this node has little heap.
class HeirsOfMany : public Heirs {
 protected:
  static constexpr std::size_t kShares = 200;

  void inherit(std::size_t shares) {
    gauge_.reading = {10 * kMiB, 4 * kMiB};
    for (std::uint64_t index = 0; index < shares; ++index) {
      const wire::Route share{OwnerId{0x4202 + (index << 8)}, node(0), RefKind::kOfJob};
      hear(1, encoded(wire::Describe{share, {kStandingJob}, {1, 1}}));  // By another catalog.
      hear(1, encoded(wire::Holdings{share, 1, 1, wire::kNoTerm}, {}));
    }
  }

  void play_members(Ticks ticks) {
    for (; ticks > 0; --ticks, pass(1)) {
      most_stewards_ = std::max(most_stewards_, core_.workers().size());
      for (const int member : {1, 2}) {
        for (const wire::RollCall& call : take<wire::RollCall>(sent_to(member))) {
          Items<wire::Holdings> held;
          if (member == 1 || repaired_.contains(call.share.owner))
            held.push_back({5, kSize, 7, wire::Change::kKept});
          hear(member, encoded(wire::Holdings{call.share, 1, 1, call.term, call.call, 1}, held));
        }
        answer_pings(member);
      }
      for (const wire::Offer& offer : take<wire::Offer>(sent_to(2))) {
        if (!takes_offers_) {
          const Failure why{ErrorCode::kStoreFull, Cause::kOverQuota, node(2)};
          hear(2, encoded(wire::Refused{.failure = why, .queue = offer.queue}));
          continue;
        }
        repaired_.insert(offer.ref.id.owner);
        hear(2, encoded(wire::Stored{1, 64, 1, offer.queue}));
      }
    }
  }

  std::set<OwnerId> repaired_;
  bool takes_offers_ = true;
  std::size_t most_stewards_ = 0;
};

TEST_F(HeirsOfMany, RepairThemAllWithFewStewards) {
  inherit(kShares);
  play_members(2 * kTicksPerTimeout);
  EXPECT_THAT(repaired_, SizeIs(kShares));
  EXPECT_LT(most_stewards_, kShares / 4);
}

TEST_F(HeirsOfMany, CountWhatThoseThatRestLack) {
  inherit(kShares);
  takes_offers_ = false;
  std::uint64_t most = 0;
  for (Ticks tick = 0; tick < 4 * kTicksPerTimeout; ++tick) {
    play_members(1);
    most = std::max(most, core_.tools().lacking.short_of_copies);
  }
  EXPECT_GT(most, 3 * kShares / 4);
  EXPECT_LE(most, kShares);
  takes_offers_ = true;
  play_members(4 * kTicksPerTimeout);
  EXPECT_EQ(core_.tools().lacking, wire::Lacking{});
}

TEST_F(HeirsOfMany, ListAnyOfThemPromptlyThoughNoRepairEverEnds) {
  inherit(10 * kShares);
  takes_offers_ = false;
  play_members(kTicksPerTimeout);
  for (std::uint64_t index = 10 * kShares - 1; index > 10 * kShares - 50; --index) {
    const wire::Route share{OwnerId{0x4202 + (index << 8)}, node(0), RefKind::kOfJob};
    const auto is_listed = [&] {
      hear(9, encoded(wire::AskRefs{share, index}));
      play_members(1);
      const auto pages = take<wire::RefPage>(sent_to(9));
      return std::ranges::any_of(pages, [](const auto& page) { return !page.items.empty(); });
    };
    Ticks ticks = 0;
    while (ticks < kAskAfter && !is_listed()) ++ticks;
    ASSERT_LT(ticks, kAskAfter) << index;
  }
}

TEST_F(HeirsOfMany, RepairThoseThatRestAfterAFurtherLoss) {
  inherit(kShares);
  play_members(2 * kTicksPerTimeout);
  repaired_.clear();
  const PeerId link = caller_link_from(peer(1));
  ASSERT_TRUE(hear_on(link, encoded(wire::Observe{})));
  ASSERT_TRUE(hear_on(link, encoded(wire::Gossip{}, {{.incarnation = 7, .address = node(2)}})));
  play_members(2 * kTicksPerTimeout);
  EXPECT_THAT(repaired_, SizeIs(kShares));
}

}  // namespace
}  // namespace plasmid
