#include "transfer/broadcast/rings.h"

#include "unit/core_fixture.h"

namespace plasmid {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::Not;

class Crowd : public CoreFixture {
 protected:
  Crowd() {
    for (std::uint32_t host = 1; host <= 500; ++host) {
      all_.push_back(transfer_.peers().id_of(Address::from_ipv4(0x0a010000 + host, 7000)));
      rings_.add(all_.back());
    }
  }

  std::vector<PeerId> all_;
  Rings rings_{transfer_.peers()};
};

TEST_F(Crowd, NeighboursAreMutualAndNearlyEveryoneHasSix) {
  std::size_t with_six = 0;
  for (const PeerId peer : all_) {
    const std::vector<PeerId> neighbours = rings_.around(peer);
    with_six += neighbours.size() == 6 ? 1 : 0;
    for (const PeerId other : neighbours) EXPECT_THAT(rings_.around(other), Contains(peer));
  }
  EXPECT_GT(with_six, all_.size() * 9 / 10);
}

TEST_F(Crowd, ANodeIsNotItsOwnNeighbour) {
  for (const PeerId peer : all_) EXPECT_THAT(rings_.around(peer, 2), Not(Contains(peer)));
}

TEST_F(Crowd, TheFirstToComeHasNoNeighbourAndTheSecondHasOne) {
  Rings rings(transfer_.peers());
  EXPECT_THAT(rings.around(all_[0], 2), IsEmpty());
  rings.add(all_[0]);
  EXPECT_THAT(rings.around(all_[0], 2), IsEmpty());
  EXPECT_THAT(rings.around(all_[1], 2), ElementsAre(all_[0]));
}

}  // namespace
}  // namespace plasmid
