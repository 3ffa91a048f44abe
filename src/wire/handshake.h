// What nodes tell each other in a secure::Handshake: who they are, and why they call.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string_view>
#include <vector>

#include "plasmid/address.h"
#include "wire/codec.h"

namespace plasmid::wire {

using Key = std::array<std::uint8_t, 32>;

// The name under which a survey dials. It is sent the node's report in JSON, and nothing else.
inline constexpr Address kVisitor{};

Key key_from_secret(std::string_view secret);

// What a node shakes hands with. It offers the first key and accepts all, so that a cluster can
// change its secret one node at a time.
struct Keyring {
  std::vector<Key> keys;  // Never empty.
  bool encrypts = false;  // Both ends must agree.
  // The catalog's word on this node, or zeros until it has one. See Life.
  std::uint64_t cluster = 0;
  std::uint32_t term = 0;
  // Two nodes connect if each has reached the oldest protocol version that the other speaks.
  std::uint16_t version = kProtocolVersion;
  std::uint16_t oldest_version = kOldestProtocolVersion;

  bool accepts(const Key& key) const { return std::ranges::find(keys, key) != keys.end(); }
};

// A pair of nodes has at most one connection for each of the first two. See Detector. Each of the
// two may also dial one for the view, which the other then knows as kCaller.
// kCatalog is for a node's connection to the catalog, which a member knows as kCatalogCaller.
// A reader may dial stripes, whose purposes are kStripeIn plus their numbers, from 1 up.
enum class Purpose : std::uint8_t {
  kUsual,
  kProbes,
  kView = 3,
  kCaller,
  kCatalog,
  kCatalogCaller,
  kStripeIn = 32,
  kStripeOut = 48
};
inline constexpr std::uint8_t kMostStripes = 8;
inline bool is_stripe(Purpose purpose, Purpose base) {
  return purpose > base && static_cast<int>(purpose) <= static_cast<int>(base) + kMostStripes;
}
inline Purpose as_accepted(Purpose dialed) {
  constexpr int kInToOut =
      static_cast<int>(Purpose::kStripeOut) - static_cast<int>(Purpose::kStripeIn);
  if (is_stripe(dialed, Purpose::kStripeIn))
    return static_cast<Purpose>(static_cast<int>(dialed) + kInToOut);
  if (dialed == Purpose::kCatalog) return Purpose::kCatalogCaller;
  return dialed == Purpose::kView ? Purpose::kCaller : dialed;
}

}  // namespace plasmid::wire
