// What is said about keys. A node passes its workers' questions on to the catalog as they are, and
// the answers back. Either refuses with kJobEnded if the job is not a living one.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "plasmid/keys.h"
#include "wire/share_messages.h"

namespace plasmid::wire {

// Items: the key.
struct KeyRecord {
  static constexpr std::uint32_t kKind = 500;
  static constexpr std::size_t kFirstSize = 104;
  using Item = char;
  Ref ref;
  KeyTag tag{};
  ObjectId replaces{};
  // In a group: the key's first this many bytes are its root, unless that is none. The root covers
  // the key of that text, and all that begin with it and a slash.
  std::uint64_t root_size = 0;
};

// Items: KeyRecords, which commit together. Answered by Clashes. A record whose object is freed
// counts as written, so a repeat has no effect.
//
// The worker's request lasts until Cancel if any object has not got its key. Whenever it ends, the
// node has the catalog free those of its objects that no key names.
//
// A group is any number of pages, whose keys are written together or not at all. A node or a
// catalog of protocol 36 takes each page for a request of its own, and answers kEach.
struct WriteKeys {
  static constexpr std::uint32_t kKind = 501;
  static constexpr std::size_t kFirstSize = 16;
  using Item = std::byte;
  enum class How : std::uint32_t {
    kEach,      // Each key is written unless it clashes.
    kGiven,     // The same, for objects that are not the call's own. The node frees none.
    kPage,      // The catalog keeps the page in memory, until the group's end or its object's.
    kLastPage,  // Writes the group if each key and each root has nothing, or exactly these bytes.
  };

  Tag tag;
  JobId job;
  How how = How::kEach;
  std::uint32_t page = 0;  // From zero.
  ObjectId group{};        // Its first object.
};

inline constexpr std::size_t kMostKeyBytes = kLargestCatalogRequest - 64;  // Of those items.

// The key of that record names another object.
struct Clash {
  std::uint64_t index;
  Ref ref;
  KeyTag tag;
};

struct Clashes {
  static constexpr std::uint32_t kKind = 502;
  static constexpr std::size_t kFirstSize = 8;
  using Item = Clash;
  enum class Outcome : std::uint64_t {
    kEach,  // All keys but the items' are written.
    kPageKept,
    kPagesMissing,  // The catalog has restarted. The group must be sent again.
    kAllWritten,
    kSomeExisted,  // With the same bytes. The others are written.
    // These write nothing. The one item counts from the group's first record.
    kOtherBytes,  // Or the same, with fewer copies.
    kOtherKeys,   // That record's root has some other set of keys. The item has one of their refs.
  };

  Tag tag;
  Outcome outcome = Outcome::kEach;
};

// Items: text. Answered by a KeyPage.
struct AskKeys {
  static constexpr std::uint32_t kKind = 503;
  using Item = char;
  enum class What : std::uint64_t {
    kFind,        // Those that exist, of up to kMostItems keys with a NUL between each two.
    kAwait,       // That key, once it exists.
    kAwaitCount,  // Nothing, once `number` keys begin with the text.
    kCount,       // Nothing, at once, or kTimeout if fewer do.
    kList,        // The keys from the text on that begin with its first `number` bytes.
  };

  Tag tag;
  JobId job;
  What what;
  std::uint64_t number = 0;
};

// Items: KeyRecords, in order.
struct KeyPage {
  static constexpr std::uint32_t kKind = 504;
  using Item = std::byte;
  Tag tag;
  std::uint64_t has_more = 0;  // Not zero: the last record only says where the next page begins.
};

// A node to the catalog: FreeNumbers, but for the objects that a key names.
struct FreeUnnamed {
  static constexpr std::uint32_t kKind = 505;
  using Item = ShareRun;
};

struct Mending {
  std::uint64_t offset;  // Of the worker's view of those bytes.
  Ref ref;               // What the key names.
  Ref twin;              // A new object of the same bytes, or `ref`. Its holders are tried first.
};

// A worker to its node: "Save these objects again, from these bytes." Answered by Done.
struct Mend {
  static constexpr std::uint32_t kKind = 506;
  using Item = Mending;
  Tag tag;
  JobId job;
};

using KeyCallKinds = Kinds<WriteKeys, AskKeys, Mend>;
using KeyReplyKinds = Kinds<Clashes, KeyPage>;

inline std::string_view text_of(std::span<const char> items) {
  return {items.data(), items.size()};
}

// Nothing if one is malformed.
inline std::optional<std::vector<In<KeyRecord>>> key_records_in(Bytes messages) {
  std::vector<In<KeyRecord>> records;
  while (const auto message = take_message(messages)) {
    const auto record = message->as<KeyRecord>();
    if (!record || record->items.empty() || record->items.size() > kLongestKey ||
        record->root_size > record->items.size() || !record->ref.is_of_job() ||
        record->ref.id.number >= kFirstDoubt) {
      return std::nullopt;
    }
    records.push_back(*record);
  }
  return messages.empty() ? std::optional(std::move(records)) : std::nullopt;
}

}  // namespace plasmid::wire
