// Messages are plain structs, sent as they lie in memory and read in place.
//
// A message is a Prefix, the struct, then any number of its Item type, padded to eight bytes.
// Decoding checks lengths only; whoever handles a message checks what it says.
//
// A struct may gain fields at its end, and still be read by the release before. docs/protocol.md
// has the rules.
#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <type_traits>
#include <utility>

#include "base/bytes.h"

namespace plasmid::wire {

static_assert(std::endian::native == std::endian::little);

inline constexpr std::uint16_t kProtocolVersion = 37;
inline constexpr std::uint16_t kOldestProtocolVersion = 36;
// The protocol of release 3.1. What that release added is sent only to a party that has it.
inline constexpr std::uint16_t kChecksSince = 37;

// The versions that one process speaks.
struct Protocols {
  std::uint16_t newest = kProtocolVersion;
  std::uint16_t oldest = kOldestProtocolVersion;

  bool overlap(const Protocols& other) const {
    return newest >= other.oldest && other.newest >= oldest;
  }
  auto operator<=>(const Protocols&) const = default;
};

inline constexpr std::size_t kAlignment = 8;

struct Prefix {
  std::uint16_t kind = 0;
  std::uint16_t growth = 0;  // The bytes that the sender's struct has beyond its first size.
  std::uint32_t length = 0;  // Of the struct and its items, without padding.

  std::size_t message_size() const { return sizeof(Prefix) + round_up(length, kAlignment); }
};

template <class M>
concept HasItems = requires { typename M::Item; };

template <class M>
inline constexpr std::size_t kHeadSize = std::is_empty_v<M> ? 0 : sizeof(M);

// A struct that has grown declares the size that it had in the first release with its kind.
template <class M>
inline constexpr std::size_t kFirstHeadSize = kHeadSize<M>;
template <class M>
  requires requires { M::kFirstSize; }
inline constexpr std::size_t kFirstHeadSize<M> = M::kFirstSize;

// A received message. Its items point into the bytes that it was read from.
template <class M>
struct In : M {};

template <HasItems M>
struct In<M> : M {
  std::span<const typename M::Item> items;
};

namespace detail {

template <class M>
Prefix prefix_of(std::size_t item_bytes) {
  static_assert(std::is_empty_v<M> || (Plain<M> && sizeof(M) % kAlignment == 0));
  return {M::kKind, kHeadSize<M> - kFirstHeadSize<M>,
          static_cast<std::uint32_t>(kHeadSize<M> + item_bytes)};
}

template <class M>
void append(Buffer& out, const M& message, Bytes items) {
  const Prefix prefix = prefix_of<M>(items.size());
  const std::size_t start = out.size();
  out.resize(start + prefix.message_size());
  std::byte* next = out.data() + start;
  std::memcpy(next, &prefix, sizeof prefix);
  std::memcpy(next + sizeof prefix, &message, kHeadSize<M>);
  if (!items.empty()) std::memcpy(next + sizeof prefix + kHeadSize<M>, items.data(), items.size());
}

}  // namespace detail

template <class M>
void append(Buffer& out, const M& message) {
  detail::append(out, message, {});
}

template <HasItems M>
void append(Buffer& out, const M& message, std::span<const typename M::Item> items) {
  static_assert(Plain<typename M::Item>);
  detail::append(out, message, std::as_bytes(items));
}

// Begins a message whose `count` items the caller appends itself.
template <HasItems M>
void append_head(Buffer& out, const M& message, std::size_t count) {
  static_assert(Plain<M> && sizeof(typename M::Item) % kAlignment == 0);
  extend(out, bytes_of(detail::prefix_of<M>(count * sizeof(typename M::Item))));
  extend(out, bytes_of(message));
}

template <class M>
void append(Buffer& out, const In<M>& message) {
  if constexpr (HasItems<M>) {
    append<M>(out, message, message.items);
  } else {
    append<M>(out, static_cast<const M&>(message));
  }
}

// One whole message, not yet decoded.
struct Message {
  std::uint32_t kind;
  Bytes body;                    // Aligned to kAlignment.
  Buffer* own_buffer = nullptr;  // If it has one to itself, which its handler may take.
  std::uint16_t growth = 0;

  // Fields that the sender lacks keep their defaults. Those that only it knows are skipped.
  template <class M>
  std::optional<In<M>> as() const {
    const std::size_t head = kFirstHeadSize<M> + growth;
    if (kind != M::kKind || body.size() < head || growth % kAlignment != 0) return std::nullopt;
    In<M> message{};
    if constexpr (kHeadSize<M> != 0) {
      void* fields = static_cast<M*>(&message);
      std::memcpy(fields, body.data(), std::min(head, kHeadSize<M>));
    }
    const Bytes rest = body.subspan(head);
    if constexpr (HasItems<M>) {
      using Item = typename M::Item;
      if (rest.size() % sizeof(Item) != 0) return std::nullopt;
      message.items = {reinterpret_cast<const Item*>(rest.data()), rest.size() / sizeof(Item)};
    } else if (!rest.empty()) {
      return std::nullopt;
    }
    return message;
  }
};

// Passes a message on as it came, with any fields that this release does not know.
inline void append(Buffer& out, const Message& message) {
  const Prefix prefix{static_cast<std::uint16_t>(message.kind), message.growth,
                      static_cast<std::uint32_t>(message.body.size())};
  const std::size_t start = out.size();
  out.resize(start + prefix.message_size());
  std::memcpy(out.data() + start, &prefix, sizeof prefix);
  copy_bytes(message.body, MutableBytes(out).subspan(start + sizeof prefix));
}

// A message's items, kept beyond its handling. Those of a large message are not copied, since that
// would stall the node.
template <class Item>
class KeptItems {
 public:
  KeptItems(const Message& message, std::span<const Item> items) : items_(items) {
    if (message.own_buffer != nullptr) {
      buffer_.swap(*message.own_buffer);
    } else {
      extend(buffer_, std::as_bytes(items));
      items_ = {reinterpret_cast<const Item*>(buffer_.data()), items.size()};
    }
  }
  KeptItems(const KeptItems&) = delete;
  KeptItems& operator=(const KeptItems&) = delete;

