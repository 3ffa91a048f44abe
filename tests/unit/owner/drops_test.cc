// What a free of many objects, with many holders, sends and waits for.
#include "ownership/directory/directory.h"
#include "unit/support.h"

namespace plasmid {
namespace {

class LargeDrops : public testing::Test {
 protected:
  void hear(const Buffer& message) { ASSERT_TRUE(directory_.on_message(first_in(message), now_)); }

  // A full batch of objects, which nodes 1 to `holders` have.
  Items<wire::Free> make(int holders) {
    Items<wire::Free> numbers;
    Items<wire::Report> held;
    while (numbers.size() < wire::kMostItems) {
      Ref ref{.home = node(1)};
      directory_.issue(ref);
      numbers.push_back(ref.id.number);
      held.push_back({ref.id.number, wire::Change::kHeld});
    }
    for (int holder = 2; holder <= holders; ++holder) {
      hear(encoded(wire::Report{{kOwner, node(holder)}, 1}, held));
    }
    outbox_.clear();
    return numbers;
  }

  void free(const Items<wire::Free>& numbers) {
    hear(encoded(wire::Free{{kOwner, node(0)}, 3}, numbers));
  }

  Time now_;
  Buffer outbox_;
  Directory directory_{{kOwner, node(0)}, kTimeout, outbox_};
};

TEST_F(LargeDrops, GoAWindowAtATimeAndASilentHolderHoldsUpNoOther) {
  constexpr int kHolders = 200;
  free(make(kHolders));
  Map<Address, Set<std::uint64_t>> told;
  while (!outbox_.empty()) {
    ASSERT_LT(outbox_.size(), 2 * kMiB);
    for (const auto& drop : take<wire::Drop>(outbox_)) {
      if (drop.route.node == node(1)) continue;
      told[drop.route.node].insert(drop.items.begin(), drop.items.end());
      hear(encoded(wire::Dropped{drop.route, drop.batch}));
    }
  }
  ASSERT_THAT(told, SizeIs(kHolders - 1));
  for (const auto& [holder, numbers] : told) EXPECT_EQ(numbers.size(), wire::kMostItems);
}

TEST_F(LargeDrops, OnlyTheFirstBatchesWaitForASilentHolder) {
  const auto first = make(1);
  const auto second = make(1);
  free(first);
  EXPECT_THAT(take<wire::Freed>(outbox_), IsEmpty());
  directory_.on_time(now_ += kTimeout / 10);
  EXPECT_THAT(take<wire::Freed>(outbox_), SizeIs(1));
  free(second);
  EXPECT_THAT(take<wire::Freed>(outbox_), SizeIs(1));
}

}  // namespace
}  // namespace plasmid
