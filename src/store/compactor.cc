#include "store/compactor.h"

#include <algorithm>
#include <cstring>
#include <functional>
#include <optional>
#include <utility>

#include "store/store.h"

namespace plasmid {
namespace {

constexpr std::uint64_t kEffortToLook = kKiB;  // To look at one region, hole or copy.
constexpr std::uint64_t kEffortToSlide = 2 * kKiB;
// After a survey that found nothing, the compactor pauses this long for each of its steps, so that
// fruitless surveys take little of the node's time.
constexpr Duration kPauseForVainStep = std::chrono::milliseconds(20);
constexpr Duration kLeastRest = std::chrono::milliseconds(5);  // A turn for smaller requests.
constexpr Duration kDeadEndLasts = std::chrono::milliseconds(200);

std::uint64_t effort_in_step(const Store& store) {
  return std::clamp(store.capacity() / 4, 64 * kKiB, 8 * kMiB);
}

}  // namespace

std::uint64_t Mover::index_oldest(std::uint64_t most) {
  const std::uint64_t indexed = cache_.index_oldest(most);
  return indexed + idle_.index_oldest(most - indexed);
}

std::vector<Copy*> Mover::movable_from(std::uint64_t offset) {
  std::vector<Copy*> copies;
  cache_.collect_from(offset, copies);
  idle_.collect_from(offset, copies);
  std::ranges::sort(copies, {}, [](const Copy* copy) { return copy->own.extent.offset; });
  return copies;
}

void Mover::begin_slide(Copy& copy, Extent hole) {
  allocator_.take(hole, hole);
  copy.own.extent.offset = hole.offset;
  (copy.is_idle() ? idle_ : cache_).index(copy);
  move_ = {&copy, hole.length};
  ++moves_begun_;
}

std::uint64_t Mover::slide_on(std::uint64_t bytes) {
  const Extent to = move_.copy->own.extent;
  bytes = std::min(bytes, to.length - move_.done);
  std::byte* next = memory_.subspan(to.offset + move_.done).data();
  std::memmove(next, next + move_.distance, bytes);
  move_.done += bytes;
  if (move_.done == to.length) end_move();
  return bytes;
}

void Mover::end_move() {
  const Move move = std::exchange(move_, {});
  allocator_.release({move.copy->own.extent.end(), move.distance});
}

Compactor::Compactor(Store& store) : store_(store), mover_(store.mover()) {}

Compactor::Progress Compactor::step(std::uint64_t wanted, std::uint64_t least, Time now) {
  if (is_known_to_be_stuck(least, now)) return Progress::kStuck;
  if (now < next_step_at_) return Progress::kNotYet;
  const bool is_under_way = next_step_at_ > now - std::chrono::seconds(1);
  const std::uint64_t releases =
      store_.releases() - std::exchange(releases_seen_, store_.releases());
  next_step_at_ = now + kPause;
  effort_left_ = effort_in_step(store_);
  ++steps_;
  if (mover_.is_busy()) {
    move_on();
    return Progress::kMoved;
  }
  if (!index(is_under_way ? releases : 0)) return Progress::kNotYet;

  const std::uint64_t before = moved_bytes_;
  while (to_slide_.empty() && survey_.next < store_.capacity()) {
    if (effort_left_ == 0) return Progress::kNotYet;
    survey_region();
  }
  if (to_slide_.empty()) plan(wanted, least);
  while (!to_slide_.empty() && effort_left_ > 0) slide_region();

  if (to_slide_.empty() && !has_moved_) {
    DeadEnd& dead_end = dead_end_.emplace(if_fruitless_);
    dead_end.used = store_.used();
    dead_end.idle = store_.idle_bytes();
    dead_end.pinned = store_.pinned_bytes();
    dead_end.found_at = now;
    dead_end.rests_until = now + kLeastRest + (kPauseForVainStep * (std::exchange(steps_, 0) - 1));
    return Progress::kStuck;
  }
  if (to_slide_.empty()) {
    steps_ = 0;
    dead_end_.reset();
    ++passes_;
  }
  return moved_bytes_ > before ? Progress::kMoved : Progress::kNotYet;
}

bool Compactor::finish_move(Time now) {
  if (!mover_.is_busy() || now < next_step_at_) return false;
  next_step_at_ = now + kPause;
  effort_left_ = effort_in_step(store_);
  return move_on();
}

// Remembers a fruitless survey. Otherwise the first request in line would repeat it at every step,
// and leave no step for the others.
bool Compactor::is_known_to_be_stuck(std::uint64_t least, Time now) const {
  if (!has_found_no_hole_for(least)) return false;
  if (dead_end_->pinned > 0 && store_.pinned_bytes() == 0) return false;
  const bool is_unchanged =
      store_.used() == dead_end_->used && store_.idle_bytes() == dead_end_->idle;
  return now < dead_end_->rests_until + (is_unchanged ? kDeadEndLasts : Duration());
}

void Compactor::forget_surveys_before(Time then) {
  if (!dead_end_ || dead_end_->found_at >= then) return;
  dead_end_.reset();
  survey_ = {};
}

// Returns true once all copies are indexed. Copies that were used since the last step are indexed
// again without charge, since a gather pins all its local objects at each attempt and would
// otherwise undo every step.
bool Compactor::index(std::uint64_t used_since) {
  const std::uint64_t most = used_since + effort_left_ / kEffortToLook;
  const std::uint64_t indexed = mover_.index_oldest(most);
  if (indexed > used_since) spend((indexed - used_since) * kEffortToLook);
  return mover_.is_indexed();
}

std::vector<Copy*> Compactor::movable_from(std::uint64_t offset) {
  std::vector<Copy*> copies = mover_.movable_from(offset);
  spend(kEffortToLook * (copies.size() + 1));
  return copies;
}

// What is neither a hole nor a copy that can move is a pin: a draft, say.
void Compactor::survey_region() {
  const std::uint64_t end = mover_.region_end(survey_.next);
  const std::vector<Copy*> copies = movable_from(survey_.next);
  const Allocator& holes = store_.allocator();
  const auto pass = [this](Extent unpinned) {
    if (unpinned.offset > survey_.unpinned_end) {
      survey_.passed_pin = true;
      survey_.stretch_start = unpinned.offset;
    }
    survey_.unpinned_end = unpinned.end();
    survey_.longest_stretch =
        std::max(survey_.longest_stretch, unpinned.end() - survey_.stretch_start);
  };
  auto copy = copies.begin();
  const auto pass_copies_before = [&](std::uint64_t offset) {
    for (; copy != copies.end() && (*copy)->own.extent.offset < offset; ++copy) {
      pass((*copy)->own.extent);
    }
  };
  const std::size_t runs_before = survey_.runs.size();
  for (auto at = holes.hole_from(survey_.next); at && at->offset < end;
       at = holes.hole_from(at->end())) {
    const Extent hole = *at;
    pass_copies_before(hole.offset);
    pass(hole);
    if (survey_.passed_pin || survey_.runs.size() == runs_before) {
      survey_.runs.push_back({hole, 0, std::exchange(survey_.passed_pin, false)});
    }
    Run& run = survey_.runs.back();
    run.extent.length = hole.end() - run.extent.offset;
    run.free += hole.length;
    spend(kEffortToLook);
  }
  pass_copies_before(end);
  survey_.next = end;
}

void Compactor::plan(std::uint64_t wanted, std::uint64_t least) {
  if_fruitless_ = {.longest_stretch = survey_.longest_stretch};
  std::uint64_t most_free = 0;
  const std::vector<Run> runs = std::exchange(survey_, {}).runs;
  wanted_ = wanted;
  has_moved_ = false;
  Run best;
  for (auto first = runs.begin(); first != runs.end();) {
    const auto last = std::find_if(first + 1, runs.end(), std::mem_fn(&Run::begins_stretch));
    const std::span stretch(std::exchange(first, last), last);
    std::uint64_t free = 0;
    for (const Run& part : stretch) free += part.free;
    most_free = std::max(most_free, free);
    const Run run = cheapest_in(stretch, wanted);
    if (run.free > 0 && (best.free == 0 || run.cost() < best.cost())) best = run;
    const std::uint64_t from = stretch.front().extent.offset;
    if (free >= least) {
      to_slide_.push_back({from, stretch.back().extent.end() - from});
    }
  }
  if_fruitless_.least = std::min(least, most_free + 1);
  if (best.free == 0) return;
  // A hole that shrank during the survey has been counted twice, so a run can seem to pass the end.
  best.extent.length = std::min(best.extent.length, store_.capacity() - best.extent.offset);
  to_slide_ = {best.extent};
}

// Of the runs whose holes add up to `wanted`, the one with the fewest bytes to move. Empty if none.
Compactor::Run Compactor::cheapest_in(std::span<const Run> stretch, std::uint64_t wanted) {
  Run best;
  std::uint64_t free = 0;
  for (std::size_t first = 0, last = 0; last < stretch.size(); ++last) {
    free += stretch[last].free;
    if (free < wanted) continue;
    while (first < last && free - stretch[first].free >= wanted) free -= stretch[first++].free;
    const std::uint64_t from = stretch[first].extent.offset;
    const Run run{{from, std::max(stretch[last].extent.end(), from + free) - from}, free};
    if (best.free == 0 || run.cost() < best.cost()) best = run;
  }
  return best;
}

void Compactor::slide_region() {
  Extent& rest = to_slide_.front();
  const std::uint64_t end = std::min(mover_.region_end(rest.offset), rest.end());
  const std::vector<Copy*> copies = movable_from(rest.offset);
  for (Copy* copy : copies) {
    const std::uint64_t offset = copy->own.extent.offset;
    if (offset >= end) break;
    const Extent hole = store_.allocator().hole_before(offset);
    if (hole.length >= wanted_) return to_slide_.clear();
    if (hole.length == 0) continue;
    rest = {offset + 1, rest.end() - offset - 1};
    if (!slide(*copy, hole)) return;
  }
  rest = {end, rest.end() - end};
  if (rest.length == 0) to_slide_.pop_front();
}

// Returns false if the next copy must wait for a later step.
bool Compactor::slide(Copy& copy, Extent hole) {
  spend(kEffortToSlide);
  mover_.begin_slide(copy, hole);
  has_moved_ = true;
  return move_on();
}

// False if a copy is still on its way. A small one always arrives, so that a region is sorted once.
bool Compactor::move_on() {
  const std::uint64_t moved = mover_.slide_on(std::max(effort_left_, effort_in_step(store_) / 32));
  moved_bytes_ += moved;
  spend(moved);
  return !mover_.is_busy();
}

}  // namespace plasmid
