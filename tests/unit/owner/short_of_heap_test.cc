#include "owner/directory.h"
#include "unit/support.h"

namespace plasmid {
namespace {

TEST(OwnerShortOfHeap, PutsOffARepairThatWouldMakeARecordGrow) {
  bool has_heap = false;
  Time now;
  Buffer outbox;
  Directory directory({kOwner, node(0)}, kTimeout, outbox,
                      [&](std::uint64_t /*bytes*/, bool /*is_optional*/) { return has_heap; });
  const auto hear = [&](const Buffer& message) {
    EXPECT_TRUE(directory.on_message(first_in(message), now));
    directory.on_time(now);
  };
  Ref ref{.size = 8, .home = node(0)};
  directory.issue(ref);
  hear(encoded(wire::Roster{}, {node(0), node(1), node(2)}));
  hear(encoded(wire::Report{{kOwner, node(1)}, 1}, {{ref.id.number, wire::Change::kHeld}}));
  hear(encoded(wire::Probed{.route = {kOwner, node(1)}, .is_alive = 0, .has_timed_out = 1}));
  hear(encoded(wire::Replicate{{kOwner, node(0)}, 1, 2}, {ref.id.number}));
  EXPECT_THAT(take<wire::Place>(outbox), IsEmpty());
  has_heap = true;
  for (Ticks tick = 0; tick < 2 * kTicksPerTimeout; ++tick) {
    directory.on_time(now += tick_length(kTimeout));
  }
  EXPECT_EQ(take<wire::Place>(outbox).at(0).to, node(2));
}

}  // namespace
}  // namespace plasmid
