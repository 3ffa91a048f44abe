// The jobs' objects that one worker has sealed, and that do not have all their copies yet. Nobody
// has been given their refs, so if the worker ends, they are freed. Otherwise its job would list
// objects that are short of copies, or have none.
#pragma once

#include <cstdint>
#include <map>
#include <span>

#include "ownership/holder/shares.h"

namespace plasmid {

// Each call passes over workers' own objects.
class OpenPuts {
 public:
  void begin(std::span<const Ref> refs);
  // Its home has the first primary.
  void on_stored(const ObjectId& id) {
    if (copies_of(id.owner) <= 1) end(id);
  }
  // It is saved, or the worker has freed it.
  void end(const ObjectId& id);

  // Null if there are none.
  const Set<std::uint64_t>* of(OwnerId share) const {
    const auto found = numbers_.find(share);
    return found == numbers_.end() ? nullptr : &found->second;
  }

  void free_all(Peers& peers, const Shares& shares);

 private:
  std::map<OwnerId, Set<std::uint64_t>> numbers_;
};

}  // namespace plasmid
