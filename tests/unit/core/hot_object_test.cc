#include "unit/core_fixture.h"

namespace plasmid {
namespace {

using HotObject = CoreFixture;

TEST_F(HotObject, ItsNextReaderWaitsWhileHolesAreJoined) {
  const Ref hot = ref_of(1, 8);
  {
    const auto before_it = store_.reserve(4 * kMiB);
    add_copy(hot, true);
  }
  hear_worker(encoded(wire::Get{1}, {hot}));
  const std::uint64_t offset = take<wire::Got>(replies()).at(0).items.at(0).value;
  hear_worker(encoded(wire::Allocate{2, 0}, Items<wire::Allocate>{6 * kMiB}));
  hear_worker(encoded(wire::Get{3}, {hot}));
  ASSERT_THAT(replies(), testing::IsEmpty());
  hear_worker(encoded(wire::Release{}, Items<wire::Release>{offset}));
  for (int step = 0; step < 100; ++step) pass_time(std::chrono::milliseconds(1));
  EXPECT_EQ(take<wire::Done>(replies()).size(), 1);
  EXPECT_EQ(take<wire::Got>(replies()).size(), 1);
}

}  // namespace
}  // namespace plasmid
