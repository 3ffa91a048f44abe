#include "client/throttle.h"

#include <gmock/gmock.h>

#include "wire/backlog.h"
#include "wire/codec.h"

namespace plasmid {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Throttling : public testing::Test {
 protected:
  // Just over a quarter of the node's allowance.
  static constexpr std::size_t kMany = (wire::kMostBacklog / 4 / 3 / sizeof(Ref)) + 1;

  void get(wire::Tag tag, std::size_t count) {
    const std::size_t start = outbox_.size();
    wire::append(outbox_, wire::Get{tag}, std::vector<Ref>(count));
    throttle_.add(tag, outbox_, start);
  }

  std::vector<wire::Tag> take_sent() {
    std::vector<wire::Tag> tags;
    Bytes unread = outbox_;
    while (const auto message = wire::take_message(unread)) {
      tags.push_back(load<wire::Tag>(message->body));
    }
    outbox_.clear();
    return tags;
  }

  RequestThrottle throttle_;
  Buffer outbox_;
};

TEST_F(Throttling, LargeRequestsWaitInOrderWhileSmallOnesPass) {
  for (wire::Tag tag = 1; tag <= 6; ++tag) get(tag, kMany);
  get(7, 1);
  EXPECT_THAT(take_sent(), ElementsAre(1, 2, 3, 7));

  throttle_.remove(4, outbox_);
  throttle_.remove(7, outbox_);
  EXPECT_THAT(take_sent(), IsEmpty());
  throttle_.remove(2, outbox_);
  EXPECT_THAT(take_sent(), ElementsAre(5));
  EXPECT_TRUE(throttle_.holds(6));
}

TEST_F(Throttling, NothingIsSentThatTheNodeWouldReject) {
  get(1, 4 * kMany);
  get(2, 1);
  EXPECT_THAT(take_sent(), ElementsAre(1));
  throttle_.remove(1, outbox_);
  EXPECT_THAT(take_sent(), ElementsAre(2));
}

}  // namespace
}  // namespace plasmid
