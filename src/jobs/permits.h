// A repair takes heap for its tasks and placements, and one crash starts repairs in every share at
// once. So a steward first gets a permit, which it has at once if the heap has room for its step.
// Two are given out however full the heap is, so that repairs never stop for lack of it. Their
// placements may wait long for room, so while none comes back, small steps get more.
#pragma once

#include <functional>

#include "base/containers.h"
#include "cluster/context.h"
#include "store/heap_budget.h"

namespace plasmid::jobs {

class Permits {
 public:
  // One steward's. Destroying it gives it back.
  class Permit : public ListHook<Permit> {
   public:
    Permit(Permits& from, std::function<void()> on_granted)
        : from_(from), on_granted_(std::move(on_granted)) {
      from_.heap_.keep_for_repairs(kKeptForEach);
    }
    Permit(const Permit&) = delete;
    Permit& operator=(const Permit&) = delete;
    ~Permit() {
      give_back();
      from_.heap_.keep_for_repairs(-kKeptForEach);
    }

    // If false, `on_granted` is called in its turn.
    bool ask(std::uint64_t bytes) {
      if (is_held_ || is_linked()) return is_held_;
      bytes_ = bytes;
      if (!from_.waiting_.empty() || !take()) from_.waiting_.push_back(*this);
      return is_held_;
    }
    void give_back() {
      if (!std::exchange(is_held_, false)) return;
      --from_.given_;
      from_.given_bytes_ -= bytes_;
      from_.moved_at_ = from_.context_.now;
    }

   private:
    friend class Permits;

    bool take() {
      is_held_ = from_.heap_.take(bytes_, HeapBudget::Use::kReading) || from_.may_overdraw(bytes_);
      if (!is_held_) return false;
      ++from_.given_;
      from_.given_bytes_ += bytes_;
      from_.moved_at_ = from_.context_.now;
      return true;
    }

    Permits& from_;
    std::function<void()> on_granted_;
    std::uint64_t bytes_ = 0;
    bool is_held_ = false;
  };

  Permits(const Context& context, HeapBudget& heap) : context_(context), heap_(heap) {}

  void flush() {
    while (!waiting_.empty() && waiting_.front().take()) take_front(waiting_).on_granted_();
    if (waiting_.empty()) most_ = kFewest;
  }

 private:
  static constexpr std::size_t kFewest = 2;
  // A steward grows by so much as its repairs make it deal with more nodes.
  static constexpr std::int64_t kKeptForEach = 2048;

  // As much as two of the largest first steps take.
  static constexpr std::uint64_t kMostInFullHeap = 6 * kMiB;

  bool may_overdraw(std::uint64_t bytes) {
    if (given_ < kFewest) return true;
    if (given_bytes_ + bytes > kMostInFullHeap) return false;
    if (given_ >= most_ && moved_at_ <= context_.now - context_.length_of(kAskAfter))
      most_ = given_ + kFewest;
    return given_ < most_;
  }

  const Context& context_;
  HeapBudget& heap_;
  std::size_t given_ = 0;
  std::uint64_t given_bytes_ = 0;
  std::size_t most_ = kFewest;
  Time moved_at_;  // When one was last given, or given back.
  List<Permit> waiting_;
};

}  // namespace plasmid::jobs
