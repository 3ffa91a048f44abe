// Which copies were lately dropped because their objects were freed. An owner can fall silent just
// after a free, and then only the holder can tell a reader that nothing was lost. A job's objects
// are also here once a fetch has heard of their free, since the catalog may go out of reach.
//
// No id is used twice, so an entry never turns false. It only makes way for newer ones.
#pragma once

#include <cstdint>
#include <vector>

#include "plasmid/ref.h"

namespace plasmid {

class Tombstones {
 public:
  void add(const ObjectId& id) {
    runs_.resize(kRuns);
    Run& run = runs_[place_of(id)];
    if (run.first != first_of(id)) run = {first_of(id)};
    run.freed |= bit_of(id);
  }

  bool contains(const ObjectId& id) const {
    if (runs_.empty()) return false;
    const Run& run = runs_[place_of(id)];
    return run.first == first_of(id) && (run.freed & bit_of(id)) != 0;
  }

 private:
  static constexpr std::uint64_t kRuns = 2048;
  static constexpr std::uint64_t kInRun = 64;

  // An owner's numbers count up, so those that it frees together lie together.
  struct Run {
    ObjectId first{};
    std::uint64_t freed = 0;
  };

  static ObjectId first_of(const ObjectId& id) { return {id.owner, id.number / kInRun * kInRun}; }
  static std::uint64_t bit_of(const ObjectId& id) { return std::uint64_t{1} << id.number % kInRun; }
  // Owners on one node count up too, so they are spread apart.
  static std::uint64_t place_of(const ObjectId& id) {
    constexpr std::uint64_t kApart = 1265;
    return ((static_cast<std::uint64_t>(id.owner) * kApart) + (id.number / kInRun)) % kRuns;
  }

  std::vector<Run> runs_;
};

}  // namespace plasmid
