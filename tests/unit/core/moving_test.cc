// Reads of an object that compaction is moving. They wait for the move, which goes on in steps.
#include "unit/core_fixture.h"

namespace plasmid {
namespace {

class Moving : public CoreFixture {
 protected:
  // A draft needs the holes on both sides of `large_`, and is withdrawn once that is on its way.
  Moving() {
    const Ref in_front = ref_of(1, kMiB);
    add_copy(in_front);
    add_copy(large_, true);
    store_.drop(*store_.find(in_front.id), ErrorCode::kObjectFreed);
    hear_worker(encoded(wire::Allocate{1}, {3 * kMiB / 2}));
    hear_worker(encoded(wire::Cancel{1}));
    replies().clear();
  }

  void let_it_arrive() {
    while (store_.is_moving(large_.id)) {
      core_.set_time(now_ = std::max(now_, core_.deadline()));
      core_.flush();
    }
  }

  const Ref large_ = ref_of(2, 6 * kMiB);
};

TEST_F(Moving, AGetWaitsForTheMove) {
  ASSERT_TRUE(hear_worker(encoded(wire::Get{2}, {large_})));
  ASSERT_TRUE(store_.is_moving(large_.id));
  EXPECT_THAT(replies(), IsEmpty());
  let_it_arrive();
  const wire::Outcome got = take<wire::Got>(replies()).at(0).items.at(0);
  EXPECT_FALSE(got.failure);
  EXPECT_EQ(got.value, 0);
}

TEST_F(Moving, APeersGrantWaitsForTheMove) {
  const auto length = static_cast<std::uint32_t>(Layout(large_.size).block_size());
  ASSERT_TRUE(hear(1, encoded(wire::Grant{.object = large_.id, .block = 0, .length = length})));
  ASSERT_TRUE(store_.is_moving(large_.id));
  EXPECT_THAT(pieces_[peer(1)], IsEmpty());
  let_it_arrive();
  EXPECT_EQ(pieces_[peer(1)].at(0).length, length);
}

TEST_F(Moving, AStreamWaitsForTheMove) {
  ASSERT_TRUE(hear_worker(encoded(wire::Stream{2}, {large_})));
  ASSERT_TRUE(store_.is_moving(large_.id));
  let_it_arrive();
  EXPECT_FALSE(take<wire::Streamed>(replies()).at(0).items.at(0).outcome.failure);
}

}  // namespace
}  // namespace plasmid
