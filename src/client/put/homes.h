// Where each buffer of one call goes, and which of those nodes have failed it.
//
// In a job, a home that is silent or draining is passed over. Its buffers are put again, as new
// objects, at the call's other homes. So whatever reaches the first home late has been freed.
// A home that has had time to recover is tried once more first. If it is still late, the node says
// so at once.
#pragma once

#include <algorithm>
#include <optional>
#include <span>
#include <vector>

#include "base/containers.h"
#include "base/time.h"
#include "base/units.h"
#include "client/put/new_objects.h"
#include "client/put/sources.h"

namespace plasmid {

class Homes {
 public:
  explicit Homes(std::span<const Address> named) : homes_(named) {}

  std::span<const Address> all() const { return homes_; }
  std::size_t size() const { return homes_.size(); }
  const Address& operator[](std::size_t index) const { return homes_[index]; }

  // Rises with each piece of bad news, since a batch that is already made must not wait for the
  // same failure again.
  std::size_t failures() const { return failures_; }
  bool has_failed(const Address& home) const { return failed_.contains(home); }
  // The error that an earlier batch has already waited for.
  std::optional<Error> objection(const Address& home, std::uint64_t bytes) const {
    if (const auto found = failed_.find(home); found != failed_.end()) return found->second;
    const auto full = full_.find(home);
    if (full == full_.end() || bytes < full->second.first) return std::nullopt;
    return full->second.second;
  }

  void give_up_on(const Address& home, const Error& error, bool is_passed_over, Time now) {
    failed_.try_emplace(home, error);
    if (is_passed_over) passed_over_.try_emplace(home, now);
    ++failures_;
  }
  // True if the call should begin again, since it still has the bytes that a home has lost.
  bool note_losses(const Replicator& replicator, Time now) {
    for (const auto& [failure, error] : replicator.lost_homes()) {
      if (failure.is_silence()) give_up_on(failure.node, error, true, now);
    }
    return !replicator.lost_homes().empty();
  }
  void note_full(const Address& home, std::uint64_t too_large, const Error& error) {
    std::uint64_t& least = full_.try_emplace(home, UINT64_MAX, error).first->second.first;
    if (too_large >= least) return;
    least = too_large;
    ++failures_;
  }
  // Buffers that a late home had stored before it was passed over must then move too.
  void begin_again() {
    full_.clear();
    has_resorted_ = false;
  }

  // Returns the buffers that were passed over, and gives them new homes unless theirs are taken
  // back. The last resort is the caller's own node, which passes a batch on by itself if it is
  // draining.
  std::vector<std::size_t> move_passed_over(std::span<const Result<Ref>> results,
                                            const Sources& sources, const Address& own, Time now) {
    std::vector<std::size_t> moved;
    if (passed_over_.empty() || has_resorted_) return moved;
    if (changed_.empty()) homes_ = changed_ = std::vector(homes_.begin(), homes_.end());
    const std::vector<Address> others = stand_ins(own);
    Set<Address> returning;
    for (const auto& [home, since] : passed_over_) {
      if (since + kTakenBackAfter <= now && !taken_back_.contains(home)) returning.insert(home);
    }
    std::uint64_t bytes = 0;
    for (std::size_t index = 0; index < results.size(); ++index) {
      if (results[index] || results[index].error().code != ErrorCode::kNodeUnreachable) continue;
      if (!passed_over_.contains(homes_[index])) continue;
      moved.push_back(index);
      if (returning.contains(homes_[index]) || (others.empty() && !returning.empty())) continue;
      changed_[index] = others.empty() ? own : others[bytes / kBytesInTurn % others.size()];
      bytes += sources.footprint(index);
    }
    for (const Address& home : returning) {
      failed_.erase(home);
      passed_over_.erase(home);
      taken_back_.insert(home);
    }
    has_resorted_ = others.empty() && returning.empty();
    if (has_resorted_) failed_.erase(own);
    return moved;
  }

 private:
  // Small objects stay together, so that they share their messages.
  static constexpr std::uint64_t kBytesInTurn = 256 * kKiB;
  // A home has no time to recover in less, and to try it would cost a batch.
  static constexpr Duration kTakenBackAfter = std::chrono::milliseconds(500);

  // In the order in which they are first named. The caller's own link is the busiest.
  std::vector<Address> stand_ins(const Address& own) const {
    std::vector<Address> nodes;
    Set<Address> seen{own};
    for (const Address& home : homes_) {
      if (seen.insert(home).second && !failed_.contains(home) && !full_.contains(home))
        nodes.push_back(home);
    }
    return nodes;
  }

  std::span<const Address> homes_;
  std::vector<Address> changed_;  // Empty until a buffer moves.
  Map<Address, Error> failed_;
  Map<Address, Time> passed_over_;  // Of those, and since when.
  Set<Address> taken_back_;
  // For each full node, the smallest size that it has refused, or has no room for.
  Map<Address, std::pair<std::uint64_t, Error>> full_;
  std::size_t failures_ = 0;
  bool has_resorted_ = false;
};

}  // namespace plasmid
