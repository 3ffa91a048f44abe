#pragma once

#include "store/store.h"

namespace plasmid {

// What a call keeps for each of the objects that it reads.
struct ReadTarget {
  Ref ref;
  Pin copy{};  // Of no use after a failure.
  Failure failure{};
  bool is_checked = false;  // All of `copy` has arrived, and so been hashed, during the call.

  // REQUIRES of both: `copy` is what the store has of this object, if anything.
  // Another read of its copy has failed, so its own read would begin by letting go of that.
  bool has_dead_copy() const {
    return copy && copy->is_dropped() &&
           (!copy->is_whole() || copy->dropped == ErrorCode::kObjectCorrupt);
  }
  bool needs_room() const {
    return !failure && (!copy || (!copy->storage().has_room() && copy->matches(ref)));
  }
  bool take_room(Store& store) {
    if (!copy) copy = store.pin_or_add(ref);
    return copy && (!needs_room() || store.find_room_for(copy));
  }
};

}  // namespace plasmid
