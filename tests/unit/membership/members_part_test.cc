// The catalog's record of members, with real nodes and with nodes that the test plays.
#include "catalog/members_part.h"

#include "catalog/enrolment.h"
#include "unit/datasets/cluster.h"

namespace plasmid::catalog {
namespace {

using wire::LifeFate;

class MembersInCatalog : public testing::Test {
 protected:
  struct Player {
    std::uint64_t incarnation;
    Buffer inbox{};
    SessionId session{};
    wire::Tag tag = 0;
  };

  Player& connect(std::uint64_t incarnation, int address = 1) {
    Player& player = players_.emplace_back(Player{incarnation});
    player.session = catalog_.open(player.inbox);
    catalog_.hear(player.session, encoded(wire::CatalogHello{0, {}, incarnation, node(address)}),
                  now_);
    return player;
  }
  void ask(Player& player, const Buffer& request) {
    Buffer data;
    append_data(data, ++player.tag, request);
    catalog_.hear(player.session, data, now_);
    catalog_.run(now_);
  }
  void join(Player& player, std::vector<std::uint64_t> ended = {}, std::uint32_t rejoins = 0) {
    wire::Join join{kTimeout.count(), 0, rejoins, {}, {'n', ':', '1'}};
    Buffer request;
    wire::append(request, join, std::span<const std::uint64_t>(ended));
    ask(player, request);
  }
  void pass(Ticks ticks) {
    for (; ticks > 0; --ticks) catalog_.run(now_ += tick_length(kTimeout));
  }
  MembersPart& members() { return catalog_.machine().members(); }
  std::optional<LifeFate> fate(std::uint64_t incarnation) {
    const MembersPart::Life* life = members().find(incarnation);
    return life == nullptr ? std::nullopt : std::optional(life->fate);
  }

