// What nodes and the catalog say to each other about members. docs/membership.md has the rules.
#pragma once

#include <array>
#include <cstdint>

#include "plasmid/address.h"
#include "wire/codec.h"
#include "wire/route.h"

namespace plasmid::wire {

inline constexpr std::size_t kLongestName = 260;  // A host's name, and a port.

// The first three may be running. The others have ended.
enum class LifeFate : std::uint8_t {
  kMember,
  kRetired,    // It was down for --retire-after, and is a member again if it returns.
  kDisplaced,  // A newcomer has its name. It drains if it returns.
  kLeft,       // By its own word.
  kEnded,      // A later life has got its lock, or a member has heard that it left.
  kRemoved,    // By an operator. If it runs after all, it rejoins.
};

// One run of a node's process. From the catalog, in a notice or before a Verdict. Items: its name.
struct Life {
  static constexpr std::uint32_t kKind = 410;
  static constexpr std::size_t kFirstSize = 48;
  using Item = char;
  std::uint64_t incarnation = 0;
  std::uint32_t term = 0;        // The version at its admission. It orders the lives of one name.
  std::uint32_t changed_at = 0;  // The version at its last change.
  std::uint32_t lapses = 0;      // Rises as it is retired or displaced, and as it returns.
  std::uint32_t rejoins = 0;     // After removals. The view knows it as incarnation - rejoins.
  Address address{};
  Rack rack{};
  LifeFate fate{};
  std::uint8_t has_drained = 0;    // It left, and all that it held was saved on others.
  std::uint16_t protocol = 0;      // Its newest.
  std::uint64_t was_refusing = 0;  // As in the Retire that has retired it.

  bool has_ended() const { return fate >= LifeFate::kLeft; }
  std::uint64_t in_view() const { return incarnation - rejoins; }
};

// The first request on each connection, and the answer to a ProbeLife. The reply is each Life that
// has changed since `version`, and a Verdict. Later changes come as notices. Items: the earlier
// lives that the lock proves to have ended.
struct Join {
  static constexpr std::uint32_t kKind = 411;
  using Item = std::uint64_t;
  std::int64_t timeout_ns;
  std::uint32_t version;
  std::uint32_t rejoins;
  Rack rack;
  std::array<char, kLongestName + 2> name;  // Ends with a zero.
};

struct Verdict {
  static constexpr std::uint32_t kKind = 412;
  enum Outcome : std::uint64_t {
    kKnown,  // Its own Life says what it is.
    kTaken,  // Another node has the name, and answers.
  };
  Outcome outcome;
  std::int64_t retire_after_ns = 0;
};

// A notice to a newcomer: its Verdict waits for the probe of an earlier life.
struct NameInUse {
  static constexpr std::uint32_t kKind = 413;
  std::uint64_t leads_elsewhere = 0;  // Not zero: something else accepts the dials of the name.
};

// A notice: "Say so if you run."
struct ProbeLife {
  static constexpr std::uint32_t kKind = 414;
};

// That life has ended, by its own word. Another node may pass that on.
struct Leave {
  static constexpr std::uint32_t kKind = 415;
  std::uint64_t incarnation;
  std::uint32_t rejoins;
  std::uint32_t has_drained = 0;
};

// From an observer that has long had the member down. The catalog probes it first.
struct Retire {
  static constexpr std::uint32_t kKind = 416;
  static constexpr std::size_t kFirstSize = 16;
  std::uint64_t incarnation;
  std::uint64_t lapses;  // So that a repeat does not retire it again.
  // Not zero: it has refused the sender for a setting ever since the sender's start.
  std::uint64_t is_refusing = 0;
};

// `plasmid remove`, for the lives at that address that have not changed since `version`. Unless it
// is forced, the catalog spares those that answer its probe, and refuses if that is all of them.
struct RemoveLives {
  static constexpr std::uint32_t kKind = 417;
  std::uint32_t version;
  Address address;
  std::uint8_t is_forced;
  std::uint8_t only_displaced;
};

// `plasmid stop --all`.
struct EndCluster {
  static constexpr std::uint32_t kKind = 418;
  std::uint64_t is_trial;  // Not zero: the catalog only answers.
};

// The reply to RemoveLives. Items: the jobs that it has ended, in words.
struct Removed {
  static constexpr std::uint32_t kKind = 439;
  using Item = char;
};

// The reply to the others.
struct MembersDone {
  static constexpr std::uint32_t kKind = 419;
};

using MemberRequestKinds = Kinds<Join, Leave, Retire, RemoveLives, EndCluster>;

}  // namespace plasmid::wire
