// Spares the holder of popular small objects. While the holder is swamped with requests for objects
// that it has served before, it refers each reader to an earlier reader of that object.
//
// A referral is only a hint. If the other node cannot help, the reader comes back and is not
// referred again. The reader of a large object goes to that object's swarm instead. So does that of
// a small one, if it is most of a slow link's load. See journal/shared-swarms.md.
#pragma once

#include <optional>

#include "cluster/detector/detector.h"
#include "store/copy.h"
#include "store/heap_budget.h"

namespace plasmid {

inline constexpr std::uint64_t kPacketCost = 4 * kKiB;  // A packet is worth this much copying.

class Referrals {
 public:
  Referrals(const Context& context, const Detector& detector, HeapBudget& heap)
      : context_(context), detector_(detector), heap_(heap) {}

  // The node to refer this reader to, or nothing if the reader should be served here. kSelf stands
  // for that object's own swarm. `window` is the sender's: a slow link is swamped by less.
  std::optional<PeerId> relay_for(PeerId reader, const Copy& copy, std::uint64_t window);
  void on_delivered(PeerId reader, const Copy& copy);

  void tick();
  bool idle() const { return demands_.empty(); }

 private:
  struct Demand {
    PeerId relay = kSelf;
    std::uint32_t requests = 0;
    std::uint32_t readers = 0;  // It halves at each tick, as the pressure does.
    Ticks last_request = 0;
  };

  Demand* note_request(const ObjectId& id);  // Null if there is no room for it.

  const Context& context_;
  const Detector& detector_;
  HeapBudget& heap_;
  Map<ObjectId, Demand> demands_;  // An object that is read once has one only in a swamped holder.
  std::uint64_t pressure_ = 0;     // The bytes asked for again. It halves at each tick.
};

}  // namespace plasmid
