// Feeds an Inbox messages of every kind, noise and false lengths, in reads of any size, from a
// socket and the Hatch beside it. It must hand over exactly the stream's messages, hold no more
// than has arrived, and whatever decodes must encode to the same again.
#include "base/hatch.h"
#include "forge.h"
#include "wire/inbox.h"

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
    check(std::ranges::equal(message_in(encoded).body, message.body), "decoding loses nothing");
  });
  if (const auto got = message.as<wire::Got>(); got && !got->items.empty()) {
    check(!describe(got->items.front().failure, {}).message.empty(), "any failure has words");
  }
}

// Both ends of a connection, which take their steps in any order.
class Connection {
 public:
  explicit Connection(Bytes stream) : unsent_(stream) {}

  bool is_drained() const { return unsent_.empty() && in_socket_.empty() && !reader_.is_full(); }
  void open_hatch() { reader_.open(); }
  Bytes close_hatch() { return reader_.close(); }

  void send(std::size_t most) {
    const Bytes part = unsent_.first(std::min(most, unsent_.size()));
    unsent_ = unsent_.subspan(part.size());
    if (writer_.pass(part)) return;
    writer_.note_on_socket(part.size());
    extend(in_socket_, part);
  }

  std::size_t read(MutableBytes room) {
    Bytes unread = in_socket_;
    const std::size_t count = pour(unread, room);
    in_socket_.erase(in_socket_.begin(), in_socket_.end() - std::ssize(unread));
    reader_.note_on_socket(count);
    return count;
  }

 private:
  Bytes unsent_;
  Buffer in_socket_;
  alignas(std::uint64_t) std::array<std::byte, Hatch::kSize> shared_{};
  Hatch writer_{shared_, 0};
  Hatch reader_{shared_, 0};
};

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
  Connection connection(stream);
  for (std::size_t step = 0; !connection.is_drained(); ++step) {
    const auto chooses = [&](std::size_t which) {
      return ((choices >> ((step * 3 + which) % 64)) & 1) != 0;
    };
    if (chooses(0)) connection.open_hatch();
    connection.send(read_sizes[(step / 2) % read_sizes.size()]);
    if (chooses(1) && step % 5 != 0) continue;
    if (inbox.receive_copy(connection.close_hatch(), handle)) {
      const MutableBytes room = inbox.room();
      check(room.size() <= std::max(stream.size() * 2, 16 * kKiB), "no length is taken on trust");
      const std::size_t most = chooses(2) ? room.size() : read_sizes[step % read_sizes.size()];
      if (inbox.receive(connection.read(room.first(std::min(most, room.size()))), handle)) continue;
    }
    return check(load<wire::Prefix>(expected).length > wire::kLargestWorkerMessage,
                 "only a message that is too large is refused");
  }
  check(!wire::take_message(expected), "no whole message is held back");
}

}  // namespace plasmid::fuzz
