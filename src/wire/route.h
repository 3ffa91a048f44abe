// What messages of several families have in common.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>

#include "plasmid/ref.h"
#include "wire/codec.h"
#include "wire/failure.h"

namespace plasmid::wire {

// Keeps every message well inside one frame.
inline constexpr std::size_t kMostItems = 4096;

using Tag = std::uint64_t;

struct Route {
  OwnerId owner;
  Address node{};  // The other party, between an owner and its node. Nodes know who they talk to.
  std::array<std::uint8_t, 6> unused{};
};

struct Outcome {
  std::uint64_t value = 0;
  Failure failure{};
};

// As many messages as it takes, and none for no items.
template <HasItems M>
void append_in_parts(Buffer& out, const M& message, std::span<const typename M::Item> items) {
  for_each_part(items, kMostItems, [&](auto part) { append(out, message, part); });
}

}  // namespace plasmid::wire
