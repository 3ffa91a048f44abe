#include "store/admission.h"

#include <algorithm>
#include <limits>

namespace plasmid {
namespace {

constexpr Duration kFirstPatience = std::chrono::milliseconds(20);
constexpr std::uint64_t kShareToSlipPast = 256;
constexpr Duration kLongestOutranked = std::chrono::seconds(1);
// One release can make room for hundreds of gathers.
constexpr std::size_t kMostObjectsInRound = 65536;

}  // namespace

bool Admission::is_clear_for(Rank rank) const {
  return !has_unfinished_ && overdue_line() == nullptr &&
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
  if (!is_clear_for(rank) || !ask(request)) queue(request, rank);
}

void Admission::submit_for_worker(AllocationRequest& request, std::uint64_t bytes) {
  const std::uint64_t allowance = store_.capacity() / kShareToSlipPast;
  const bool may_slip =
      !is_clear_for(Rank::kWorker) && bytes <= allowance / 4 && slipped_past_ + bytes <= allowance;
  if (!may_slip) return submit(request, Rank::kWorker);
  slipped_past_ += bytes;
  if (!ask(request)) queue(request, Rank::kWorker);
}

// No second pin of a copy slips past a head that it is in the way of, or readers that overlap would
// never let go.
void Admission::submit_local_read(AllocationRequest& request, std::uint64_t bytes,
                                  std::uint64_t shared_bytes) {
  const auto waits = [this](const Line& line) {
    return line.is_closed() && awaits_pins(line.head);
  };
  if (std::ranges::any_of(lines_, waits)) bytes += shared_bytes;
  if (bytes > 0) return submit_for_worker(request, bytes);
  if (!ask(request)) queue(request, Rank::kWorker);
}

void Admission::queue(AllocationRequest& request, Rank rank) {
  request.since_ = now_;
  request.epoch_ = store_.begin_epoch();
  request.leads_ = false;
  request.hopeless_below_ = 0;
  Line& line = lines_[static_cast<std::size_t>(rank)];
  if (line.requests.empty()) {
    line.gate = {};
    line.head = {};
    line.rest = {};
    line.awaits_pins = false;
    line.turn_at = now_ + kBetweenTurns;
  }
  line.requests.push_back(request);
  changed_ = true;
}

void Admission::retry(AllocationRequest& request) {
  if (request.is_unfinished_ || !ask(request)) return;
  request.unlink();
  changed_ = true;
}

Allocated Admission::ask(AllocationRequest& request) {
  Allocated taken = request.try_allocate();
  request.is_unfinished_ = !taken && taken.error().is_unfinished;
  has_unfinished_ = has_unfinished_ || request.is_unfinished_;
  return taken;
}

// What an attempt takes and gives back is no change, or a hopeless one would repeat for ever.
void Admission::begin_round() {
  met_in_round_ = 0;
  if (!has_unfinished_) return;
  const auto is_unfinished = [](const auto& request) { return request.is_unfinished_; };
  changed_ = changed_ || store_.releases() != releases_seen_;
  for (Line& line : lines_) {
    const auto first = std::ranges::find_if(line.requests, is_unfinished);
    if (first == line.requests.end()) continue;
    continue_attempt(*first, line);
    break;
  }
  releases_seen_ = store_.releases();
  has_unfinished_ = std::ranges::any_of(
      lines_, [&](const Line& line) { return std::ranges::any_of(line.requests, is_unfinished); });
}

void Admission::continue_attempt(AllocationRequest& request, Line& line) {
  const Attempt result = attempt(request, line);
  if (request.is_unfinished_) return;
  if (result.taken) {
    changed_ = true;
    if (request.leads_ && !line.requests.empty()) start_with_new_head(line, true);
    return;
  }
  if (request.leads_) {
    note_failure_of_head(line, result.taken.error());
  } else if (result.taken.error().is_out_of_date()) {
    line.rest = {};
    changed_ = true;
  } else {
    line.rest.enough = std::min(line.rest.enough, enough_for(result.taken.error()));
  }
  if (std::exchange(request.is_last_try_, false)) fail_unless_excused(request, line, result);
}

bool Admission::admit_waiting() {
  if (has_unfinished_) return false;
  const Store::News news = store_.take_news();
  changed_ = changed_ || store_.releases() != releases_seen_;
  if (!idle()) {
    const Epoch unpinned = spiller_.can_spill() ? news.unpinned : Store::News::kNone;
    log_.note(std::min({news.released, unpinned, news.progressed}), now_);
  }
  const Line* overdue = overdue_line();
  bool admitted = false;
  bool outranked = false;
  for (Line& line : lines_) {
    if (line.requests.empty()) {
      line.clock.stop();
      continue;
    }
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
    note_stall_if_due(line);
    changed_ = changed_ || line.requests.empty();
    outranked = outranked || line.is_closed();
  }
  // The lines that yielded to an overdue one get their chance as soon as it is no longer overdue.
  const bool is_overdue = overdue_line() != nullptr;
  changed_ = was_overdue_ && !is_overdue;
  if (idle()) compactor_.stop();
  was_overdue_ = is_overdue;
  store_.set_reads_renew(!awaits_only_frees());
  releases_seen_ = store_.releases();
  if (std::exchange(expiry_is_due_, false)) fail_expired();
  return admitted || changed_;
}

// Then a primary is in the way from when it took its room until it is freed, however it is read.
bool Admission::awaits_only_frees() const {
  return !spiller_.can_spill() && std::ranges::all_of(lines_, [](const Line& line) {
    return line.requests.empty() || line.head.shortfall.lacking > 0;
  });
}

void Admission::close(Line& line, Duration patience) {
  line.gate.close(now_, store_.begin_epoch(),
                  std::max(std::min(patience, full_timeout_ / 2), kFirstPatience));
  slipped_past_ = 0;
  ++closings_;
  if (is_for_workers(line)) shortfall_is_due_ = false;
}

// Views that overlap never leave their copy unpinned, so only their own ends can tell a gate how
// patient to be. A view that began after the gate had closed and opened again says nothing of that.
void Admission::on_shared_use_ended(bool could_yield, std::uint16_t began_at) {
  for (Line& line : lines_) {
    if (line.requests.empty()) continue;
    const bool is_in_way =
        line.head.shortfall.footprint > 0 || (awaits_pins(line.head) && could_yield);
    const bool holds_up_readers = is_for_workers(line) || line.head.is_overdue;
    if (!is_in_way || !holds_up_readers || now_ - line.clock.last_progress() >= full_timeout_)
      continue;
    if (began_at != closings_ || !line.gate.is_open()) line.gate.on_draining(now_);
  }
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

// `has_moved_up` is set if the last head was met, so that waiting behind it was of use.
void Admission::start_with_new_head(Line& line, bool has_moved_up) {
  AllocationRequest& request = line.requests.front();
  const Time progress = has_moved_up ? now_ : last_progress(request, line);
  request.leads_ = true;
  line.head = {.overdue_at = is_for_workers(line) ? kNever : now_ + kLongestOutranked};
  close(line, kFirstPatience);
  if (has_moved_up) {
    line.clock.start(store_, progress, obtainable_by_spilling(), now_);
  } else {
    line.clock.take_over(store_, request.epoch_, progress, obtainable_by_spilling(), now_);
  }
  changed_ = true;
}

Time Admission::last_progress(const AllocationRequest& request, const Line& line) const {
  const Time own = request.leads_ ? request.since_ : log_.last_before(request.epoch_);
  return std::max({request.since_, own, line.clock.last_progress()});
}

// A primary that loses its last pin is of use only if it can be spilled, or has to be moved.
WaitClock::Sight Admission::sight_for(const Line& line, const Store::News& news) const {
  const bool lacks_bytes = line.head.shortfall.lacking > 0;
  const bool can_use_idle = !lacks_bytes || spiller_.can_spill();
  return {.released = std::min(news.released, can_use_idle ? news.unpinned : Store::News::kNone),
          .progressed = news.progressed,
          .available = obtainable_by_spilling(),
          .needed = lacks_bytes ? line.requests.front().hopeless_below_ : 0,
          .is_making_room = line.head.is_making_room,
          .can_spill = spiller_.can_spill()};
}

// Brings the line up to date with what has become of the memory that its head waits for.
void Admission::follow(Line& line, const Store::News& news, bool outranked) {
  if (!line.requests.front().leads_) return start_with_new_head(line, false);
  Head& head = line.head;
  if (has_lull(line)) follow_lull(head);
  const WaitClock::Sight sight = sight_for(line, news);
  const WaitClock::Drain drain = line.clock.follow(sight, now_);
  if (outranked) head.is_making_room = false;
  // An overdue line closes again now and then, since the memory may have changed hands while it was
  // open. A head that has outlasted its timeout is a push, which then gets a fresh try.
  const bool has_stalled = now_ - line.clock.last_progress() >= full_timeout_;
  if (now_ >= head.overdue_at) {
    close(line, kFirstPatience);
    if (head.is_overdue && has_stalled) line.clock.start(store_, now_, sight.available, now_);
    head.is_overdue = true;
    head.overdue_at = now_ + kLongestOutranked + 3 * full_timeout_;
  }
  // Nobody is held up for the sake of newer memory whose release would not be enough.
  const bool is_newer_draining =
      drain == WaitClock::Drain::kNewer || line.gate.waits_for(sight.released);
  if (drain == WaitClock::Drain::kOlder ||
      (is_newer_draining && !has_stalled && line.clock.could_fit(sight))) {
    line.gate.on_draining(now_);
  }
  if (line.gate.is_due_to_close(now_)) return close(line, 2 * line.gate.patience());
  if (line.gate.is_due_to_open(now_)) open(line);
}

bool Admission::admit_heads(Line& line) {
  for (bool admitted = false;; admitted = true) {
    if (line.requests.empty()) return admitted;
    if (admitted) start_with_new_head(line, true);
    if (is_put_off(line)) return admitted;
    const Allocated taken = attempt(line.requests.front(), line).taken;
    if (taken) continue;
    if (!taken.error().is_unfinished) note_failure_of_head(line, taken.error());
    return admitted;
  }
}

void Admission::note_failure_of_head(const Line& line, const Shortfall& shortfall) {
  if (is_for_workers(line) && std::exchange(shortfall_is_due_, false)) shortfall_ = shortfall;
}

bool Admission::admit_the_rest(Line& line, bool retry_all) {
  if (!line.rest.is_over(now_, store_.obtainable())) return false;
  bool admitted = false;
  std::size_t looked_at = 0;
  std::uint64_t enough = std::numeric_limits<std::uint64_t>::max();
  for_each_member(line.requests, [&](AllocationRequest& request) {
    if (request.leads_ || is_put_off(line)) return;
    looked_at += request.objects();
    if (!retry_all && unpinned() < request.hopeless_below_) {
      enough = std::min(enough, request.hopeless_below_);
    } else if (const Allocated taken = attempt(request, line).taken; !taken) {
      if (!request.is_unfinished_) enough = std::min(enough, enough_for(taken.error()));
    } else {
      admitted = true;
    }
  });
  line.rest = is_put_off(line) ? Backoff{} : Backoff{Backoff::end_after(looked_at, now_), enough};
  return admitted;
}

// True if this round has met its share of requests. The line then has a turn in the next.
bool Admission::is_put_off(Line& line) const {
  if (met_in_round_ < kMostObjectsInRound) return false;
  line.turn_at = now_;
  return true;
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
                             head.shortfall.is_out_of_date();
  AllocationRequest& request = line.requests.front();
  if (!request.is_unfinished_ && !head.backoff.is_over(now_, store_.obtainable()) &&
      (lacks_bytes || !has_new_holes)) {
    if (lacks_bytes) head.shortfall.lacking = head.backoff.enough - store_.obtainable();
    return tl::unexpected(head.shortfall);
  }
  const Allocated taken = ask(request);
  if (taken || request.is_unfinished_) return taken;
  head.backoff = {Backoff::end_after(request.objects(), now_), enough_for(taken.error())};
  head.shortfall = taken.error();
  head.compactions = compactor_.passes();
  return taken;
}

// Meets the request, or else sets about making room for it.
Admission::Attempt Admission::attempt(AllocationRequest& request, Line& line) {
  const Allocated taken = request.leads_ ? try_head(line) : ask(request);
  if (request.is_unfinished_) return {taken, false};
  const bool is_making_room = !taken && make_room(taken.error(), line, request.leads_);
  if (request.leads_) line.head.is_making_room = is_making_room;
  if (taken) {
    met_in_round_ += request.objects();
    request.unlink();
  } else {
    request.hopeless_below_ = store_.obtainable() + taken.error().lacking;
    if (!is_making_room && pins_hold(taken.error().lacking)) line.awaits_pins = true;
  }
  return {taken, is_making_room};
}

// Nothing is evicted for a request that would still not fit.
bool Admission::reclaim(std::uint64_t bytes, const Shortfall& shortfall) {
  const std::uint64_t least =
      shortfall.is_of_heap ? 0 : bytes - std::min(bytes, spiller_.spillable());
  return reclaimer_ != nullptr && reclaimer_->reclaim(bytes, least);
}

bool Admission::shelters_hold(const Shortfall& shortfall) const {
  return store_.sheltered_bytes() > 0 && shortfall.lacking <= store_.sheltered_bytes();
}

// True if room is being made.
bool Admission::make_room(const Shortfall& shortfall, Line& line, bool leads) {
  if (shortfall.is_out_of_date()) return true;
  if (awaited_cache() > 0 && shelters_hold(shortfall) && !store_.has_more_to_evict()) {
    line.turn_at = std::min(line.turn_at, std::max(answers_due_at_, now_ + Compactor::kPause));
    return true;
  }
  if (shortfall.lacking > 0)
    return reclaim(shortfall.lacking, shortfall) || spiller_.make_room(shortfall.lacking);
  if (store_.has_more_to_evict()) {
    line.turn_at = std::min(line.turn_at, now_ + Compactor::kPause);
    return true;
  }
  return shortfall.is_of_heap ? reclaim(1, shortfall) : join_holes(shortfall, line, leads);
}

bool Admission::join_holes(const Shortfall& shortfall, Line& line, bool leads) {
  const bool was_making_room = leads && line.head.is_making_room;
  if (was_making_room && spiller_.is_writing()) return true;  // Its pins would be in the way.
  const Compactor::Progress progress = compactor_.step(shortfall.total, now_);
  if (progress != Compactor::Progress::kStuck) {
    line.turn_at = std::min(line.turn_at, compactor_.next_step_at());
    return progress == Compactor::Progress::kMoved || was_making_room;
  }
  // Too much of what is free lies in pages that pinned copies share.
  if (reclaim(1, shortfall)) return true;
  const auto bytes = std::clamp<std::uint64_t>(spiller_.spillable(), 1, shortfall.footprint);
  return (line.gate.is_open() || was_making_room) && spiller_.make_room(bytes);
}

bool Admission::idle() const {
  return std::ranges::all_of(lines_, [](const Line& line) { return line.requests.empty(); });
}

Time Admission::deadline() const {
  if (has_unfinished_) return now_;
  Time deadline = kNever;
  for (const Line& line : lines_) {
    if (line.requests.empty()) continue;
    deadline = std::min({deadline, line.turn_at, line.gate.opens_at(), stalls_at(line)});
  }
  return deadline;
}

std::uint64_t Admission::waiting() const {
  std::uint64_t count = 0;
  for (const Line& line : lines_) count += line.requests.size();
  return count;
}

}  // namespace plasmid