  Time now_{std::chrono::hours(1)};
  std::list<Player> players_;
  TestCatalog catalog_{now_};
};

TEST_F(MembersInCatalog, TheProofOfTheLockGivesANameAtOnce) {
  join(connect(1));
  join(connect(2), {1});
  EXPECT_EQ(fate(1), LifeFate::kEnded);
  EXPECT_EQ(fate(2), LifeFate::kMember);
}

TEST_F(MembersInCatalog, WithoutProofANewcomerWaitsATimeoutAndEndsNothing) {
  Player& old = connect(1);
  join(old);
  join(connect(2));
  pass(kTicksPerTimeout - 1);
  EXPECT_EQ(fate(2), std::nullopt);
  pass(1);
  EXPECT_EQ(fate(2), LifeFate::kMember);
  join(old);
  EXPECT_EQ(fate(1), LifeFate::kDisplaced);
}

TEST_F(MembersInCatalog, ALifeThatAnswersKeepsItsName) {
  Player& old = connect(1);
  join(old);
  join(connect(2));
  pass(kTicksPerTimeout - 1);
  join(old);
  pass(5 * kTicksPerTimeout);
  EXPECT_EQ(fate(1), LifeFate::kMember);
  EXPECT_EQ(fate(2), std::nullopt);
}

TEST_F(MembersInCatalog, APauseOfTheCatalogIsNoProbe) {
  join(connect(1));
  join(connect(2));
  catalog_.run(now_ += 100 * kTimeout);
  pass(kTicksPerTimeout / 2);
  EXPECT_EQ(fate(1), LifeFate::kMember);
}

TEST_F(MembersInCatalog, OfTwoNewcomersTheSecondProbesTheFirst) {
  join(connect(1));
  Player& first = connect(2);
  join(first);
  join(connect(3));
  pass(kTicksPerTimeout);
  join(first);
  pass(2 * kTicksPerTimeout);
  EXPECT_EQ(fate(2), LifeFate::kMember);
  EXPECT_EQ(fate(3), std::nullopt);
}

TEST_F(MembersInCatalog, ANameThatLeadsElsewhereIsNotGiven) {
  members().allow_dials();
  join(connect(1));
  join(connect(2));
  for (const bool leads_elsewhere : {true, true, false}) {
    pass(2 * kTicksPerTimeout);
    EXPECT_EQ(fate(2), std::nullopt);
    ASSERT_THAT(members().take_dials(), ElementsAre(node(1)));
    members().on_dialed(node(1), leads_elsewhere);
  }
  pass(1);
  EXPECT_EQ(fate(2), LifeFate::kMember);
}

TEST_F(MembersInCatalog, AHostsNameIsTakenAtAnyAddress) {
  join(connect(1));
  join(connect(2, 2));
  EXPECT_EQ(fate(2), std::nullopt);
  pass(kTicksPerTimeout);
  EXPECT_EQ(fate(1), LifeFate::kDisplaced);
}

TEST_F(MembersInCatalog, ALateJoinRevivesNoLifeThatHasEnded) {
  Player& player = connect(1);
  join(player);
  ask(player, encoded(wire::Leave{1, 0}));
  join(player);
  EXPECT_EQ(fate(1), LifeFate::kLeft);
}

TEST_F(MembersInCatalog, ARepeatedRemovalSparesTheLifeThatHasRejoined) {
  Player& player = connect(1);
  join(player);
  const Buffer removal = encoded(wire::RemoveLives{members().version(), node(1), 1, 0});
  ask(player, removal);
  EXPECT_EQ(fate(1), LifeFate::kRemoved);
  join(player, {}, 1);
  ask(player, removal);
  ask(player, encoded(wire::Leave{1, 0}));
  EXPECT_EQ(fate(1), LifeFate::kMember);
}

TEST_F(MembersInCatalog, ARemovalFindsTheEarlierLifeOfANameAtAnotherAddress) {
  join(connect(1));
  Player& successor = connect(2, 2);
  join(successor);
  pass(kTicksPerTimeout);
  ASSERT_EQ(fate(1), LifeFate::kDisplaced);
  ask(successor, encoded(wire::RemoveLives{members().version(), node(2), 0, 1}));
  pass(kTicksPerTimeout);
  EXPECT_EQ(fate(1), LifeFate::kRemoved);
  EXPECT_EQ(fate(2), LifeFate::kMember);
}

TEST_F(MembersInCatalog, ARemovedLifeThatReturnsTakesNoNameBack) {
  Player& player = connect(1);
  join(player);
  ask(player, encoded(wire::RemoveLives{members().version(), node(1), 1, 0}));
  join(connect(2));
  join(player, {}, 1);
  EXPECT_EQ(fate(1), LifeFate::kDisplaced);
  EXPECT_EQ(members().at(node(1))->incarnation, 2);
}

TEST_F(MembersInCatalog, ItsRecordIsBoundedAndOutlastsARestart) {
  Player& player = connect(1);
  join(player);
  for (std::uint64_t life = 2; life < MembersPart::kMostFormer + 100; ++life) {
    catalog_.admit(node(2), life, now_);
    ask(player, encoded(wire::Leave{life, 0}));
    player.inbox.clear();
  }
  const std::uint32_t version = members().version();
  catalog_.start(now_);
  EXPECT_THAT(members().lives(), SizeIs(MembersPart::kMostFormer + 1));
  EXPECT_EQ(members().version(), version);
  EXPECT_EQ(members().at(node(1))->name, "n:1");
  EXPECT_EQ(fate(1), LifeFate::kMember);
}

class Retiring : public testing::Test {
 protected:
  Retiring() { cluster_.pass(kTimeout); }
  std::size_t members_on(int number) {
    return cluster_[number].core().membership().members().size();
  }

  static constexpr Duration kRetireAfter = std::chrono::minutes(5);
  datasets::Cluster cluster_{3};
};

TEST_F(Retiring, AMemberLeavesAfterItsTimeAndReturnsAsTheSameLife) {
  const std::uint64_t incarnation = cluster_[2].core().membership().incarnation();
  cluster_[2].is_paused = true;
  cluster_.pass(kRetireAfter);
  EXPECT_EQ(members_on(0), 3);
  cluster_.pass(2 * kTimeout);
  EXPECT_EQ(members_on(0), 2);
  cluster_[2].is_paused = false;
  cluster_.pass(kTimeout);
  EXPECT_THAT(cluster_[0].core().transfer().roster().everyone(), SizeIs(3));
  EXPECT_EQ(cluster_[2].core().membership().incarnation(), incarnation);
}

TEST_F(Retiring, ACatalogThatWasLongAwayRetiresNobodyWhoAnswersIt) {
  cluster_.is_stalled = [](int from, int to) { return from != to; };
  cluster_.kill_catalog();
  cluster_.pass(2 * kRetireAfter);
  cluster_.catalog().start(cluster_.now());
  cluster_.pass(5 * kTimeout);
  EXPECT_EQ(cluster_.catalog().machine().members().version(), 3);
}

}  // namespace
}  // namespace plasmid::catalog
