#include "store/admission.h"

#include <algorithm>

namespace plasmid {
namespace {

constexpr Duration kFirstPatience = std::chrono::milliseconds(20);
constexpr std::uint64_t kShareToSlipPast = 256;
constexpr Duration kBetweenTurns = std::chrono::milliseconds(250);
constexpr Duration kLongestOutranked = std::chrono::seconds(1);

}  // namespace

bool Admission::is_clear_for(Rank rank) const {
  return overdue_line() == nullptr &&
         std::none_of(lines_.begin(), lines_.begin() + static_cast<int>(rank) + 1,
                      [](const Line& line) { return line.is_closed(); });
}

const Admission::Line* Admission::overdue_line() const {
  for (const Line& line : lines_) {
    if (line.overdue && line.is_closed()) return &line;
  }
  return nullptr;
}

void Admission::submit(Claim& claim, Rank rank) {
  if (!is_clear_for(rank) || !claim.try_take()) queue(claim, rank);
}

void Admission::submit_for_worker(Claim& claim, std::uint64_t bytes) {
  const std::uint64_t allowance = store_.capacity() / kShareToSlipPast;
  const bool may_slip =
      !is_clear_for(Rank::kWorker) && bytes <= allowance / 4 && slipped_past_ + bytes <= allowance;
  if (!may_slip) return submit(claim, Rank::kWorker);
  slipped_past_ += bytes;
  if (!claim.try_take()) queue(claim, Rank::kWorker);
}

void Admission::queue(Claim& claim, Rank rank) {
  claim.since_ = now_;
  claim.leads_ = false;
  claim.hopeless_below_ = 0;
  Line& line = lines_[static_cast<std::size_t>(rank)];
  if (line.claims.empty()) line.turn_at = now_ + kBetweenTurns;
  line.open = line.open && !line.claims.empty();
  line.overdue = line.overdue && !line.claims.empty();
  line.claims.push_back(claim);
  changed_ = true;
}

bool Admission::admit_waiting() {
  const Store::News news = store_.take_news();
  changed_ = changed_ || store_.releases() != releases_seen_;
  const Line* overdue = overdue_line();
  bool admitted = false;
  bool outranked = false;
  for (Line& line : lines_) {
    if (line.claims.empty()) continue;
    const bool yields = overdue != nullptr && overdue != &line;
    const bool is_behind = yields || (outranked && overdue != &line);
    follow(line, news, is_behind);
    const bool has_turn = now_ >= line.turn_at;
    if (has_turn) line.turn_at = now_ + kBetweenTurns;
    if ((has_turn && !yields) || (changed_ && !is_behind)) {
      admitted = admit_heads(line) || admitted;
      admitted = (line.open && admit_the_rest(line, has_turn)) || admitted;
    }
    changed_ = changed_ || line.claims.empty();
    outranked = outranked || line.is_closed();
  }
  // Those that have yielded get their chance as soon as they no longer must.
  const bool is_overdue = overdue_line() != nullptr;
  changed_ = was_overdue_ && !is_overdue;
  was_overdue_ = is_overdue;
  releases_seen_ = store_.releases();
  return admitted || changed_;
}

void Admission::close(Line& line, Duration patience) {
  line.open = line.just_opened = line.opened_too_soon = false;
  slipped_past_ = 0;
  line.closed_in = store_.begin_era();
  line.patience = std::max(std::min(patience, full_timeout_ / 2), kFirstPatience);
  line.opens_at = now_ + line.patience;
}

void Admission::start_with_new_head(Line& line) {
  line.claims.front().leads_ = true;
  close(line, kFirstPatience);
  line.relieved = line.overdue = false;
  line.overdue_at = &line == &lines_.front() ? kNever : now_ + kLongestOutranked;
  line.last_hope = last_stir_;
  changed_ = true;
}

// Brings the line up to date with what has become of the memory that its head waits for.
void Admission::follow(Line& line, const Store::News& news, bool outranked) {
  if (!line.claims.front().leads_) return start_with_new_head(line);
  // Again now and then, since what it waits for may have changed hands while the line was open.
  // That gives new hope, so the hopeless must have had time to fail in between.
  if (now_ >= line.overdue_at) {
    close(line, kFirstPatience);
    line.overdue = true;
    line.overdue_at = now_ + kLongestOutranked + 3 * full_timeout_;
  }
  if (outranked) {
    line.relieved = false;
    line.last_hope = last_stir_;
  }
  const bool draining = line.relieved || news.released < line.closed_in;
  if (draining || news.progressed < line.closed_in) line.last_hope = last_stir_ = now_;
  if (line.open) {
    line.opened_too_soon = line.opened_too_soon || draining;
    if (line.opened_too_soon && now_ >= line.open_until) close(line, 2 * line.patience);
  } else if (draining) {
    line.opens_at = now_ + line.patience;
  } else if (now_ >= line.opens_at) {
    open(line);
  }
}

// What is released next may be the doing of those that it lets past. Were it to close on that at
// once, each of their steps would take twice as long as the last.
void Admission::open(Line& line) {
  line.open = line.just_opened = changed_ = true;
  const bool holds_up_others = line.overdue || &line.claims.front() != &line.claims.back();
  line.open_until = holds_up_others ? now_ + line.patience : now_;
}

bool Admission::admit_heads(Line& line) {
  for (bool admitted = false;; admitted = true) {
    if (line.claims.empty()) return admitted;
    if (admitted) follow(line, {}, false);
    const Taken taken = attempt(line.claims.front(), line);
    if (taken) continue;
    if (std::exchange(line.just_opened, false) && &line == &lines_.front())
      shortfall_ = taken.error();
    return admitted;
  }
}

bool Admission::admit_the_rest(Line& line, bool retry_all) {
  bool admitted = false;
  for_each_member(line.claims, [&](Claim& claim) {
    if (claim.leads_ || (!retry_all && unpinned() < claim.hopeless_below_)) return;
    admitted = attempt(claim, line) || admitted;
  });
  return admitted;
}

// Meets the claim, or else sets about making room for it.
Taken Admission::attempt(Claim& claim, Line& line) {
  const std::uint64_t refilling = store_.files().refilling();
  const Taken taken = claim.try_take();
  const bool relieved =
      !taken && (store_.files().refilling() > 0 ? await_refill(taken.error(), line, refilling)
                                                : make_room(taken.error(), line));
  if (claim.leads_) line.relieved = relieved;
  if (taken) {
    claim.unlink();
    last_stir_ = now_;
  } else {
    claim.hopeless_below_ = store_.obtainable() + taken.error().lacking;
  }
  return taken;
}

// True if that is under way.
bool Admission::make_room(const Shortfall& shortfall, Line& line) {
  if (shortfall.lacking > 0) return spiller_.make_room(shortfall.lacking);
  if (store_.has_more_to_evict()) {
    line.turn_at = std::min(line.turn_at, now_ + Compactor::kRest);
    return true;
  }
  const Compactor::Progress progress = compactor_.step(shortfall.total, shortfall.footprint, now_);
  if (progress == Compactor::Progress::kStuck) {
    // Pins are in the way. If they stay, only spilling can clear a stretch between them.
    const auto bytes = std::clamp<std::uint64_t>(spiller_.spillable(), 1, shortfall.footprint);
    return (line.open || line.relieved) && spiller_.make_room(bytes);
  }
  line.turn_at = std::min(line.turn_at, compactor_.rested_at());
  return progress == Compactor::Progress::kMoved || line.relieved;
}

// Room from files that have come and gone since the line closed is no reason to hope.
bool Admission::await_refill(const Shortfall& shortfall, const Line& line,
                             std::uint64_t refilling_before) {
  store_.evict_toward(shortfall.total);
  return line.relieved || store_.files().refilling() > refilling_before ||
         store_.refilling_since() < line.closed_in;
}

void Admission::expire() {
  for (Line& line : lines_) {
    for_each_member(line.claims, [&](Claim& claim) {
      const Time hope = claim.leads_ ? line.last_hope : last_stir_;
      if (now_ - std::max(claim.since_, hope) < full_timeout_) return;
      // One that would fit has only been waiting behind one that does not.
      if (attempt(claim, line) || (claim.leads_ && line.relieved)) return;
      if (claim.give_up()) claim.unlink();
      changed_ = true;
    });
  }
}

bool Admission::idle() const {
  return std::ranges::all_of(lines_, [](const Line& line) { return line.claims.empty(); });
}

Time Admission::deadline() const {
  Time deadline = kNever;
  for (const Line& line : lines_) {
    if (line.claims.empty()) continue;
    deadline = std::min({deadline, line.turn_at, line.open ? kNever : line.opens_at});
  }
  return deadline;
}

std::uint64_t Admission::waiting() const {
  std::uint64_t count = 0;
  for (const Line& line : lines_) count += line.claims.size();
  return count;
}

}  // namespace plasmid
