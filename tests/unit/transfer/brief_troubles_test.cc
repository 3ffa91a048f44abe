// Troubles that each last under half a timeout fail no call, however long that call has waited.
#include "unit/core_fixture.h"

namespace plasmid {
namespace {

class BriefTroubles : public CoreFixture {
 protected:
  void probe_for_owner() { hear_worker(encoded(wire::Probe{{worker_, node(2)}})); }

  void refuse_dial() {
    core_.on_dial(peer(2));
    reset(2, Cause::kRefused);
  }
};

// After each cut the probe link is back first, and the usual connection has to be replaced.
TEST_F(BriefTroubles, ConnectionsThatWorkBeforeTheyStallDoNotFailAReadThatWaitsForRoom) {
  struct Reader final : Fetcher::Waiter {
    void on_fetched(const Failure& why) override { failure = why; }
    Failure failure;
  } reader;
  transfer_.fetcher().monitor(ref_of(1, kLarge), reader, now_);
  const Peers::Exchange other_traffic(transfer_.peers(), peer(1));
  for (int connection = 0; connection < 12; ++connection) {
    for (Ticks tick = 0; tick < kAWhile; ++tick, pass(1)) {
      transfer_.detector().on_read(peer(1), 100);
      answer_as_holder(1, wire::Holds::kWhole);
      answer_as_owner({node(1)});
    }
    for (Ticks tick = 0; tick < kAWhile; ++tick, pass(1)) {
      sent_to(1).clear();
      answer_as_owner({node(1)});
    }
    reset(1);
  }
  EXPECT_FALSE(reader.failure);
}

TEST_F(BriefTroubles, AnOwnerHearsAtOnceThatAHolderWhichRefusedIsBack) {
  probe_for_owner();
  refuse_dial();
  EXPECT_EQ(take<wire::Probed>(replies()).at(0).is_alive, 0);
  probe_for_owner();
  for (Ticks tick = 0; tick < kTicksPerTimeout / 2; ++tick, pass(1)) refuse_dial();
  answer_pings(2);
  EXPECT_EQ(take<wire::Probed>(replies()).at(0).is_alive, 1);
}

}  // namespace
}  // namespace plasmid
