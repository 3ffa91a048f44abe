#include "store/compactor.h"

#include <algorithm>
#include <functional>

namespace plasmid {
namespace {

constexpr std::uint64_t kEffortToLook = 256;
constexpr std::uint64_t kEffortToMove = 2 * kKiB;
// After a pass the compactor rests, so that vain ones take little of the node's time.
constexpr Duration kRestForStep = std::chrono::milliseconds(5);
constexpr Duration kRestIfUnchanged = std::chrono::milliseconds(200);

}  // namespace

Compactor::Progress Compactor::step(std::uint64_t wanted, Time now) {
  if (last_ && !pass_ &&
      now < last_->rests_until + (last_->state == state() ? kRestIfUnchanged : Duration())) {
    return Progress::kStuck;
  }
  if (now < next_step_at_) return Progress::kNotYet;
  next_step_at_ = now + kPause;
  Pass& pass = pass_ ? *pass_ : pass_.emplace(Pass{now, moved_bytes_});
  ++pass.steps;
  const std::uint64_t before = moved_bytes_;
  const auto has_hole = [&] {
    return moved_bytes_ > before &&
           store_.allocator().largest_hole().value_or(Extent{}).length >= wanted;
  };
  const std::uint64_t most = std::clamp(store_.capacity() / 4, 64 * kKiB, Store::kLargestMovable);
  bool is_over = false;
  for (std::uint64_t effort = 0; effort < most && !is_over && !has_hole();) {
    if (!pass.unsearched.empty()) {
      effort += search(pass);
    } else if (!pass.found.empty()) {
      effort += move_lowest(pass, wanted);
    } else {
      pass.from = std::exchange(pass.to, store_.capacity());
      is_over = pass.from == pass.to;
      pass.unsearched = store_.shares();
    }
  }
  const Progress progress = moved_bytes_ > before && !last_ ? Progress::kMoved : Progress::kNotYet;
  if (!is_over && !has_hole()) return progress;
  if (moved_bytes_ > pass.moved_before) ++passes_;
  const Ended ended{pass.began_at, now + (kRestForStep * pass.steps), state()};
  stop();
  if (is_over) {
    last_ = ended;
    store_.note_holes_are_joined();
  }
  return progress;
}

// Keeps only the lowest copies, so that a pass takes a few bytes of heap for each object.
std::uint64_t Compactor::search(Pass& pass) {
  std::uint64_t effort = kEffortToLook;
  const auto next = store_.for_some_copies_of(
      pass.unsearched.back().owner, pass.next_number, 1, [&](const Copy& copy) {
        effort += kEffortToLook;
        const std::uint64_t offset = copy.storage().extent.offset;
        if (offset >= pass.from && offset < pass.to && store_.is_movable(copy))
          pass.found.push_back({offset, copy.id});
      });
  pass.next_number = next.value_or(0);
  if (!next) pass.unsearched.pop_back();
  const auto kept =
      static_cast<std::ptrdiff_t>(std::max<std::uint64_t>(store_.objects() / 32, 8192));
  if (std::ssize(pass.found) > 2 * kept) {
    std::ranges::nth_element(pass.found, pass.found.begin() + kept, {}, &Found::offset);
    pass.to = std::max(pass.found[kept].offset, pass.from + 1);  // Adopters share an offset.
    pass.found.resize(kept);
  }
  if (pass.unsearched.empty()) std::ranges::make_heap(pass.found, std::greater(), &Found::offset);
  return effort;
}

// The store changes between steps, so the copy may have gone or been pinned since it was found.
std::uint64_t Compactor::move_lowest(Pass& pass, std::uint64_t wanted) {
  std::ranges::pop_heap(pass.found, std::greater(), &Found::offset);
  Copy* copy = store_.find(pass.found.back().id);
  pass.found.pop_back();
  if (copy == nullptr || !store_.is_movable(*copy)) return kEffortToLook;
  const Extent from = copy->storage().extent;
  const Extent before = store_.allocator().hole_before(from.offset);
  if (before.length == 0) return 2 * kEffortToLook;
  const Extent fitting = store_.allocator().best_fit(from.length).value_or(before);
  // A pass that needs nearly all the holes would meet a copy again that it had sent ahead.
  const bool may_go_ahead = wanted <= (store_.capacity() - store_.used()) / 8 * 7;
  const bool slides =
      fitting.length >= before.length || (fitting.offset > from.offset && !may_go_ahead);
  const std::uint64_t to = (slides ? before : fitting).offset;
  store_.move(*copy, to);
  moved_bytes_ += from.length;
  if (to > from.offset && to < pass.to) {
    pass.found.push_back({to, copy->id});
    std::ranges::push_heap(pass.found, std::greater(), &Found::offset);
  }
  return kEffortToMove + from.length;
}

}  // namespace plasmid
