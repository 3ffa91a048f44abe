// What all the parts of a node's Core have in common: its settings, the time, and its randomness.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/random.h"
#include "base/time.h"
#include "base/timeouts.h"
#include "plasmid/address.h"
#include "wire/backlog.h"
#include "wire/peer_messages.h"
#include "wire/route.h"

namespace plasmid {

struct Settings {
  // How many objects one step of a pass over a long call looks at.
  std::size_t objects_in_step() const { return 4 * reads_in_slice; }

  Address self;
  std::uint64_t incarnation = 0;  // Random, and new at every start. Seeds all other randomness.
  std::uint64_t inflight_bytes = 0;
  Duration timeout{};
  Duration full_timeout{};
  Duration orphan_time{};
  wire::Rack rack{};
  bool encrypts = false;          // Only for the statistics, by which a worker can tell.
  std::string name{};             // As people write it. Empty: `self` in digits.
  std::vector<Address> roster{};  // Only with has_fixed_roster.
  // Where to look for the catalog. Without this, the catalog is inside the node.
  std::optional<std::vector<Address>> catalogs{};
  Duration wall_offset{};  // Added to a Time, it gives the time since 1970.
  // Earlier incarnations of this name that are proved to have ended. See LivesFile.
  std::vector<std::uint64_t> ended_lives{};
  std::uint64_t quota_bytes = 0;              // Of one owner's primaries. Zero: no limit.
  std::uint64_t spill_bytes = 0;              // The limit of the spill file, if there is a Disk.
  std::uint64_t spill_buffer_bytes = 0;       // For SpillBuffers, at the end of the memory.
  std::size_t drops_in_step = 8192;           // Copies of a lost owner, dropped in one round.
  std::size_t fewest_turns = 16;              // See jobs::Turns.
  std::size_t most_single_roll_calls = 2048;  // In a timeout. See jobs::Surveys.
  std::size_t reads_in_slice = 8192;          // Of a gather. About so many begin in one round.
  std::size_t most_open_reads = 1 << 18;      // Of all gathers, but for a few of each.
  // The grants that a connection may have open until its holder says otherwise, and all that a
  // holder with heap enough lets its readers have together.
  std::size_t first_grants = wire::kMostGrants;
  std::size_t grants_from_all = 1 << 21;
  // A peer that delivers so many bytes within this time gets stripes: enough to carry two thirds of
  // that rate each. It is 4.2 Gbit/s, just under what clouds allow one connection.
  std::uint64_t stripe_sample_bytes = 8 << 20;
  Duration stripe_sample_time = std::chrono::milliseconds(16);
  // Repeated reads in about a tick, beyond which Referrals start.
  std::uint64_t swamped_bytes = 4 << 20;
  std::uint64_t shared_swarm_bytes = 1 << 20;      // The smallest list that gets a swarm.
  std::uint64_t abandoned_push_bytes = 128 << 20;  // These two: see PushQueues::is_clogged().
  std::size_t long_push_queue = 1024;
  std::uint64_t throttle_bytes = wire::kMostBacklog / 2;  // Of one worker's queued pushes.
  bool has_fixed_roster = false;  // Only for tests that play this node's peers: it keeps no view.
};

// Counts of what has gone wrong, for operators.
struct ErrorCounts {
  std::uint64_t failed_reads = 0;
  std::uint64_t refusals_for_room = 0;
  std::uint64_t bad_blocks = 0;
};

// What every decision in a node may look at.
struct Context {
  explicit Context(const Settings& given) : settings(given), random(given.incarnation) {}

  Duration length_of(Ticks count) const { return ticks_length(settings.timeout, count); }

  void tick() { ticked_at[++ticks % ticked_at.size()] = now; }

  // The last tick at or before `then`, or the oldest that is remembered.
  Ticks tick_at(Time then) const {
    Ticks tick = ticks;
    while (ticks - tick < ticked_at.size() && ticked_at[tick % ticked_at.size()] > then) --tick;
    return tick;
  }

  // When a coming tick is expected.
  Time time_of(Ticks tick) const {
    const Time expected = ticked_at[ticks % ticked_at.size()] + length_of(tick - ticks);
    return expected > now ? expected : now + length_of(1) / 8;
  }

  const Settings settings;
  Time now;
  // What --orphan-time is measured by. It stands still while the node is paused or out of touch,
  // since the silence may then be its own.
  Duration orphan_clock{};
  std::array<Time, 32> ticked_at{};  // The latest ticks.
  Ticks ticks = ticked_at.size();    // Counts only those that the node has lived through.
  Random random;
  ErrorCounts errors;
  mutable bool has_refused_for_room = false;  // A primary did not fit. The Core clears this.
  bool draining = false;                      // The node takes no new primaries.
};

}  // namespace plasmid
