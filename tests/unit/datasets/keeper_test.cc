#include "datasets/keeper.h"

#include "unit/core_fixture.h"

namespace plasmid::datasets {
namespace {

// Node 0 keeps a dataset that wants two primaries. The other members are nodes 1 and 2.
class Keepers : public CoreFixture {
 protected:
  static constexpr Key kKey{.copies = 2};
  static constexpr Status kHasRoom{.key = kKey};
  static constexpr Status kDraining{.key = kKey, .is_draining = 1};
  static constexpr Status kPrimary{.key = kKey,
                                   .image = {.size = kPage},
                                   .stage = Status::Stage::kWhole,
                                   .asks = Status::Asks::kCount,
                                   .role = Role::kPrimary};

  Keepers() {
    core_.set_roster({node(1), node(2)});
    site_.take_roster();
  }

  void hear_status(int number, const Status& status) {
    const Buffer message = encoded(status, Items<Status>{100});
    ASSERT_TRUE(keeper_.on_status(node(number), first_in(message).as<Status>().value()));
    keeper_.advance();
  }

  void pass_beats(Beats beats) {
    for (; beats > 0; --beats) {
      site_.beat();
      keeper_.on_beat();
      keeper_.advance();
    }
  }

  // Node 1 has the only primary, and node 2 alone can take another.
  void order_a_primary() {
    hear_status(1, kPrimary);
    hear_status(0, kDraining);
    hear_status(2, kHasRoom);
    hear_status(1, kPrimary);
    ASSERT_EQ(take<wire::KeepDataset>(sent_to(2)).size(), 1);
  }

  ErrorCode last_said_stuck() { return take<Advice>(sent_to(1)).back().stuck; }

  Site site_{core_};
  Keeper keeper_{site_, kKey};
};

TEST_F(Keepers, AStatusThatCrossesAnOrderIsNoRefusal) {
  order_a_primary();
  hear_status(2, kHasRoom);
  hear_status(1, kPrimary);
  EXPECT_EQ(last_said_stuck(), ErrorCode{});
}

TEST_F(Keepers, APutHearsWhenTheOnlyCandidateHasFailed) {
  order_a_primary();
  keeper_.on_decline(node(2), Room::kNone);
  pass_beats(kAnswerWithin);
  for (int round = 0; round < 2; ++round) {
    hear_status(2, kHasRoom);
    hear_status(0, kDraining);
    hear_status(1, kPrimary);
  }
  EXPECT_EQ(last_said_stuck(), ErrorCode::kStoreFull);
}

}  // namespace
}  // namespace plasmid::datasets
