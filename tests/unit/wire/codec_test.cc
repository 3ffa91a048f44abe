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

// As the next release might have them.
struct GrownNodes {
  static constexpr std::uint32_t kKind = Nodes::kKind;
  static constexpr std::size_t kFirstSize = sizeof(Nodes);
  using Item = Address;
  Tag tag;
  std::uint64_t further = 7;
};

struct GrownPing {
  static constexpr std::uint32_t kKind = Ping::kKind;
  static constexpr std::size_t kFirstSize = 0;
  std::uint64_t further = 7;
};

TEST(Codec, AFieldThatOnlyTheSenderKnowsIsSkipped) {
  const Buffer bytes = encoded(GrownNodes{9, 1}, {node(1), node(2)});
  const auto nodes = first_in(bytes).as<Nodes>().value();
  EXPECT_EQ(nodes.tag, 9);
  EXPECT_THAT(nodes.items, ElementsAre(node(1), node(2)));
  EXPECT_TRUE(first_in(encoded(GrownPing{1})).as<Ping>());
}

TEST(Codec, AFieldThatTheSenderLacksKeepsItsDefault) {
  const Buffer bytes = encoded(Nodes{9}, {node(1)});
  const auto nodes = first_in(bytes).as<GrownNodes>().value();
  EXPECT_EQ(nodes.tag, 9);
  EXPECT_EQ(nodes.further, 7);
  EXPECT_THAT(nodes.items, ElementsAre(node(1)));
  EXPECT_EQ(first_in(encoded(Ping{})).as<GrownPing>().value().further, 7);
}

TEST(Codec, AMessageThatIsPassedOnKeepsItsUnknownFields) {
  const Buffer bytes = encoded(GrownNodes{9, 1}, {node(1)});
  Buffer passed;
  append(passed, first_in(bytes));
  EXPECT_EQ(passed, bytes);
}

TEST(Codec, AGrowthBeyondTheBodyOrOutOfAlignmentDoesNotDecode) {
  const Buffer zeros(sizeof(Have) + 20);
  EXPECT_FALSE((Message{Have::kKind, zeros, nullptr, 24}.as<Have>()));
  EXPECT_FALSE((Message{Have::kKind, zeros, nullptr, 4}.as<Have>()));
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
  std::ranges::copy(bytes_of(Prefix{Get::kKind, 0, kMiB + 1}), inbox.room().begin());
  EXPECT_FALSE(inbox.receive(sizeof(Prefix), [](const Message&) { return true; }));
}

}  // namespace
}  // namespace plasmid::wire
