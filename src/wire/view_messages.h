// What nodes say to each other about who is in the cluster. It travels only on view links.
// docs/membership.md has the rules.
#pragma once

#include <array>
#include <cstdint>

#include "plasmid/address.h"
#include "wire/codec.h"
#include "wire/route.h"

namespace plasmid::wire {

// What is said of one address. Of two records, the one with the higher term stands, then the one
// with more lapses, and then the one with the higher counter.
struct MemberRecord {
  static constexpr std::uint8_t kDraining = 1;
  static constexpr std::uint8_t kSilentOwner = 2;  // An owner there does not answer its node.
  // A tombstone: this incarnation has ended for good, whatever its counter.
  static constexpr std::uint8_t kGone = 8;
  // The sender has it down. Only a node that has never heard from the member takes that over.
  static constexpr std::uint8_t kDown = 16;
  static constexpr std::uint8_t kCongested = 32;  // See Membership::note_slow_connection().
  // It drains after SIGTERM, and will not resume. In a fresh tombstone: that is its own word.
  static constexpr std::uint8_t kStopping = 128;

  std::uint64_t incarnation = 0;  // Zero only in a fixed roster.
  std::uint32_t term = 0;         // These two are the catalog's. See Life.
  std::uint32_t lapses = 0;
  std::uint32_t counter = 0;  // Only the member itself raises it.
  std::uint32_t stamp = 0;    // Orders the retired and the ended, so that all forget the same.
  Address address{};
  Rack rack{};
  std::uint8_t accusers = 0;  // A bit for each ring whose observer finds it silent.
  std::uint8_t room = 0;      // The number of bits in its count of free bytes.
  std::uint8_t flags = 0;
  // For a later release's members to fill in. Others pass it on, or their digests would differ.
  std::array<std::uint8_t, 9> spare{};

  bool has(std::uint8_t flag) const { return (flags & flag) != 0; }
  bool is_retired() const { return lapses % 2 == 1; }
  bool operator==(const MemberRecord&) const = default;
};

// The dialer's first message.
struct Observe {
  static constexpr std::uint32_t kKind = 200;
};

// From the dialer. `sent` is its clock, and comes back unchanged.
struct Heartbeat {
  static constexpr std::uint32_t kKind = 201;
  std::int64_t sent;
};

struct HeartbeatAck {
  static constexpr std::uint32_t kKind = 202;
  std::int64_t sent;
  std::uint64_t incarnation;
  std::uint64_t digest;  // Of the whole view.
};

// Items: a digest of each part of the sender's view. The answer is the Gossip of the parts that
// differ, and then, to the dialer, the acceptor's own Digests.
struct Digests {
  static constexpr std::uint32_t kKind = 203;
  using Item = std::uint64_t;
};

struct Gossip {
  static constexpr std::uint32_t kKind = 204;
  using Item = MemberRecord;
};

using ViewKinds = Kinds<Observe, Heartbeat, HeartbeatAck, Digests, Gossip>;

}  // namespace plasmid::wire
