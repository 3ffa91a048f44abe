#include "datasets/keeper.h"

#include "datasets/failed_sources.h"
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

// Nodes 3 to 8 have cached copies, and node 2 wants one.
class Sources : public Keepers {
 protected:
  static Status whole_on(int number) {
    Status status = kPrimary;
    status.image.id.number = number;
    status.image.home = node(number);
    if (number != 1) status.role = Role::kCache;
    return status;
  }

  Sources() {
    for (const int number : {3, 4, 5, 6, 7, 8, 1}) hear_status(number, whole_on(number));
  }

  Address ask_for_source() {
    hear_status(2, {.key = kKey, .failed = failed_.marks(), .asks = Status::Asks::kSource});
    return take<Advice>(sent_to(2)).back().image.home;
  }

  // The primary speaks only when it is polled.
  void seek_for(Beats beats) {
    for (; beats > 0; --beats) {
      pass_beats(1);
      for (const int number : {3, 4, 5, 6, 7, 8}) hear_status(number, whole_on(number));
      if (!take<wire::DatasetPoll>(sent_to(1)).empty()) hear_status(1, whole_on(1));
      ask_for_source();
    }
  }

  FailedSources failed_;
};

TEST_F(Sources, AReaderWhoseFetchHasFailedIsSentToACopyThatCannotBeEvicted) {
  EXPECT_EQ(ask_for_source(), node(3));
  failed_.add(whole_on(3).image);
  for (Beats beat = 0; beat < 40; ++beat) {
    seek_for(1);
    ASSERT_EQ(ask_for_source(), node(1)) << "in beat " << beat;
  }
}

TEST_F(Sources, ACachedCopyStillServesIfThePrimaryFailsOrIsSilent) {
  failed_.add(whole_on(1).image);
  EXPECT_EQ(ask_for_source(), node(3));
  failed_ = {};
  failed_.add(whole_on(3).image);
  pass_beats(kAnswerWithin);
  hear_status(4, whole_on(4));
  EXPECT_EQ(ask_for_source(), node(4));
}

}  // namespace
}  // namespace plasmid::datasets
