// Which node each object of a load goes to.
#pragma once

#include <span>
#include <vector>

#include "base/containers.h"
#include "client/archive/format.h"

namespace plasmid::archive {

// A pack of the job's own, or of a shuffle's.
struct PlannedPack {
  static constexpr std::size_t kOwn = SIZE_MAX;

  Placing placing(std::size_t object) const {
    return Placing::of(saved->objects[object].placing, groups);
  }

  const SavedPack* saved = nullptr;
  std::size_t shuffle = kOwn;
  std::uint64_t groups = 1;
  std::uint64_t first = 0;  // The number of its first object in that shuffle.
  std::uint64_t size = 0;
  std::uint64_t largest = 0;
  std::vector<Address> homes{};  // Of each object that is used.
};

struct Plan {
  // Every part plans all the objects, so that together they fill the nodes evenly. `room` is what
  // one node can take. REQUIRES: there are nodes, and each shuffle has groups.
  static Plan of(const SavedJob& saved, std::span<const Address> nodes, std::uint64_t room);

  std::vector<PlannedPack> packs;  // As in the manifest.
  std::uint64_t fullest = 0;       // The bytes on that node, with its share of further copies.
  std::uint64_t largest = 0;       // The largest object.
};

// A home is only a preference. This finds others for the objects that full nodes refuse.
class Overflow {
 public:
  explicit Overflow(std::vector<Address> nodes) : nodes_(std::move(nodes)) {}

  // Nothing if every node has refused as little.
  std::optional<Address> home_for(const Address& planned, std::uint64_t size);
  void note_refusal(const Address& node, std::uint64_t size);

 private:
  bool may_take(const Address& node, std::uint64_t size) const;

  std::vector<Address> nodes_;
  Map<Address, std::uint64_t> least_refused_;
  std::size_t next_ = 0;
};

}  // namespace plasmid::archive
