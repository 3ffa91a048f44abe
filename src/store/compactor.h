// Joins holes that are too small to be paged: those of under a page or two, or so many that the
// Pager runs out of mappings. Only small objects leave such holes, so only they are moved, each at
// a stroke. Nobody else knows the offset of an unpinned copy, so nobody waits for a move.
//
// A *pass* goes over the store from its start. Each copy that follows a hole goes to a smaller hole
// if one fits it, and otherwise slides down. No put should pay for an index of copies by offset, so
// a pass finds them by going through the table, a few times if they are many.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/time.h"
#include "store/store.h"

namespace plasmid {

class Compactor {
 public:
  enum class Progress : std::uint8_t { kMoved, kNotYet, kStuck };

  // The pause between steps, in which the node serves its peers.
  static constexpr Duration kPause = std::chrono::milliseconds(1);

  explicit Compactor(Store& store) : store_(store) {}

  // One step of a few milliseconds, toward a hole of `wanted` bytes. It does nothing before
  // next_step_at(). Once a whole pass has not been enough, moves no longer count as progress.
  Progress step(std::uint64_t wanted, Time now);
  // For when no request waits any more.
  void stop() {
    pass_.reset();
    last_.reset();
  }

  bool has_done_a_pass() const { return last_.has_value(); }
  // The next pass then begins without the usual rest.
  void forget_passes_before(Time then) {
    if (last_ && last_->began_at < then) stop();
  }

  // Grows whenever a pass that has moved something ends, so a request may now fit.
  std::uint64_t passes() const { return passes_; }
  Time next_step_at() const { return next_step_at_; }
  std::uint64_t moved_bytes() const { return moved_bytes_; }

 private:
  struct Found {
    std::uint64_t offset;
    ObjectId id;
  };

  struct Pass {
    Time began_at;
    std::uint64_t moved_before = 0;
    Duration::rep steps = 0;
    // The copies that start in [from, to). They are a heap, lowest first, once all are found.
    std::uint64_t from = 0;
    std::uint64_t to = 0;
    std::vector<Found> found{};
    std::vector<Store::Share> unsearched{};
    std::uint64_t next_number = 0;  // Of the last of those.
  };

  struct Ended {
    Time began_at;
    Time rests_until;
    std::pair<std::uint64_t, std::uint64_t> state;
  };

  std::pair<std::uint64_t, std::uint64_t> state() const {
    return {store_.used(), store_.pinned_bytes()};
  }
  // Each returns its effort, in bytes that could have been moved with it.
  std::uint64_t search(Pass& pass);
  std::uint64_t move_lowest(Pass& pass, std::uint64_t wanted);

  Store& store_;
  std::optional<Pass> pass_;
  std::optional<Ended> last_;
  Time next_step_at_ = Time::min();
  std::uint64_t moved_bytes_ = 0;
  std::uint64_t passes_ = 0;
};

}  // namespace plasmid
