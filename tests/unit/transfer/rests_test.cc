#include "transfer/rests.h"

#include "unit/support.h"

namespace plasmid {
namespace {

using std::chrono::seconds;

constexpr Window::Pace kSlowLink{.bytes_per_second = 12e6};
constexpr Window::Pace kFastLink{.bytes_per_second = 1e9};

class Resting : public testing::Test {
 protected:
  Duration rest_at(double crowding, const Window::Pace& pace, bool is_pushing = false) {
    constexpr int kSamplesInSecond = 4;
    context_.now += Duration(seconds(1)) / kSamplesInSecond;
    rests_.note_totals(
        0, received_ += static_cast<std::uint64_t>(pace.bytes_per_second) / kSamplesInSecond);
    rests_.set_crowding(crowding);
    rests_.review(pace, is_pushing);
    return rests_.length(seconds(1));
  }

  Context context_{{.timeout = kTimeout}};
  Rests rests_{context_};
  std::uint64_t received_ = 0;
};

TEST_F(Resting, IsOnlyForACrowdedNodeOnASlowLinkWithNothingToPush) {
  EXPECT_GT(rest_at(1, kSlowLink), Duration());
  EXPECT_EQ(rest_at(0, kSlowLink), Duration());
  EXPECT_EQ(rest_at(1, kFastLink), Duration());
  EXPECT_EQ(rest_at(1, kSlowLink, true), Duration());
  EXPECT_EQ(rests_.extra_window(), 0);
}

TEST_F(Resting, DelaysNothingOnANodeWithNothingInFlight) {
  rest_at(1, kSlowLink);
  EXPECT_EQ(rests_.length({}), Duration());
}

TEST_F(Resting, StopsForAWhileWhenAFastSenderIsHeard) {
  rests_.note_tempo(wire::Tempo::kFast, context_.now);
  EXPECT_EQ(rest_at(1, kSlowLink), Duration());
  context_.now += seconds(2);
  EXPECT_GT(rest_at(1, kSlowLink), Duration());
}

TEST_F(Resting, AddsNothingToTheLongQueueOfAVerySlowLink) {
  EXPECT_GT(rest_at(1, {.bytes_per_second = 1e6}), Duration());
  EXPECT_EQ(rests_.extra_window(), 0);
}

TEST_F(Resting, GivesTheSameWindowToAllWhoRestAndToTheirReceivers) {
  rest_at(1, kSlowLink);
  const std::uint64_t extra = rests_.extra_window();
  EXPECT_GT(extra, 0);
  rest_at(0.1, kSlowLink);
  EXPECT_EQ(rests_.extra_window(), extra);

  rests_.note_tempo(wire::Tempo::kResting, context_.now);
  EXPECT_EQ(rest_at(0, kSlowLink), Duration());
  EXPECT_EQ(rests_.extra_window(), extra);
  context_.now += seconds(2);
  rest_at(0, kSlowLink);
  EXPECT_EQ(rests_.extra_window(), 0);
}

}  // namespace
}  // namespace plasmid
