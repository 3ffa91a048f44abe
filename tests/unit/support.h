// What most unit tests share: names, refs, and reading what was sent.
#pragma once

#include <gmock/gmock.h>

#include <cstdint>
#include <vector>

#include "base/units.h"
#include "plasmid/ref.h"
#include "transfer/wait_reason.h"  // Its kOwner must come before the one below.
#include "wire/codec.h"
#include "wire/owner_messages.h"

namespace plasmid {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;
using testing::UnorderedElementsAre;

inline constexpr Duration kTimeout = std::chrono::seconds(2);
inline constexpr OwnerId kOwner{7};

inline Address node(int number) {
  return Address::from_ipv4(0x7f000001, static_cast<std::uint16_t>(7000 + number));
}

// Its owner and its home are on node 1.
inline Ref ref_of(std::uint64_t number, std::uint64_t size) {
  return {.id = {kOwner, number}, .size = size, .owner_node = node(1), .home = node(1)};
}

template <class M>
using Items = std::vector<typename M::Item>;

template <class M>
Buffer encoded(const M& message) {
  Buffer bytes;
  wire::append(bytes, message);
  return bytes;
}

template <class M>
Buffer encoded(const M& message, const Items<M>& items) {
  Buffer bytes;
  wire::append(bytes, message, items);
  return bytes;
}

inline wire::Message first_in(Bytes bytes) { return wire::take_message(bytes).value(); }

// A message with items of its own, so that it outlives the buffer that it came in.
template <class M>
struct Kept : M {};

template <wire::HasItems M>
struct Kept<M> : M {
  Items<M> items;
};

// Takes the messages of one kind out of `outbox`, and leaves the others.
template <class M>
std::vector<Kept<M>> take(Buffer& outbox) {
  std::vector<Kept<M>> taken;
  const Buffer all = std::exchange(outbox, {});
  for (Bytes unread = all; !unread.empty();) {
    const Bytes start = unread;
    const auto message = wire::take_message(unread).value().as<M>();
    if (!message) {
      extend(outbox, start.first(start.size() - unread.size()));
    } else if constexpr (wire::HasItems<M>) {
      taken.push_back({*message, {message->items.begin(), message->items.end()}});
    } else {
      taken.push_back({*message});
    }
  }
  return taken;
}

inline std::vector<Address> holders_in(std::span<const wire::Whereabouts> items) {
  std::vector<Address> holders;
  for (const wire::Whereabouts& item : items) holders.push_back(item.holder);
  return holders;
}

}  // namespace plasmid
