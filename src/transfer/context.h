#pragma once

#include <cstdint>
#include <vector>

#include "base/patience.h"
#include "base/random.h"
#include "base/time.h"
#include "plasmid/address.h"

namespace plasmid {

struct Settings {
  Address self;
  std::uint64_t incarnation = 0;  // Random, and new at every start. Seeds all other randomness.
  std::uint64_t inflight_bytes = 0;
  Duration timeout{};
  Duration full_timeout{};
  Duration orphan_time{};
  std::vector<Address> roster{};     // Where this node's owners may place copies.
  std::uint64_t quota_bytes = 0;     // Of one owner's primaries. Zero: no limit.
  std::uint64_t spill_bytes = 0;     // The limit of the spill file, if there is a Disk.
  std::uint64_t excerpt_bytes = 0;   // So much at the end of the memory is for Excerpts.
  std::size_t drops_in_step = 8192;  // Of an owner that has ended. Others are served in between.
};

// What every decision in a node may look at.
struct Context {
  explicit Context(const Settings& given) : settings(given), random(given.incarnation) {}

  Duration length_of(Ticks count) const { return ticks_length(settings.timeout, count); }

  const Settings settings;
  Time now;
  Ticks ticks = 0;
  Random random;
  bool draining = false;  // The node takes no new primaries.
};

}  // namespace plasmid
