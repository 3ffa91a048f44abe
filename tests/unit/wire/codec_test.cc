#include "wire/codec.h"

#include "unit/support.h"
#include "wire/worker_messages.h"

namespace plasmid::wire {
namespace {

struct Nodes {
  static constexpr std::uint32_t kKind = 171;
  using Item = Address;  // Its size is no multiple of kAlignment.
  Tag tag;
};

TEST(Codec, AMessageComesBackWithItsItemsAndIsPadded) {
  Buffer bytes = encoded(Nodes{9}, {node(1), node(2)});
  EXPECT_EQ(bytes.size() % kAlignment, 0);
  const auto nodes = take<Nodes>(bytes).at(0);
  EXPECT_EQ(nodes.tag, 9);
  EXPECT_THAT(nodes.items, ElementsAre(node(1), node(2)));
}

TEST(Codec, AMessageIsNotTakenUntilAllOfItIsThere) {
  const Buffer bytes = encoded(Nodes{9}, {node(1)});
  for (std::size_t length = 0; length < bytes.size(); ++length) {
    Bytes part = Bytes(bytes).first(length);
    EXPECT_FALSE(take_message(part));
    EXPECT_EQ(part.size(), length);
  }
}

TEST(Codec, ABodyOfTheWrongLengthDoesNotDecode) {
  const Buffer zeros(64);
  const auto body = [&](std::size_t length) { return Bytes(zeros).first(length); };
  EXPECT_TRUE((Message{Ack::kKind, body(sizeof(Ack))}.as<Ack>()));
  EXPECT_FALSE((Message{Ack::kKind, body(sizeof(Ack) - 1)}.as<Ack>()));
  EXPECT_FALSE((Message{Ack::kKind, body(sizeof(Ack) + 8)}.as<Ack>()));
  EXPECT_FALSE((Message{Have::kKind, body(sizeof(Have) + 7)}.as<Have>()));
}

TEST(Codec, DispatchFailsForAnotherKindOrAHandlerThatRefuses) {
  const Cases handle{[](const Ping&) {}, [](const Ack& ack) { return ack.pieces > 0; }};
  using Accepted = Kinds<Ping, Ack>;
  EXPECT_TRUE(Accepted::dispatch(first_in(encoded(Ping{})), handle));
  EXPECT_TRUE(Accepted::dispatch(first_in(encoded(Ack{1})), handle));
  EXPECT_FALSE(Accepted::dispatch(first_in(encoded(Ack{0})), handle));
  EXPECT_FALSE(Accepted::dispatch(first_in(encoded(Pong{})), handle));
}

TEST(Inbox, JoinsAMessageThatIsLargerThanItsBuffer) {
  const Buffer sent = encoded(Release{}, Items<Release>(100'000, 5));
  Inbox inbox(kLargestWorkerMessage);
  std::vector<std::size_t> lengths;
  for (Bytes rest = sent; !rest.empty();) {
    const Bytes part = rest.first(std::min(rest.size(), inbox.room().size()));
    std::ranges::copy(part, inbox.room().begin());
    rest = rest.subspan(part.size());
    ASSERT_TRUE(inbox.receive(part.size(), [&](const Message& message) {
      lengths.push_back(message.as<Release>()->items.size());
      return true;
    }));
  }
  EXPECT_THAT(lengths, ElementsAre(100'000));
}

TEST(Inbox, RefusesAMessageThatIsTooLargeBeforeItHasArrived) {
  Inbox inbox(kMiB);
  std::ranges::copy(bytes_of(Prefix{Get::kKind, kMiB + 1}), inbox.room().begin());
  EXPECT_FALSE(inbox.receive(sizeof(Prefix), [](const Message&) { return true; }));
}

}  // namespace
}  // namespace plasmid::wire
