#include "client/frees.h"

#include "unit/support.h"

namespace plasmid {
namespace {

class Freeing : public testing::Test {
 protected:
  static constexpr wire::Tag kCall = 1;

  void start(std::uint64_t owners, std::uint64_t batches_each) {
    std::vector<Frees::Batch> batches;
    for (std::uint64_t number = 0; number < owners * batches_each; ++number) {
      batches.push_back({{OwnerId{number / batches_each}, node(1)}, {number}});
    }
    frees_.start(kCall, std::move(batches));
  }

  std::optional<Frees::Answer> answer(const wire::Free& free, Failure failure = {}) {
    return frees_.on_reply(free.tag, first_in(encoded(wire::Done{free.tag}, {{0, failure}})));
  }
  void refuse(const wire::Free& free) {
    EXPECT_FALSE(frees_.on_reply(free.tag, first_in(encoded(wire::Done{free.tag}, {}))));
  }

  RequestThrottle throttle_;
  wire::Tag next_tag_ = 2;
  Buffer outbox_;
  Frees frees_{throttle_, next_tag_, outbox_};
};

TEST_F(Freeing, OwnersShareAWindowAndOneThatFailsIsAskedNoMore) {
  start(40, 2);
  const auto first = take<wire::Free>(outbox_);
  ASSERT_THAT(first, SizeIs(40));
  for (std::size_t i = 1; i < first.size(); ++i) EXPECT_FALSE(answer(first[i]));
  for (const auto& free : take<wire::Free>(outbox_)) EXPECT_FALSE(answer(free));
  const auto end = answer(first[0], {ErrorCode::kOwnerDied, Cause::kSilent, node(1)});
  EXPECT_EQ(end.value().outcome.failure.code, ErrorCode::kOwnerDied);
  EXPECT_THAT(outbox_, IsEmpty());
}

TEST_F(Freeing, ANodeThatTakesOneBatchAtATimeGetsThemAll) {
  start(3, 20);
  Set<std::uint64_t> freed;
  std::optional<Frees::Answer> end;
  while (!end) {
    const auto sent = take<wire::Free>(outbox_);
    ASSERT_FALSE(sent.empty());
    for (std::size_t i = 1; i < sent.size(); ++i) refuse(sent[i]);
    EXPECT_THAT(outbox_, IsEmpty());
    freed.insert(sent[0].items.at(0));
    end = answer(sent[0]);
  }
  EXPECT_THAT(freed, SizeIs(60));
  EXPECT_FALSE(end->outcome.failure);
}

TEST_F(Freeing, ARefusalThatComesLastIsSentAgainAtOnce) {
  start(1, 2);
  const auto sent = take<wire::Free>(outbox_);
  answer(sent.at(0));
  refuse(sent.at(1));
  EXPECT_TRUE(answer(take<wire::Free>(outbox_).at(0)));
}

TEST_F(Freeing, AfterARefusalTheFirstFailureIsToldAndTheRestGoesOn) {
  start(2, 1);
  const auto sent = take<wire::Free>(outbox_);
  refuse(sent.at(1));
  EXPECT_TRUE(answer(sent.at(0), {ErrorCode::kOwnerDied, Cause::kSilent, node(1)}));
  EXPECT_FALSE(answer(take<wire::Free>(outbox_).at(0)));
}

}  // namespace
}  // namespace plasmid
