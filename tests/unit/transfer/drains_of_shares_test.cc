// A drain of jobs' objects, when each share has only a few of them here.
#include <set>

#include "unit/transfer/handover_fixture.h"
#include "wire/job_records.h"

namespace plasmid {
namespace {

// Nodes 1 and 2 have founded the shares by turns, and are the takers.
class DrainsOfShares : public HandoverFixture {
 protected:
  static constexpr std::uint64_t kShares = 20;

  DrainsOfShares() {
    core_.set_roster({node(0), node(1), node(2)});
    for (std::uint64_t share = 0; share < kShares; ++share) {
      const Address founder = node(1 + static_cast<int>(share % 2));
      for (std::uint64_t number = 1; number <= 3; ++number) {
        const Ref ref{
            {wire::share_of(1000 + share, 1), number}, 8, 0, founder, node(0), RefKind::kOfJob};
        transfer_.roster().shares().learn(ref);
        add_copy(ref, true);
      }
    }
    drain(wire::Drain::kStart);
  }
};

TEST_F(DrainsOfShares, GiveEachShareToOneTaker) {
  std::map<OwnerId, std::set<int>> takers;
  for (const int taker : {1, 2}) {
    for (const wire::Offer& offer : questions(taker)) takers[offer.ref.id.owner].insert(taker);
  }
  EXPECT_THAT(takers, SizeIs(kShares));
  EXPECT_THAT(takers, testing::Each(testing::Pair(testing::_, SizeIs(1))));
}

TEST_F(DrainsOfShares, TakeOneStewardsSharesTogether) {
  std::vector<Address> stewards;
  for (const wire::Offer& offer : questions(1)) stewards.push_back(offer.ref.owner_node);
  stewards.erase(std::ranges::unique(stewards).begin(), stewards.end());
  EXPECT_THAT(stewards, SizeIs(2));
}

}  // namespace
}  // namespace plasmid
