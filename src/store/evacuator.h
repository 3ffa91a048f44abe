// The rival of the Compactor, built only far enough to race it. It fences off the window that has
// the fewest bytes in use, and copies those out to holes elsewhere. It gives up at a pin, or at a
// copy that no hole takes.
#pragma once

#include <algorithm>
#include <cstring>
#include <deque>

#include "store/compactor.h"

namespace plasmid {

class Evacuator {
 public:
  using Progress = Compactor::Progress;

  explicit Evacuator(Store& store) : store_(store) {}

  Progress step(std::uint64_t wanted, std::uint64_t /*least*/, Time now) {
    if (now < rested_at_) return Progress::kNotYet;
    rested_at_ = now + Compactor::kRest;
    if (store_.idle_.file_oldest(32768) + store_.cache_.file_oldest(32768) > 0) {
      return Progress::kNotYet;
    }
    if (window_.length == 0) fence(wanted);
    for (std::uint64_t effort = 0; effort < 32 * kMiB;) {
      if (next_ >= window_.end()) return finish(Progress::kMoved);
      if (!clear_region(effort)) {
        rested_at_ = now + std::chrono::milliseconds(200);
        return finish(Progress::kStuck);
      }
    }
    return Progress::kMoved;
  }

  Time rested_at() const { return rested_at_; }
  std::uint64_t moved_bytes() const { return moved_bytes_; }

 private:
  // A window starts with a hole, so that no copy lies across its start.
  void fence(std::uint64_t wanted) {
    const auto& holes = store_.allocator_.holes();
    std::uint64_t free = 0;
    std::uint64_t most = 0;
    for (auto first = holes.begin(), last = first; first != holes.end(); free -= first++->second) {
      if (first->first + wanted > store_.capacity()) break;
      while (last != holes.end() && last->first < first->first + wanted) free += last++->second;
      if (free > std::exchange(most, std::max(most, free))) window_ = {first->first, wanted};
    }
    next_ = window_.offset;
    for (auto at = holes.lower_bound(next_); at != holes.end() && at->first < window_.end();) {
      const Extent hole{at->first, at->second};
      fenced_.push_back({hole.offset, std::min(hole.end(), window_.end()) - hole.offset});
      store_.allocator_.take(hole, fenced_.back());
      store_.move_.distance += fenced_.back().length;
      at = holes.upper_bound(hole.offset);
    }
  }

  bool clear_region(std::uint64_t& effort) {
    std::vector<Copy*> copies;
    store_.idle_.collect_from(next_, copies);
    store_.cache_.collect_from(next_, copies);
    next_ = store_.idle_.region_end(next_);
    for (Copy* copy : copies) {
      const Extent from = copy->own.extent;
      if (from.offset >= window_.end()) continue;
      const auto to = copy->is_file ? std::nullopt : store_.allocator_.allocate(from.length);
      if (!to) return false;
      std::memcpy(to->of(store_.memory_).data(), from.of(store_.memory_).data(), from.length);
      store_.note_moved(*copy, to->offset);
      fenced_.push_back(from);
      store_.move_.distance += from.length;
      moved_bytes_ += from.length;
      effort += from.length + 3 * kKiB;
    }
    return true;
  }

  Progress finish(Progress progress) {
    for (const Extent& extent : std::exchange(fenced_, {})) store_.allocator_.release(extent);
    store_.move_ = {};
    return std::exchange(window_, {}).length == 0 ? Progress::kStuck : progress;
  }

  Store& store_;
  Extent window_;
  std::uint64_t next_ = 0;
  std::deque<Extent> fenced_;
  Time rested_at_ = Time::min();
  std::uint64_t moved_bytes_ = 0;
};

}  // namespace plasmid
