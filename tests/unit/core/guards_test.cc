#include "unit/core_fixture.h"

namespace plasmid {
namespace {

// Three owners rely on node 1.
class Guarding : public CoreFixture {
 protected:
  Guarding() {
    for (const OwnerId owner : owners_) guard(owner, true);
  }

  void guard(OwnerId owner, bool is_wanted, int holder = 1) {
    const Buffer message = encoded(wire::Guard{{owner, node(holder)}, is_wanted ? 1U : 0U});
    ASSERT_TRUE(core_.on_worker_message(owner, first_in(message)));
  }

  void keep_alive(PeerId holder, bool is_wanted) override {
    is_wanted ? void(kept_alive_.insert(holder)) : void(kept_alive_.erase(holder));
  }
  bool are_keepalives_prompt() const override { return are_keepalives_prompt_; }

  Set<PeerId> kept_alive_;
  bool are_keepalives_prompt_ = true;
  const std::array<OwnerId, 3> owners_{worker_, core_.add_worker(), core_.add_worker()};
};

TEST_F(Guarding, ManyOwnersShareOnePingAndAreWarnedOnlyIfItIsLate) {
  pass(kAskAfter);
  for (int round = 0; round < 3; ++round) {
    const auto pings = take<wire::NodePing>(sent_to(1));
    ASSERT_THAT(pings, SizeIs(1));
    hear(1, encoded(wire::NodePong{pings[0].sent, 1}));
    pass(Guards::kPingAfter);
  }
  for (const OwnerId owner : owners_) EXPECT_THAT(to_workers_[owner], IsEmpty());
  pass(Guards::kWarnAfter);
  for (const OwnerId owner : owners_) {
    EXPECT_THAT(take<wire::Overdue>(to_workers_[owner]), SizeIs(1));
  }
}

TEST_F(Guarding, AnyNumberOfHoldersShareAFixedNumberOfPings) {
  constexpr int kHolders = 500;
  for (int holder = 2; holder <= kHolders; ++holder) guard(worker_, true, holder);
  Set<int> pinged;
  for (Ticks tick = 0; tick <= kAskAfter + (kHolders / Guards::kMostPings); ++tick) {
    pass(1);
    std::size_t pings = 0;
    for (int holder = 1; holder <= kHolders; ++holder) {
      for (const wire::NodePing& ping : take<wire::NodePing>(sent_to(holder))) {
        ++pings;
        pinged.insert(holder);
        hear(holder, encoded(wire::NodePong{ping.sent, 1}));
      }
    }
    EXPECT_LE(pings, Guards::kMostPings);
  }
  EXPECT_THAT(pinged, SizeIs(kHolders));
}

TEST_F(Guarding, EachOfManyHoldersHasKeepalivesWhileItIsGuarded) {
  for (int holder = 2; holder <= 500; ++holder) guard(worker_, true, holder);
  pass(1);
  EXPECT_THAT(kept_alive_, SizeIs(500));
  core_.remove_worker(worker_);
  pass(1);
  EXPECT_THAT(kept_alive_, IsEmpty());
}

TEST_F(Guarding, EachOfManyHoldersIsPingedInTimeIfKeepalivesWouldBeLate) {
  are_keepalives_prompt_ = false;
  for (int holder = 2; holder <= 500; ++holder) guard(worker_, true, holder);
  pass(Guards::kPingAfter);
  EXPECT_THAT(take<wire::NodePing>(sent_to(500)), SizeIs(1));
}

TEST_F(Guarding, EndsWithTheLastOwnerThatWantsIt) {
  guard(owners_[0], false);
  guard(owners_[0], false);
  core_.remove_worker(owners_[1]);
  EXPECT_TRUE(core_.needs_ticks());
  core_.remove_worker(owners_[2]);
  EXPECT_FALSE(core_.needs_ticks());
}

}  // namespace
}  // namespace plasmid
