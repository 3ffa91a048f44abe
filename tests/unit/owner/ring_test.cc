#include "ownership/directory/ring.h"

#include <gtest/gtest.h>

#include <set>

#include "unit/support.h"

namespace plasmid {
namespace {

// Neighbours by address share a rack.
std::vector<wire::RosterEntry> ring_members(std::size_t count, std::size_t racks = 0) {
  std::vector<wire::RosterEntry> members;
  for (std::size_t i = 0; i < count; ++i) {
    const std::size_t rack = racks == 0 ? 0 : 1 + (i * racks / count);
    members.push_back({node(static_cast<int>(i)), static_cast<wire::Rack>(rack)});
  }
  return members;
}

std::set<Address> partners_on(const Ring& ring, const Address& of) {
  std::set<Address> found;
  for (const Ring::Place place : ring.partners_of(of)) found.insert(ring.members()[place].address);
  return found;
}

TEST(Partners, AreEightMutualOnesInOtherRacks) {
  for (const std::size_t racks : {0, 1, 2, 3, 10, 60}) {
    const Ring ring = Ring::of(ring_members(60, racks));
    for (const wire::RosterEntry& member : ring.members()) {
      const std::set<Address> partners = partners_on(ring, member.address);
      EXPECT_EQ(partners.size(), 8) << racks;
      for (const Address& partner : partners) {
        EXPECT_TRUE(partners_on(ring, partner).contains(member.address)) << racks;
        EXPECT_TRUE(racks < 2 || ring.find(partner)->rack != member.rack) << racks;
      }
    }
  }
}

TEST(Partners, ChangeForOnlyEightNodesWhenOneWithoutARackJoins) {
  const Ring before = Ring::of(ring_members(100));
  const Ring after = Ring::of(ring_members(101));
  const auto has_changed = [&](const wire::RosterEntry& member) {
    return partners_on(before, member.address) != partners_on(after, member.address);
  };
  EXPECT_EQ(std::ranges::count_if(before.members(), has_changed), 8);
}

TEST(Partners, FollowTheAddressesWhereAllArePartners) {
  EXPECT_THAT(Ring::of(ring_members(5)).line(node(2), 0, 9),
              ElementsAre(node(3), node(4), node(0), node(1)));
}

TEST(Partners, ALineHasEveryOtherMemberOnce) {
  for (std::size_t count = 0; count < 24; ++count) {
    const Ring ring = Ring::of(ring_members(count, count % 4));
    for (const std::size_t from : {0, 99}) {
      const std::vector<Address> line = ring.line(node(static_cast<int>(from)), count, 99);
      EXPECT_EQ(line.size(), from < count ? count - 1 : count);
      EXPECT_EQ(std::set(line.begin(), line.end()).size(), line.size());
    }
  }
}

TEST(Partners, ALineHasSuspectsLastAndNoNodeThatIsDownOrDraining) {
  std::vector<wire::RosterEntry> members = ring_members(5);
  members[1].health = wire::Health::kSuspect;
  members[2].health = wire::Health::kDraining;
  members[4].health = wire::Health::kAbsent;
  EXPECT_EQ(Ring(members).line(node(0), 0, 9), (std::vector{node(3), node(1)}));
}

}  // namespace
}  // namespace plasmid
