// Repairs that cannot be made hold up no others.
#include "ownership/directory/directory.h"
#include "unit/owner/rosters.h"
#include "unit/support.h"
#include "wire/worker_messages.h"

namespace plasmid {
namespace {

// The owner is on node 0, of nodes 0 to 9.
class Placing : public testing::Test {
 protected:
  Placing() { hear(encoded(wire::Roster{}, lined_up_to(9))); }

  void hear(const Buffer& message) {
    ASSERT_TRUE(directory_.on_message(first_in(message), now_));
    do {
      directory_.on_time(now_ += std::chrono::milliseconds(1));
    } while (directory_.deadline() == now_ + std::chrono::milliseconds(1));
  }

  // Saves objects on `home`, and asks for a second copy of each.
  void replicate(int home, std::size_t count, std::uint32_t age_ms = 0) {
    while (count > 0) {
      Items<wire::Replicate> numbers;
      for (; count > 0 && numbers.size() < wire::kMostItems; --count) {
        Ref ref{.size = 1, .home = node(home)};
        directory_.issue(ref);
        numbers.push_back(ref.id.number);
      }
      hear(encoded(wire::Replicate{{kOwner, node(0)}, ++tag_, 2, age_ms}, numbers));
    }
  }

  // Answers placements until there are no more, and gives how many objects they had.
  std::size_t place_all() {
    std::size_t objects = 0;
    for (auto places = take<wire::Place>(outbox_); !places.empty();
         places = take<wire::Place>(outbox_)) {
      for (const auto& place : places) {
        objects += place.items.size();
        hear(encoded(wire::Placed{place.tag}, Items<wire::Placed>(place.items.size())));
      }
    }
    return objects;
  }

  void kill(int number) {
    hear(encoded(wire::LinkLost{{kOwner, node(number)}}));
    hear(encoded(wire::Probed{{kOwner, node(number)}, 0}));
  }

  Time now_;
  wire::Tag tag_ = 0;
  Buffer outbox_;
  Directory directory_{{kOwner, node(0)}, 1000 * kTimeout, outbox_};
};

TEST_F(Placing, ARepairPassesAnyNumberThatAreStuck) {
  hear(encoded(wire::Roster{}, lined_up_to(40)));
  for (int i = 0; i < 10; ++i) {  // So few at a time that one partner gets them all.
    replicate(1, 5000);
    ASSERT_EQ(place_all(), 5000);
  }
  replicate(40, 1);
  ASSERT_EQ(place_all(), 1);
  kill(1);
  std::size_t stuck = 0;
  for (const auto& place : take<wire::Place>(outbox_)) stuck += place.items.size();
  EXPECT_LE(stuck, 16'384);

  kill(40);
  const auto places = take<wire::Place>(outbox_);
  ASSERT_THAT(places, SizeIs(1));
  EXPECT_EQ(places[0].items.at(0).home, Ring(lined_up_to(40)).line(node(40), 0, 1).at(0));
}

TEST_F(Placing, EveryParkedObjectHasItsTurnAndNoCallIsAnsweredBefore) {
  replicate(1, 50'000);
  EXPECT_THAT(take<wire::Replicated>(outbox_), IsEmpty());
  ASSERT_EQ(place_all(), 50'000);
  for (const auto& answer : take<wire::Replicated>(outbox_)) {
    EXPECT_TRUE(std::ranges::none_of(answer.items, &Failure::operator bool));
  }
  kill(1);
  EXPECT_EQ(place_all(), 50'000);
}

TEST_F(Placing, PlacementsFromASourceThatHasFailedAreCancelled) {
  replicate(1, 100);
  const wire::Tag tag = take<wire::Place>(outbox_).at(0).tag;
  kill(1);
  EXPECT_EQ(take<wire::Cancel>(outbox_).at(0).tag, tag);
  EXPECT_EQ(take<wire::Place>(outbox_).at(0).keep, wire::Keep::kPromoted) << "some may have landed";
}

TEST_F(Placing, ANodeThatAScatterHasSeenTimeOutCostsItsCopiesNoSecondTimeout) {
  constexpr std::uint32_t kOld = 10'000'000;
  replicate(5, 1, kOld);
  place_all();
  outbox_.clear();
  hear(encoded(wire::Probed{.route = {kOwner, node(2)}, .is_alive = 0, .has_timed_out = 1}));
  replicate(1, 1, kOld);
  EXPECT_EQ(take<wire::Place>(outbox_).at(0).to, node(3));

  replicate(2, 1, kOld);
  EXPECT_EQ(take<wire::Replicated>(outbox_).at(0).items.at(0).code, ErrorCode::kNodeUnreachable);
  replicate(2, 1);
  EXPECT_THAT(take<wire::Replicated>(outbox_), IsEmpty()) << "a new call waits for its return";
}

TEST_F(Placing, ANodeThatHasOnlyRefusedAConnectionIsAwaitedHoweverOldTheCall) {
  replicate(2, 1, 10'000'000);
  kill(2);
  hear(encoded(wire::Placed{take<wire::Place>(outbox_).back().tag},
               {{0, {ErrorCode::kObjectLost, Cause::kNoCopy, node(3)}}}));
  EXPECT_THAT(take<wire::Replicated>(outbox_), IsEmpty());
}

}  // namespace
}  // namespace plasmid