  std::span<const Item> items() const { return items_; }

 private:
  Buffer buffer_;
  std::span<const Item> items_;
};

// Takes the first message off `bytes`, if all of it is there.
inline std::optional<Message> take_message(Bytes& bytes) {
  if (bytes.size() < sizeof(Prefix)) return std::nullopt;
  const auto prefix = load<Prefix>(bytes);
  if (bytes.size() < prefix.message_size()) return std::nullopt;
  const Message message{prefix.kind, bytes.subspan(sizeof prefix, prefix.length), nullptr,
                        prefix.growth};
  bytes = bytes.subspan(prefix.message_size());
  return message;
}

// The kinds that one party accepts.
template <class... Ms>
struct Kinds {
  template <class M>
  static constexpr bool kIsUnique = ((M::kKind == Ms::kKind ? 1 : 0) + ...) == 1;
  static_assert((kIsUnique<Ms> && ...), "two messages have the same kKind");

  static bool include(const Message& message) { return ((message.kind == Ms::kKind) || ...); }

  // Calls `handle` with the decoded message. False if it is of none of these kinds, is malformed,
  // or `handle` returns false; a handler that returns nothing accepts everything.
  template <class Handle>
  static bool dispatch(const Message& message, Handle&& handle) {
    return ((message.kind == Ms::kKind && call(message.as<Ms>(), handle)) || ...);
  }

 private:
  template <class Decoded, class Handle>
  static bool call(const std::optional<Decoded>& message, Handle& handle) {
    if (!message) return false;
    if constexpr (std::is_void_v<decltype(handle(*message))>) {
      handle(*message);
      return true;
    } else {
      return handle(*message);
    }
  }
};

// Joins lambdas into one handler for Kinds::dispatch.
template <class... Handlers>
struct Cases : Handlers... {
  using Handlers::operator()...;
};

template <class... Handlers>
Cases(Handlers...) -> Cases<Handlers...>;

// Cuts the stream between a worker and its node into messages. It grows with the bytes that have
// arrived, never with what a length claims.
class Inbox {
 public:
  explicit Inbox(std::size_t largest_message) : largest_message_(largest_message) {}

  // Where the next bytes go. Never empty.
  MutableBytes room() {
    if (filled_ == buffer_.size()) {
      buffer_.resize(is_holding() ? std::min(held_, filled_ + kLargestKept)
                                  : std::max(kUsualSize, 2 * filled_));
    }
    return MutableBytes(buffer_).subspan(filled_);
  }

  // The first part of a message, and the size of the whole.
  struct Begun {
    Message start;
    std::size_t size;
  };
  // Set if the buffer is full of a message that it would have to grow for. The caller may then
  // decide with one of the next two calls, instead of letting the buffer double.
  std::optional<Begun> outgrown_by() const {
    if (is_holding() || filled_ < std::max(buffer_.size(), kUsualSize)) return std::nullopt;
    const auto prefix = load<Prefix>(buffer_);
    return Begun{{prefix.kind, Bytes(buffer_).subspan(sizeof(Prefix))}, prefix.message_size()};
  }
  // The buffer's pages are touched only as the bytes arrive.
  void hold(const Begun& message) { buffer_.reserve(held_ = message.size); }
  bool is_holding() const { return held_ > 0; }
  void skip(const Begun& message) { to_skip_ = message.size - std::exchange(filled_, 0); }

  // Takes `count` bytes written to room(), and hands over each message that is now whole. False
  // if `handle` refuses one, or one is too large; the Inbox is then of no further use.
  template <class Handle>
  bool receive(std::size_t count, Handle handle) {
    Bytes unread = Bytes(buffer_).first(filled_ + count);
    const std::size_t skipped = std::min(to_skip_, unread.size());
    to_skip_ -= skipped;
    unread = unread.subspan(skipped);
    while (auto message = take_message(unread)) {
      if (std::exchange(held_, 0) > 0) message->own_buffer = &buffer_;
      if (!handle(*message)) return false;
    }
    if (unread.size() >= sizeof(Prefix) && load<Prefix>(unread).length > largest_message_) {
      return false;
    }
    filled_ = unread.size();
    if (unread.data() != buffer_.data()) copy_bytes(unread, buffer_);
    if (filled_ == 0 && buffer_.size() > kLargestKept) buffer_ = Buffer();
    return true;
  }

  // The same for bytes that are somewhere else.
  template <class Handle>
  bool receive_copy(Bytes bytes, Handle handle) {
    while (!bytes.empty()) {
      const MutableBytes place = room();
      const std::size_t count = std::min(bytes.size(), place.size());
      copy_bytes(bytes.first(count), place);
      if (!receive(count, handle)) return false;
      bytes = bytes.subspan(count);
    }
    return true;
  }

 private:
  static constexpr std::size_t kUsualSize = 16384;
  static constexpr std::size_t kLargestKept = 16 * kUsualSize;

  std::size_t largest_message_;
  Buffer buffer_;
  std::size_t filled_ = 0;
  std::size_t held_ = 0;  // The size of the message that hold() was called for, until it is whole.
  std::size_t to_skip_ = 0;
};

}  // namespace plasmid::wire
