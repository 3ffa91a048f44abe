// The primaries that a drain has found damaged. Nothing of them would die with the node, but the
// drain is over only once their owners have made up the copies from other holders.
#pragma once

#include <cstdint>
#include <map>
#include <span>

#include "ownership/holder/shares.h"

namespace plasmid {

class DamagedPrimaries {
 public:
  DamagedPrimaries(const Context& context, Peers& peers, Shares& shares)
      : context_(context), peers_(peers), shares_(shares) {}

  // Each object counts once, until clear().
  void add(const ObjectId& id, PeerId owner_node);
  void on_demote(OwnerId owner, std::span<const std::uint64_t> numbers, std::size_t witnesses,
                 std::uint64_t copies);
  // To be called at each poll of the drain.
  void ask_owners();
  std::uint64_t count() const;
  void clear();

 private:
  struct Awaited {
    PeerId node;
    Time heard_at;
    std::map<std::uint64_t, Time> found_at{};
  };

  const Context& context_;
  Peers& peers_;
  Shares& shares_;
  std::map<OwnerId, Awaited> awaited_;
  Set<ObjectId> added_;
  Time ask_at_ = Time::min();
};

}  // namespace plasmid
