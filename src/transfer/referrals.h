// Spares the holder of popular small objects. While the holder is swamped with requests for objects
// that it has served before, it refers each reader to the node that it last gave that object to.
//
// A referral is only a hint. If the other node cannot help, the reader comes back and is not
// referred again.
#pragma once

#include <cstdint>
#include <optional>

#include "store/copy.h"
#include "transfer/peers.h"

namespace plasmid {

class Referrals {
 public:
  Referrals(const Context& context, const Peers& peers) : context_(context), peers_(peers) {}

  // The node to refer this reader to, or nothing if the reader should be served here.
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
