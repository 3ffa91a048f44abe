// The part of Handovers that keeps each line where its next event will find it.
#include <algorithm>

#include "replication/handovers.h"

namespace plasmid {
namespace {

// In open handovers: what all owners share in a drain, in service and with scarce heap, and what
// each may have.
constexpr std::size_t kDrainWindow = 16'384;
constexpr std::size_t kServiceWindow = 4096;
constexpr std::size_t kScarceWindow = 2048;
constexpr std::size_t kLeastWindow = 32;

}  // namespace

std::optional<PeerId> Handovers::node_of(OwnerId owner) {
  return shares_.is_share(owner) ? shares_.steward_of(owner) : leases_.node_of(owner);
}

// Null if none of that owner's copies is visible.
Handovers::Line* Handovers::line_of(OwnerId owner) {
  const std::optional<PeerId> node = node_of(owner);
  if (!node) return nullptr;
  std::unique_ptr<Line>& line = lines_[owner];
  if (!line) {
    line = std::make_unique<Line>(detector_, owner, *node, shares_.is_share(owner));
    line->moved_at = context_.now;
    find_or_make(by_node_, *node).push_back(*line);
    ++busy_lines_;
  }
  wake(*line);
  return line.get();
}

// Whatever changes a line from outside advance() calls this.
void Handovers::wake(Line& line) {
  agenda_.wake(line);
  enlist(uncounted_, line);
  enlist(may_move_, line);
  wake_at_ = context_.now;
}

void Handovers::erase(Line& line) {
  left_.add(line.counted, -1);
  if (line.needs_window) --busy_lines_;
  lines_.erase(OwnerId{line.owner});
  shrink_if_sparse(lines_);
}

void Handovers::erase_all() {
  lines_.clear();
  left_ = {};
  busy_lines_ = 0;
}

// A line that waits for an answer has a timer, so a new steward is noticed in time.
void Handovers::follow_steward(Line& line) {
  if (!shares_.is_share(line.owner) || shares_.steward_of(line.owner) == line.node()) return;
  line.watch.emplace(detector_, Party{shares_.steward_of(line.owner)});
  line.is_steward_late = false;
  line.ListHook<AtNode>::unlink();
  find_or_make(by_node_, line.node()).push_back(line);
}

// False if it is empty.
bool Handovers::schedule(Line& line) {
  const bool has_more =
      !line.waiting.empty() || (stage_ == Stage::kFurtherCopies && !line.put_off.empty());
  const bool has_steps =
      (line.is_scanning() && (is_draining_ || line.waiting.size() < kCopiesInStep)) ||
      (has_more && (line.open.empty() || step_left_ == 0)) ||
      (!is_draining_ && !line.confirmed.empty());
  const bool was_refused = !line.stranded.empty() || !line.refused_by_all.empty();
  const bool is_busy = has_steps || was_refused || line.is_scanning() || !line.open.empty();
  const bool is_early = !line.put_off.empty() || !line.spilled.empty() || !line.unasked.empty();
  if (has_steps) agenda_.wake(line);
  if (is_early || (!line.is_share && stage_ < Stage::kOfStalledWorkers))
    enlist(awaiting_stage_, line);
  if (line.is_share && !(line.stranded.empty() && line.short_of_nodes.empty()))
    enlist(awaiting_view_, line);
  enlist(uncounted_, line);
  enlist(may_move_, line);
  const bool asks_again =
      moves_itself(line) ? was_refused || !line.short_of_nodes.empty() : is_busy;
  const Time asks_at = asks_again ? line.ask_again_at : kNever;
  agenda_.schedule(line, moves_itself(line) && line.has_questions ? line.remind_at : asks_at,
                   false);
  busy_lines_ -= line.needs_window;
  line.needs_window = line.is_scanning() || !line.waiting.empty() || !line.open.empty() ||
                      line.put_off.size() > kLeastWindow;
  busy_lines_ += line.needs_window;
  return is_busy || is_early || !line.confirmed.empty() || !line.short_of_nodes.empty();
}

std::size_t Handovers::window() const {
  const std::size_t ample = is_draining_ ? kDrainWindow : kServiceWindow;
  const std::size_t shared = store_.has_ample_heap() ? ample : kScarceWindow;
  return std::max(shared / std::max<std::size_t>(busy_lines_, 1), kLeastWindow);
}

}  // namespace plasmid
