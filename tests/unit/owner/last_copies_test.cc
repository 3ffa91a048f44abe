// Which cached copies an owner of very many objects has promoted when it answers CheckHolders.
#include <map>

#include "unit/owner/repair_fixture.h"

namespace plasmid {
namespace {

// Node 7 is the home of many objects. Node 8 has cached the first few steps' worth, and node 9 the
// very last. Node 9 has asked for a check, which waits only for node 7.
class ManyLastCopies : public Repair {
 protected:
  ManyLastCopies() {
    Ref ref{.size = 1, .home = node(7)};
    for (std::size_t count = 0; count < 10 * Placements::kMost; ++count) {
      directory_.issue(ref);
      if (count < 2 * Placements::kMost) cache(ref, 8);
    }
    cache(ref, 9);
    hear(encoded(wire::CheckHolders{from(9), 5}));
    take_probes();
    answer_probe(node(1), true);
    answer_probe(node(2), true);
  }

  void cache(const Ref& ref, int reader) {
    hear(encoded(wire::Report{from(reader), 1}, {{ref.id.number, wire::Change::kHeld}}));
    outbox_.clear();
  }

  // How many copies each node has promoted by then. Nothing else is answered but
  // probes.
  std::map<Address, std::size_t> promotions_until_checked(bool is_home_alive) {
    std::map<Address, std::size_t> asked;
    const Time limit = now_ + kTimeout;
    while (now_ < limit) {
      if (!take<wire::HoldersChecked>(outbox_).empty()) return asked;
      for (const auto& place : take<wire::Place>(outbox_)) {
        if (place.to == node(7)) continue;
        asked[place.to] += place.items.size();
        hear(encoded(wire::Placed{place.tag}, Items<wire::Placed>(place.items.size())));
      }
      const std::vector<Address> probed = take_probes();
      for (const Address& holder : probed) answer_probe(holder, is_home_alive || holder != node(7));
      if (probed.empty()) directory_.on_time(now_ = directory_.deadline());
    }
    ADD_FAILURE() << "The check was not answered";
    return asked;
  }
};

TEST_F(ManyLastCopies, ACheckWaitsForThoseThatAreLeftToTheSweep) {
  answer_probe(node(7), false);
  EXPECT_EQ(promotions_until_checked(false)[node(9)], 1U);
}

TEST_F(ManyLastCopies, NoneWaitsBehindTheQuestionsToARestartedHome) {
  hear(encoded(wire::Restarted{from(7)}));
  answer_probe(node(7), true);
  EXPECT_EQ(promotions_until_checked(true)[node(9)], 1U);
}

// The news of the restart was old, and the object was scattered to the new node.
TEST_F(Repair, AHomeThatHasItsCopyAfterAllTakesItsPlaceFromThePromotedCache) {
  Ref ref{.size = 1, .home = node(7)};
  directory_.issue(ref);
  hear(encoded(wire::Report{from(8), 1}, {{ref.id.number, wire::Change::kHeld}}));
  hear(encoded(wire::Restarted{from(7)}));
  answer(placement_on(8));
  answer(placement_on(7));
  EXPECT_EQ(take<wire::Demote>(outbox_).at(0).route.node, node(8));
}

}  // namespace
}  // namespace plasmid
