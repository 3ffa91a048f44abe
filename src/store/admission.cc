#include "store/admission.h"

#include <algorithm>
#include <limits>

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
    if (line.head.is_overdue && line.is_closed()) return &line;
  }
  return nullptr;
}

void Admission::submit(AllocationRequest& request, Rank rank) {
  if (!is_clear_for(rank) || !request.try_allocate()) queue(request, rank);
}

void Admission::submit_for_worker(AllocationRequest& request, std::uint64_t bytes) {
  const std::uint64_t allowance = store_.capacity() / kShareToSlipPast;
  const bool may_slip =
      !is_clear_for(Rank::kWorker) && bytes <= allowance / 4 && slipped_past_ + bytes <= allowance;
  if (!may_slip) return submit(request, Rank::kWorker);
  slipped_past_ += bytes;
  if (!request.try_allocate()) queue(request, Rank::kWorker);
}

// A pin of any size cuts the store in two, so none slips past a head that needs holes joined.
void Admission::submit_local_read(AllocationRequest& request, std::uint64_t bytes) {
  const bool is_joining_holes = std::ranges::any_of(lines_, [](const Line& line) {
    return line.is_closed() && line.head.shortfall.footprint > 0;
  });
  if (bytes > 0) {
    return is_joining_holes ? submit(request, Rank::kWorker) : submit_for_worker(request, bytes);
  }
  if (!request.try_allocate()) queue(request, Rank::kWorker);
}

void Admission::queue(AllocationRequest& request, Rank rank) {
  request.since_ = now_;
  request.leads_ = false;
  request.hopeless_below_ = 0;
  Line& line = lines_[static_cast<std::size_t>(rank)];
  if (line.requests.empty()) {
    line.gate = {};
    line.head = {};
    line.rest = {};
    line.turn_at = now_ + kBetweenTurns;
  }
  line.requests.push_back(request);
  changed_ = true;
}

bool Admission::admit_waiting() {
  const Store::News news = store_.take_news();
  changed_ = changed_ || store_.releases() != releases_seen_;
  const Line* overdue = overdue_line();
  bool admitted = false;
  bool outranked = false;
  for (Line& line : lines_) {
    if (line.requests.empty()) continue;
    const bool yields = overdue != nullptr && overdue != &line;
    const bool is_behind = yields || (outranked && overdue != &line);
    follow(line, news, is_behind);
    const bool has_turn = now_ >= line.turn_at;
    if (has_turn) line.turn_at = now_ + kBetweenTurns;
    if ((has_turn && !yields) || (changed_ && !is_behind)) {
      admitted = admit_heads(line) || admitted;
      admitted = (line.gate.is_open() && admit_the_rest(line, has_turn)) || admitted;
      // A change that came during a backoff is looked at when the backoff ends.
      for (const Time until : {line.head.backoff.until, line.rest.until}) {
        if (!has_turn && until > now_) line.turn_at = std::min(line.turn_at, until);
      }
    }
    changed_ = changed_ || line.requests.empty();
    outranked = outranked || line.is_closed();
  }
  // The lines that yielded to an overdue one get their chance as soon as it is no longer overdue.
  const bool is_overdue = overdue_line() != nullptr;
  changed_ = was_overdue_ && !is_overdue;
  changed_ = compactor_.finish_move(now_) || changed_;
  was_overdue_ = is_overdue;
  releases_seen_ = store_.releases();
  return admitted || changed_;
}

void Admission::close(Line& line, Duration patience) {
  line.gate.close(now_, store_.begin_epoch(),
                  std::max(std::min(patience, full_timeout_ / 2), kFirstPatience));
  slipped_past_ = 0;
  if (is_for_workers(line)) shortfall_is_due_ = false;
}

// The gate stays open for a while, because the next memory to be released may belong to the
// requests that it lets past. Closing on that at once would double the time of each of their steps.
void Admission::open(Line& line) {
  const bool holds_up_others =
      line.head.is_overdue || &line.requests.front() != &line.requests.back();
  line.gate.open(holds_up_others ? now_ + line.gate.patience() : now_);
  line.rest = {};
  changed_ = true;
  if (is_for_workers(line)) shortfall_is_due_ = true;
}

void Admission::start_with_new_head(Line& line) {
  line.requests.front().leads_ = true;
  line.head = {.last_progress = last_progress_,
               .overdue_at = is_for_workers(line) ? kNever : now_ + kLongestOutranked};
  close(line, kFirstPatience);
  changed_ = true;
}

// Brings the line up to date with what has become of the memory that its head waits for.
void Admission::follow(Line& line, const Store::News& news, bool outranked) {
  if (!line.requests.front().leads_) return start_with_new_head(line);
  Head& head = line.head;
  // An overdue line closes again now and then, since the memory may have changed hands while it was
  // open. Closing restarts the head's timeout, so the interval is long enough for a hopeless head
  // to fail first.
  if (now_ >= head.overdue_at) {
    close(line, kFirstPatience);
    head.is_overdue = true;
    head.overdue_at = now_ + kLongestOutranked + 3 * full_timeout_;
  }
  if (outranked) {
    head.is_making_room = false;
    head.last_progress = last_progress_;
  }
  const bool draining = head.is_making_room || line.gate.waits_for(news.released);
  if (draining || line.gate.waits_for(news.progressed)) head.last_progress = last_progress_ = now_;
  if (draining) line.gate.on_draining(now_);
  if (line.gate.is_due_to_close(now_)) {
    close(line, 2 * line.gate.patience());
  } else if (line.gate.is_due_to_open(now_)) {
    open(line);
  }
}

