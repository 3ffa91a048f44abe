// Spares the holder of popular small objects. While it is swamped with requests for what it has
// served before, it passes readers on to the node that it last gave the object to.
//
// A referral is only a hint: a reader that it fails comes back, and is not referred again.
#pragma once

#include <cstdint>
#include <optional>

#include "store/copy.h"
#include "transfer/peers.h"

namespace plasmid {

class Referrals {
 public:
  Referrals(const Context& context, const Peers& peers) : context_(context), peers_(peers) {}

  // For a reader that would accept one. Nothing if it should be served.
  std::optional<PeerId> relay_for(PeerId reader, const Copy& copy);
  void on_delivered(PeerId reader, const Copy& copy);

  void tick();
  bool idle() const { return demands_.empty(); }

 private:
  struct Demand {
    PeerId relay = kSelf;
    std::uint32_t requests = 0;
    Ticks last_request = 0;
  };

  const Context& context_;
  const Peers& peers_;
  Map<ObjectId, Demand> demands_;  // An object that is read once has none.
  std::uint64_t pressure_ = 0;     // The bytes asked for again. It halves at each tick.
};

}  // namespace plasmid
