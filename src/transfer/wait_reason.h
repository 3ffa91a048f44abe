// What a call is waiting for, so that an operator can be told. No decision depends on it.
#pragma once

#include <cstdint>

#include "cluster/peers.h"

namespace plasmid {

struct WaitReason {
  // Where several apply, the later one is the more telling.
  enum class Kind : std::uint8_t {
    kNone,
    kBudget,       // Its turn to have bytes in flight.
    kLink,         // Bytes that are on their way.
    kRelays,       // Blocks of a broadcast that no neighbour has yet.
    kDisk,         // The spill file.
    kDestination,  // Of a push.
    kRoom,         // In the store.
    kHolder,       // One that has been asked, and has not answered.
    kOwner,
  };

  Kind kind = Kind::kNone;
  PeerId peer = kSelf;

  explicit operator bool() const { return kind != Kind::kNone; }
  void consider(const WaitReason& other) {
    if (other.kind > kind) *this = other;
  }
};

}  // namespace plasmid
