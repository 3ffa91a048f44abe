#include "datasets/drains.h"

namespace plasmid::datasets {
namespace {

// A drain that is sent back to its start more often than this is not getting anywhere.
constexpr std::size_t kMostPassesThatGain = 16;

}  // namespace

Drains::Verdict Drains::poll(const RequestId& id, bool is_all_else_gone) {
  const Time now = site_.now();
  const Duration timeout = site_.settings().timeout;
  const Time last_poll = std::exchange(last_poll_, now);
  const auto [entry, is_new] = drains_.try_emplace(id, Drain{.longest_last_pass = timeout / 2});
  Drain& drain = entry->second;
  if (is_new) {
    // A drain that is repeated at once keeps the hashing that was done for the one before.
    if (last_poll < now - timeout) site_.drain_marks().hash_after = site_.next_serial();
    return begin_pass(drain, is_all_else_gone);
  }
  drain.may_be_last = drain.may_be_last && is_all_else_gone;
  const Tally found = tally(drain);
  if (found.unconfirmed < drain.fewest_unconfirmed) {
    drain.fewest_unconfirmed = found.unconfirmed;
    site_.note_drain_gain();
  }
  if (found.unconfirmed > 0 || !is_all_else_gone) return {found.unconfirmed};
  if (found.has_any_moved || !drain.may_be_last) return begin_pass(drain, true);
  if (now - drain.began > drain.longest_last_pass) {
    drain.longest_last_pass *= 2;  // A node with many datasets may need longer for every pass.
    return begin_pass(drain, true);
  }
  last_poll_ = Time::min();
  end(id);
  return {};
}

Drains::Verdict Drains::begin_pass(Drain& drain, bool may_be_last) {
  const Serial pass = site_.drain_marks().ask_after = site_.next_serial();
  drain.previous_pass = drain.passes == 0 ? pass : drain.pass;
  drain.pass = pass;
  drain.began = site_.now();
  drain.may_be_last = may_be_last;
  const std::uint64_t unconfirmed = tally(drain).unconfirmed;
  if (++drain.passes <= kMostPassesThatGain) drain.fewest_unconfirmed = unconfirmed;
  return {unconfirmed, true};
}

// The node goes on reading. A copy that the previous pass did not cover has had no witnesses to
// move from, and every pass may meet such a copy.
Drains::Tally Drains::tally(const Drain& drain) const {
  Tally found;
  for (const Dataset& dataset : std::views::values(datasets_)) {
    found.unconfirmed += dataset.can_be_spared_since(drain.pass) ? 0 : 1;
    if (dataset.was_filled_before(drain.previous_pass) && dataset.has_moved_since(drain.pass)) {
      found.has_any_moved = true;
    }
  }
  return found;
}

void Drains::end(const RequestId& id) {
  drains_.erase(id);
  stop_asking_if_idle();
}

void Drains::end_all_of(OwnerId worker) {
  std::erase_if(drains_, [&](const auto& entry) { return entry.first.first == worker; });
  stop_asking_if_idle();
}

void Drains::end_all() {
  drains_.clear();
  stop_asking_if_idle();
}

void Drains::stop_asking_if_idle() {
  if (!drains_.empty()) return;
  site_.drain_marks().ask_after = 0;
  site_.drain_marks().fetches.clear();
}

}  // namespace plasmid::datasets