bool Admission::admit_heads(Line& line) {
  for (bool admitted = false;; admitted = true) {
    if (line.requests.empty()) return admitted;
    if (admitted) follow(line, {}, false);
    const Allocated taken = attempt(line.requests.front(), line);
    if (taken) continue;
    if (is_for_workers(line) && std::exchange(shortfall_is_due_, false)) shortfall_ = taken.error();
    return admitted;
  }
}

bool Admission::admit_the_rest(Line& line, bool retry_all) {
  if (!line.rest.is_over(now_, store_.obtainable())) return false;
  bool admitted = false;
  std::size_t looked_at = 0;
  std::uint64_t enough = std::numeric_limits<std::uint64_t>::max();
  for_each_member(line.requests, [&](AllocationRequest& request) {
    if (request.leads_) return;
    looked_at += request.objects();
    if (!retry_all && unpinned() < request.hopeless_below_) {
      enough = std::min(enough, request.hopeless_below_);
    } else if (const Allocated taken = attempt(request, line); !taken) {
      enough = std::min(enough, enough_for(taken.error()));
    } else {
      admitted = true;
    }
  });
  line.rest = {Backoff::end_after(looked_at, now_), enough};
  return admitted;
}

std::uint64_t Admission::enough_for(const Shortfall& shortfall) const {
  return store_.obtainable() + std::max({shortfall.lacking, shortfall.footprint, std::uint64_t{1}});
}

// Tries the head, unless it is backing off. The result is then that of its last attempt.
Allocated Admission::try_head(Line& line) {
  Head& head = line.head;
  const bool lacks_bytes = head.shortfall.lacking > 0;
  const bool has_new_holes = store_.has_more_to_evict() ||
                             head.compactions != compactor_.passes() ||
                             (head.shortfall.is_behind_a_move() && !store_.mover().is_busy());
  if (!head.backoff.is_over(now_, store_.obtainable()) && (lacks_bytes || !has_new_holes)) {
    if (lacks_bytes) head.shortfall.lacking = head.backoff.enough - store_.obtainable();
    return tl::unexpected(head.shortfall);
  }
  AllocationRequest& request = line.requests.front();
  const Allocated taken = request.try_allocate();
  if (taken) return taken;
  head.backoff = {Backoff::end_after(request.objects(), now_), enough_for(taken.error())};
  head.shortfall = taken.error();
  head.compactions = compactor_.passes();
  return taken;
}

// Meets the request, or else sets about making room for it.
Allocated Admission::attempt(AllocationRequest& request, Line& line) {
  const Allocated taken = request.leads_ ? try_head(line) : request.try_allocate();
  const bool is_making_room = !taken && make_room(taken.error(), line);
  if (request.leads_) line.head.is_making_room = is_making_room;
  if (taken) {
    request.unlink();
    last_progress_ = now_;
  } else {
    request.hopeless_below_ = store_.obtainable() + taken.error().lacking;
  }
  return taken;
}

// Nothing is evicted for a request that would still not fit.
bool Admission::reclaim(std::uint64_t bytes) {
  return reclaimer_ != nullptr &&
         reclaimer_->reclaim(bytes, bytes - std::min(bytes, spiller_.spillable()));
}

// True if room is being made.
bool Admission::make_room(const Shortfall& shortfall, Line& line) {
  if (shortfall.is_behind_a_move()) return true;
  if (shortfall.lacking > 0)
    return reclaim(shortfall.lacking) || spiller_.make_room(shortfall.lacking);
  if (store_.has_more_to_evict()) {
    line.turn_at = std::min(line.turn_at, now_ + Compactor::kPause);
    return true;
  }
  if (shortfall.is_of_heap) return false;
  const Compactor::Progress progress = compactor_.step(shortfall.total, shortfall.footprint, now_);
  if (progress == Compactor::Progress::kStuck) {
    // Pins are in the way. If they stay, only spilling can clear a stretch between them.
    if (reclaim(1)) return true;
    const auto bytes = std::clamp<std::uint64_t>(spiller_.spillable(), 1, shortfall.footprint);
    return (line.gate.is_open() || line.head.is_making_room) && spiller_.make_room(bytes);
  }
  line.turn_at = std::min(line.turn_at, compactor_.next_step_at());
  return progress == Compactor::Progress::kMoved || line.head.is_making_room;
}

// Requests are in order of age, so only the head and those that fail are looked at.
void Admission::expire() {
  if (store_.mover().is_busy()) return;  // A request may be waiting for nothing but the move.
  for (Line& line : lines_) {
    for (auto next = line.requests.begin(); next != line.requests.end();) {
      AllocationRequest& request = *next++;
      const Time progress = request.leads_ ? line.head.last_progress : last_progress_;
      if (now_ - std::max(request.since_, progress) >= full_timeout_) {
        meet_or_fail(request, line);
      } else if (!request.leads_) {
        break;
      }
    }
  }
}

// A request that fits has only been waiting behind one that does not, so it is met instead.
void Admission::meet_or_fail(AllocationRequest& request, Line& line) {
  if (request.leads_) line.head.backoff = {};
  if (attempt(request, line) || (request.leads_ && line.head.is_making_room)) return;
  if (request.give_up()) request.unlink();
  changed_ = true;
}

bool Admission::idle() const {
  return std::ranges::all_of(lines_, [](const Line& line) { return line.requests.empty(); });
}

Time Admission::deadline() const {
  Time deadline = store_.mover().is_busy() ? compactor_.next_step_at() : kNever;
  for (const Line& line : lines_) {
    if (line.requests.empty()) continue;
    deadline = std::min({deadline, line.turn_at, line.gate.opens_at()});
  }
  return deadline;
}

std::uint64_t Admission::waiting() const {
  std::uint64_t count = 0;
  for (const Line& line : lines_) count += line.requests.size();
  return count;
}

}  // namespace plasmid
