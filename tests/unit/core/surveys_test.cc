// This node inherits many shares among many members. Each share has one object, on node 1.
#include <set>

#include "unit/core_fixture.h"

namespace plasmid {
namespace {

class ManyInherited : public CoreFixture {
 protected:
  static constexpr int kMembers = 100;
  static constexpr std::size_t kShares = 500;

  ManyInherited() {
    std::vector<Address> members;
    for (int member = 0; member < kMembers; ++member) members.push_back(node(member));
    core_.set_roster(members);
    for (std::size_t index = 0; index < kShares; ++index) {
      hear(1, encoded(wire::Describe{share(index), {kStandingJob}, {1, 1}}));
      hear(1, encoded(wire::Holdings{share(index), 1, 1, wire::kNoTerm}, {}));
    }
  }

  static wire::Route share(std::size_t index) {
    return {OwnerId{0x4202 + (index << 8)}, node(0), RefKind::kOfJob};
  }
  bool holds(int member, OwnerId id) const {
    return member == 1 || second_copies_.contains({member, id});
  }

  void play_member(int member) {
    for (const auto& ask : take<wire::AskKnown>(sent_to(member))) {
      Items<wire::Known> known;
      for (const OwnerId id : ask.items) {
        if (holds(member, id)) known.push_back(id);
      }
      hear(member, encoded(wire::Known{ask.tag}, known));
    }
    for (const wire::RollCall& call : take<wire::RollCall>(sent_to(member))) {
      called_.emplace(member, call.share.owner);
      Items<wire::Holdings> held;
      if (holds(member, call.share.owner)) held.push_back({5, 100 * kMiB, 7, wire::Change::kKept});
      hear(member, encoded(wire::Holdings{call.share, 1, 1, call.term, call.call}, held));
    }
    answer_pings(member);
    for (const wire::Offer& offer : take<wire::Offer>(sent_to(member))) {
      ++offers_;
      second_copies_.emplace(member, offer.ref.id.owner);
      hear(member, encoded(wire::Stored{1, 64, 1, offer.queue}));
    }
  }

  void play_members(Ticks ticks, int silent = 0) {
    for (; ticks > 0; --ticks, pass(1)) {
      for (int member = 1; member < kMembers; ++member) {
        if (member != silent) play_member(member);
      }
    }
  }

  std::set<std::pair<int, OwnerId>> second_copies_;
  std::set<std::pair<int, OwnerId>> called_;
  std::size_t offers_ = 0;
};

TEST_F(ManyInherited, AreAllRepairedWithoutARollCallOfEachMemberForEach) {
  play_members(kTicksPerTimeout / 2);
  EXPECT_EQ(second_copies_.size(), kShares);
  EXPECT_LT(called_.size(), kShares * kMembers / 10);
}

TEST_F(ManyInherited, CountTheCopiesOfMembersThatHaveNotReported) {
  for (std::size_t index = 0; index < kShares; ++index)
    second_copies_.emplace(2 + (index % (kMembers - 2)), share(index).owner);
  play_members(kTicksPerTimeout / 2);
  EXPECT_EQ(offers_, 0);
}

TEST_F(ManyInherited, AreRepairedBesideASilentMember) {
  play_members(kTicksPerTimeout / 2, kMembers - 1);
  EXPECT_EQ(second_copies_.size(), kShares);
}

TEST_F(ManyInherited, AskEveryMemberBeforeAnObjectIsCalledLost) {
  play_members(kAskAfter);
  const wire::Route last = share(kShares - 1);
  hear(9, encoded(wire::Lookup{last, 1}, {{6, 8}}));
  EXPECT_EQ(take<wire::Listed>(sent_to(9)).at(0).items.at(0).is_complete, 0);
  play_members(1);
  for (int member = 1; member < kMembers; ++member)
    EXPECT_TRUE(called_.contains({member, last.owner}));
}

}  // namespace
}  // namespace plasmid
