// Feeds an Inbox messages of every kind, noise and false lengths, in reads of any size. It must
// hand over exactly the stream's messages, hold no more than has arrived, and whatever decodes must
// encode to the same again.
#include "forge.h"
#include "wire/codec.h"

namespace plasmid::fuzz {
namespace {

constexpr std::size_t kLongestStream = 64 * kKiB;

void append_any(Input& input, Buffer& stream) {
  static const std::vector<Ref> refs;
  Buffer message = Forge(input, 1, refs).any_of(wire::AllKinds{});
  auto prefix = load<wire::Prefix>(message);
  const std::size_t fault = input.below(16);
  if (fault == 15) prefix.length = static_cast<std::uint32_t>(input.below(256));
  if (fault == 14) prefix.length = static_cast<std::uint32_t>(input.below(256) * 160);
  message.resize(prefix.message_size());
  std::ranges::copy(bytes_of(prefix), message.begin());
  if (fault == 13) input.flip_a_bit(message);
  if (fault == 12) message = input.bytes(input.below(32));
  extend(stream, message);
}

void check_decoding(const wire::Message& message) {
  wire::AllKinds::dispatch(message, [&](const auto& decoded) {
    Buffer encoded;
    wire::append(encoded, decoded);
    check(message.growth != 0 || std::ranges::equal(message_in(encoded).body, message.body),
          "decoding loses nothing");
  });
  if (const auto got = message.as<wire::Got>(); got && !got->items.empty()) {
    check(!describe(got->items.front().failure, {}).message.empty(), "any failure has words");
  }
}

}  // namespace

void run(Input& input) {
  const std::array read_sizes{1 + input.below(16), 1 + input.below(256),
                              2 * kKiB << input.below(5)};
  const std::uint64_t choices = input.word();
  Buffer stream;
  while (!input.is_used_up() && stream.size() < kLongestStream) append_any(input, stream);

  Bytes expected = stream;
  const auto handle = [&](const wire::Message& message) {
    const wire::Message next = wire::take_message(expected).value();
    check(next.kind == message.kind && std::ranges::equal(next.body, message.body),
          "messages come whole and in order");
    check_decoding(message);
    return true;
  };
  wire::Inbox inbox(wire::kLargestWorkerMessage);
  Bytes unread = stream;
  for (std::size_t step = 0; !unread.empty(); ++step) {
    const MutableBytes room = inbox.room();
    check(room.size() <= std::max(stream.size() * 2, 16 * kKiB), "no length is taken on trust");
    const bool fills_room = ((choices >> (step % 64)) & 1) != 0;
    const std::size_t most = fills_room ? room.size() : read_sizes[step % read_sizes.size()];
    if (inbox.receive(pour(unread, room.first(std::min(most, room.size()))), handle)) continue;
    return check(load<wire::Prefix>(expected).length > wire::kLargestWorkerMessage,
                 "only a message that is too large is refused");
  }
  check(!wire::take_message(expected), "no whole message is held back");
}

}  // namespace plasmid::fuzz
