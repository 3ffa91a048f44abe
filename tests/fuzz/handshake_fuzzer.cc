// Sits between a dialer and an acceptor without their secret, holding a recording of an earlier
// handshake of theirs. It may pass on, replay, reflect, alter, split or invent any bytes. A side
// may succeed only if it was given exactly what the other said, this time and with the same key.
#include <array>

#include "forge.h"
#include "secure/handshake.h"

namespace plasmid::fuzz {
namespace {

struct Side {
  void hear(Bytes bytes) {
    while (!bytes.empty() && !handshake.room().empty()) {
      const MutableBytes room = handshake.room();
      const std::size_t count = pour(bytes, room);
      extend(heard, room.first(count));
      handshake.mark_filled(count);
    }
  }

  // Its outbox is never emptied, so it holds all that the side has said.
  Bytes said() { return handshake.outbox(); }

  secure::Handshake handshake;
  Buffer heard{};
};

wire::Key key_of(std::string_view secret) { return wire::key_from_secret(secret); }

// The dialer, then the acceptor, which encrypts and is about to change its secret.
std::array<Side, 2> begin(const wire::Keyring& dialers, const Address& dialed, std::uint8_t day) {
  static const wire::Keyring acceptors{{key_of("next"), key_of("ours")}, true, 0, 1};
  const auto seed = [&](std::uint8_t side) {
    return secure::Seed{{std::byte{side}, std::byte{day}}};
  };
  auto dialer = secure::Handshake::dial(dialers, address_of(0), dialed, seed(0));
  dialer.say_hello({});
  return {Side{std::move(dialer)},
          Side{secure::Handshake::accept(acceptors, address_of(1), seed(8))}};
}

std::array<Side, 2> record(const wire::Key& key) {
  auto sides = begin({{key}, true}, address_of(1), 0);
  for (const int to : {1, 0, 1})
    sides[to].hear(sides[1 - to].said().subspan(sides[to].heard.size()));
  check(sides[0].handshake.succeeded() && sides[1].handshake.succeeded(), "honest sides agree");
  return sides;
}

}  // namespace

void run(Input& input) {
  static const std::array keys{key_of("ours"), key_of("theirs")};
  static std::array<Side, 2> earlier = record(keys[0]);
  const bool wrong_key = input.one_in(8);
  const bool wrong_name = input.one_in(8);
  const bool is_plain = input.one_in(8);
  auto sides = begin({{keys[wrong_key ? 1 : 0]}, !is_plain}, address_of(wrong_name ? 2 : 1), 1);

  while (!input.is_used_up()) {
    const std::size_t to = input.below(2);
    const std::array sources{&sides[1 - to], &earlier[1 - to], &sides[to], &earlier[to]};
    Bytes said = input.pick(sources)->said();
    const std::size_t skipped = input.one_in(4) ? input.below(128) : sides[to].heard.size();
    said = said.subspan(std::min(skipped, said.size()));
    Buffer bytes = input.one_in(8) ? input.bytes(128) : Buffer(said.begin(), said.end());
    if (input.one_in(4)) bytes.resize(input.below(128));
    if (input.one_in(4)) input.flip_a_bit(bytes);
    sides[to].hear(bytes);
  }

  for (const std::size_t side : {0, 1}) {
    if (!sides[side].handshake.succeeded()) continue;
    check(!wrong_key && !wrong_name, "only the right secret and the right name succeed");
    check(!is_plain, "encryption cannot be talked away");
    check(std::ranges::equal(sides[side].heard, sides[1 - side].said()),
          "only the other side's own words succeed");
  }
}

}  // namespace plasmid::fuzz
