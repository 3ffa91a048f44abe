// A steward that has no heap to record who caches its objects.
#include "jobs/jobs.h"
#include "unit/core_fixture.h"

namespace plasmid {
namespace {

using wire::Change;

class Declined : public CoreFixture {
 protected:
  // A detached object at home on node 1, which nodes 2 to 4 have read. A fifth holder takes heap.
  Declined() {
    directory().record(ref_);
    for (const int holder : {2, 3, 4}) is_declined(holder);
    gauge_.reading = {100 * kMiB, 0};
  }

  Directory& directory() { return jobs_.directory_of(ref_.id.owner); }

  bool is_declined(int from, Change change = Change::kHeld) {
    const wire::Holding holding{ref_.id.number, 8, 0, change};
    const bool is_recorded = directory().on_holdings(node(from), {&holding, 1}, false, 1, now_);
    core_.flush();
    return !is_recorded;
  }

  void take_for_dead(int holder) {
    const Buffer probed =
        encoded(wire::Probed{.route = {ref_.id.owner, node(holder)}, .has_timed_out = 1});
    ASSERT_TRUE(directory().on_message(first_in(probed), now_));
  }

  ObjectId reserve() {
    hear_worker(encoded(wire::AskShare{1, kStandingJob, 1, 1}));
    const auto numbers = take<wire::ShareNumbers>(replies()).at(0);
    return {numbers.share, numbers.first};
  }

  jobs::Jobs& jobs_ = *core_.tools().jobs;
  const Ref ref_{.id = reserve(), .size = 8, .home = node(1), .kind = RefKind::kOfJob};
};

TEST_F(Declined, OnlyCacheThatWouldTakeHeapIs) {
  EXPECT_FALSE(is_declined(2));
  EXPECT_TRUE(is_declined(5));
  EXPECT_FALSE(is_declined(6, Change::kKept));
  gauge_.reading = {0, 100 * kMiB};
  for (int holder = 7; holder < 30; ++holder) EXPECT_FALSE(is_declined(holder));
}

TEST_F(Declined, ALastCopyTakesThePlaceOfASilentCachedOne) {
  for (const int holder : {4, 3, 2, 1}) take_for_dead(holder);
  EXPECT_FALSE(is_declined(5));
  EXPECT_TRUE(directory().has_copy_at_hand(ref_.id.number));
}

}  // namespace
}  // namespace plasmid
