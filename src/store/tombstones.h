// Which copies were lately dropped because their objects were freed. An owner can fall silent just
// after a free, and then only the holder can tell a reader that nothing was lost. A job's objects
// are also here once a fetch has heard of their free, since the catalog may go out of reach.
//
// No id is used twice, so an entry never turns false. It only makes way for newer ones.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <vector>

#include "plasmid/ref.h"

namespace plasmid {

class Tombstones {
 public:
  void add(const ObjectId& id) {
    buckets_.resize(kBuckets);
    Bucket& bucket = buckets_[place_of(id)];
    Run* run = std::ranges::find(bucket.begin(), bucket.end() - 1, first_of(id), &Run::first);
    if (run->first != first_of(id)) *run = {first_of(id)};
    run->freed |= bit_of(id);
    std::rotate(bucket.begin(), run, run + 1);
  }

  bool contains(const ObjectId& id) const {
    return !buckets_.empty() && std::ranges::any_of(buckets_[place_of(id)], [&](const Run& run) {
      return run.first == first_of(id) && (run.freed & bit_of(id)) != 0;
    });
  }

 private:
  static constexpr std::uint64_t kBuckets = 256;
  static constexpr std::uint64_t kInRun = 64;

  // An owner's numbers count up, so those that it frees together lie together.
  struct Run {
    ObjectId first{};
    std::uint64_t freed = 0;
  };
  using Bucket = std::array<Run, 8>;  // Newest first.

  static ObjectId first_of(const ObjectId& id) { return {id.owner, id.number / kInRun * kInRun}; }
  static std::uint64_t bit_of(const ObjectId& id) { return std::uint64_t{1} << id.number % kInRun; }
  // Workers' ids count up by ones, and shares' by 256. The product's top byte spreads both.
  static std::uint64_t place_of(const ObjectId& id) {
    constexpr std::uint64_t kGoldenRatio = 0x9E37'79B9'7F4A'7C15;
    const std::uint64_t start = (static_cast<std::uint64_t>(id.owner) * kGoldenRatio) >> 56U;
    return (start + (id.number / kInRun)) % kBuckets;
  }

  std::vector<Bucket> buckets_;
};

}  // namespace plasmid
