// The connection between a node and the catalog. Requests, replies and notices are the messages of
// the catalog's parts, and travel inside these. docs/protocol.md has the rules.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "plasmid/address.h"
#include "wire/codec.h"
#include "wire/route.h"

namespace plasmid::wire {

inline constexpr std::size_t kLargestCatalogRequest = 4 << 20;

// A place in the catalog's history. Each commit raises the revision, and the first after a start
// draws a random epoch. So a catalog that is restored from a backup never repeats a position.
struct CatalogPosition {
  std::uint64_t epoch = 0;
  std::uint64_t revision = 0;

  bool operator==(const CatalogPosition&) const = default;
};

// The node's first message. It sends no request until it has been welcomed.
struct CatalogHello {
  static constexpr std::uint32_t kKind = 400;
  static constexpr std::size_t kFirstSize = 64;
  std::uint64_t cluster;  // Zero, with `seen`, until the node has first been welcomed.
  CatalogPosition seen;
  std::uint64_t incarnation;
  Address node;
  std::uint16_t unused = 0;
  std::uint32_t timeout_ms = 0;
  Protocols protocols{};
  std::uint32_t unused_too = 0;
  // The node's last position in each of the epochs that it has followed, the latest first.
  std::array<CatalogPosition, 16> followed{};
  // The position of the last catalog that has refused it as old, if the node has seen all up to
  // that, and more.
  CatalogPosition surpassed{};
};

// Also ends a connection, with a refusal. The catalog then ignores it, and the node hangs up.
// Items: the catalogs that a member knows, if it was taken for one, or else a standby's leader.
struct CatalogWelcome {
  static constexpr std::uint32_t kKind = 401;
  using Item = Address;
  std::uint64_t cluster = 0;
  std::int64_t timeout = 0;  // The catalog's, in nanoseconds.
  Cause refusal{};
  std::array<std::uint8_t, 5> unused{};
  std::uint16_t protocol = kProtocolVersion;
};

// Items: a part of a request from the node, or of a reply or a notice from the catalog. The parts
// of one come in a row, so it may be larger than a frame.
struct CatalogData {
  static constexpr std::uint32_t kKind = 402;
  using Item = std::byte;
  Tag tag;  // Zero for a notice.
  std::uint64_t has_more = 0;
};

// Follows a welcome. Items: the last position of each epoch in the history.
struct CatalogEpochs {
  static constexpr std::uint32_t kKind = 804;
  using Item = CatalogPosition;
};

struct CatalogCancel {
  static constexpr std::uint32_t kKind = 403;
  Tag tag;
};

// The catalog answers in kind, and heads all that it sends after a commit with one.
struct CatalogPing {
  static constexpr std::uint32_t kKind = 404;
  CatalogPosition position{};
  std::uint64_t number = 0;  // A node counts up from one. The catalog gives the last that it heard.
};

// The whole reply to a request that changed nothing. Items: why, in words.
struct CatalogRefusal {
  static constexpr std::uint32_t kKind = 405;
  using Item = char;
  ErrorCode code;
  std::array<std::uint8_t, 8 - sizeof(ErrorCode)> unused{};
};

}  // namespace plasmid::wire
