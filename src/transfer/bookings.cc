#include "transfer/bookings.h"

#include <algorithm>
#include <ranges>

namespace plasmid {
namespace {

using BookingAnswer = wire::Booked::Answer;

constexpr std::size_t kMostBookings = 65536;
// Views end and tenants fall idle without any event that the line would hear of.
constexpr Duration kBetweenLooks = std::chrono::milliseconds(20);
constexpr Duration kFirstClosure = std::chrono::milliseconds(50);
constexpr std::uint64_t kStoreOverTinyPut = 1024;
// A small share, such as a task's result, need not leave room for a large reader. It could not
// crowd that reader out by much, and its job may be about to end.
constexpr std::uint64_t kMostLeftForEachByte = 16;

std::uint64_t excess(std::uint64_t bytes, std::uint64_t over) {
  return bytes - std::min(bytes, over);
}

}  // namespace

// The memory of primaries that are not on disk. The first bound counts an adopted object twice, and
// the second includes pinned cache.
std::uint64_t Bookings::kept() const {
  return std::min(excess(store_.primary_bytes(), spill_file_.used()),
                  store_.capacity() - store_.obtainable());
}

// For more primaries, once all views have ended and the spill file is full.
std::uint64_t Bookings::room() const {
  return excess(store_.capacity() + spill_file_.room(), kept() + unsaved_ + passing_);
}

// About the cache that is pinned.
std::uint64_t Bookings::viewed() const {
  return excess(store_.capacity() - store_.obtainable(),
                kept() + unsaved_ + passing_ + store_.staged_bytes());
}

Bookings::Place Bookings::place_of(const Booking& booking) const {
  return {booking.asked.began_at_ns, peers_.address(booking.peer), booking.asked.call};
}

bool Bookings::on_book(PeerId peer, const wire::Book& book) {
  if (book.step > wire::Book::Step::kEnd) return false;
  const auto found = bookings_.find({peer, book.call});
  if (book.step == wire::Book::Step::kAsk) {
    if (bookings_.size() < kMostBookings || found != bookings_.end()) ask(peer, book);
  } else if (found != bookings_.end()) {
    book.step == wire::Book::Step::kBegin ? begin(found->second) : erase(found->second);
  }
  return true;
}

void Bookings::ask(PeerId peer, const wire::Book& book) {
  const auto [entry, is_new] = bookings_.try_emplace({peer, book.call}, detector_, peer);
  Booking& booking = entry->second;
  if (booking.state == State::kBegun) return;
  if (is_new) booking.since = booking.progress_at = context_.now;
  if (!is_new) line_.erase(place_of(booking));
  booking.asked = book;
  booking.state = State::kWaiting;
  booking.told_room.reset();
  line_.emplace(place_of(booking), &booking);
  has_changed_ = true;
  const std::uint64_t limit = store_.capacity() + spill_file_.limit();
  if (book.bytes > limit || book.copy_bytes > limit - book.bytes) {
    return refuse(booking, BookingAnswer::kNeverFits);
  }
  booking.whole_share = booking.share();
  booking.asked.staged_bytes = std::min(book.staged_bytes, limit - booking.share());
  booking.asked.largest = std::min(book.largest, limit);
}

// A caller does not wait long for an answer, so one that has begun may not have had any.
void Bookings::begin(Booking& booking) {
  if (booking.state == State::kBegun) return;
  if (booking.state == State::kWaiting && context_.now >= rest_until_) serve_line();
  if (booking.state == State::kWaiting && booking.total() > spare_for(booking.asked.tenant)) {
    answer(booking, BookingAnswer::kBeganTooSoon);
    return erase(booking);
  }
  line_.erase(place_of(booking));
  booking.state = State::kBegun;
  booking.has_passed = head_ && *head_ < place_of(booking);
  count_booked(booking, static_cast<std::int64_t>(booking.total()));
  granted_ = excess(granted_, booking.total());
  has_changed_ = true;
}

void Bookings::count_booked(const Booking& booking, std::int64_t bytes) {
  booked_ += bytes;
  if (booking.asked.is_for_draft != 0) for_drafts_ += bytes;
}

void Bookings::erase(Booking& booking) {
  if (booking.state == State::kBegun) {
    count_booked(booking, -static_cast<std::int64_t>(booking.total()));
    admission_.note_change();
  } else {
    line_.erase(place_of(booking));
  }
  bookings_.erase({booking.peer, booking.asked.call});
  has_changed_ = true;
}

void Bookings::on_reset(PeerId peer) {
  auto next = bookings_.lower_bound({peer, 0});
  while (next != bookings_.end() && next->second.peer == peer) erase((next++)->second);
}

bool Bookings::take(PeerId peer, wire::CallNumber call, wire::Tenant tenant, std::uint64_t bytes,
                    std::uint64_t staged) {
  const auto found = bookings_.find({peer, call});
  Booking* booking =
      found != bookings_.end() && found->second.state == State::kBegun ? &found->second : nullptr;
  const std::uint64_t booked = booking != nullptr ? std::min(bytes, booking->asked.bytes) : 0;
  if (bytes > booked && bytes - booked > spare_for(tenant)) return false;
  if (booking == nullptr && staged > 0 && booked_ + bytes + staged > room()) return false;
  if (booking != nullptr) {
    booking->asked.bytes -= booked;
    count_booked(*booking, -static_cast<std::int64_t>(booked));
  }
  if (bytes > 0) tenants_.note_save(tenant, booking != nullptr ? booking->whole_share : 0);
  if (head_ && (booking == nullptr || booking->has_passed)) tenants_.note_pass(tenant, bytes);
  return true;
}

bool Bookings::take_for_copy(OwnerId owner, std::uint64_t bytes) {
  if (booked_ < bytes) return false;
  const wire::Tenant tenant = tenants_.tenant_of(owner);
  // An offer does not name its call. A draft is one object, so its booking is for that size alone,
  // and for the last of that size to come.
  Booking* chosen = nullptr;
  for (Booking& booking : bookings_ | std::views::values) {
    const wire::Book& left = booking.asked;
    if (booking.state != State::kBegun || left.tenant != tenant || left.copy_bytes < bytes ||
        (left.is_for_draft != 0 && left.largest != bytes)) {
      continue;
    }
    chosen = &booking;
    if (left.is_for_draft == 0) break;
  }
  if (chosen == nullptr) return false;
  chosen->asked.copy_bytes -= bytes;
  count_booked(*chosen, -static_cast<std::int64_t>(bytes));
  tenants_.note_save(tenant, chosen->whole_share);
  if (chosen->has_passed) tenants_.note_pass(tenant, bytes);
  return true;
}

// While the store is three quarters empty, no call that is small enough to go without a booking
// could reach the readers' room.
std::uint64_t Bookings::spare_for(wire::Tenant tenant) {
  if (is_closed()) return 0;
  const std::uint64_t unpromised = excess(room(), booked_ + granted_);
  if (unpromised >= tenants_.most_need() * 3 / 2) return unpromised;
  return excess(unpromised, tenants_.room_for_others_than(tenant));
}

std::uint64_t Bookings::overdraft(std::uint64_t bytes) const {
  if (is_closed() && bytes > store_.capacity() / kStoreOverTinyPut) return bytes;
  return booked_ == 0 ? 0 : excess(booked_ + bytes, room());
}

void Bookings::answer(Booking& booking, BookingAnswer answer) {
  booking.told_room = booking.room;
  booking.told_at = context_.now;
  peers_.send(booking.peer,
              wire::Booked{booking.asked.call, booking.asked.round, answer, 0, booking.room,
                           admission_.readers_share()},
              {});
}

void Bookings::refuse(Booking& booking, BookingAnswer why) {
  refusals_.push_back({booking.peer,
                       {booking.asked.call, booking.asked.round, why},
                       booking.total(),
                       kept(),
                       booking.for_readers});
  erase(booking);
}

std::vector<Bookings::Refusal> Bookings::flush() {
  if (line_.empty()) {
    if (std::exchange(head_, {})) admission_.note_change();
    granted_ = 0;
  } else if (context_.now >= rest_until_ &&
             (has_changed_ || room() != room_seen_ || context_.now >= look_again_at_)) {
    serve_line();
    end_hopeless_waits();
  }
  return std::exchange(refusals_, {});
}

Time Bookings::deadline() const {
  if (!refusals_.empty()) return context_.now;
  if (line_.empty()) return kNever;
  return std::max(rest_until_, has_changed_ ? context_.now : look_again_at_);
}

std::uint64_t Bookings::waiting() const {
  return std::ranges::count(line_ | std::views::values, State::kWaiting, &Booking::state);
}

bool Bookings::has_waited_in_vain(Duration length) const {
  return std::ranges::any_of(line_ | std::views::values, [&](const Booking* booking) {
    return booking->state == State::kWaiting && context_.now - booking->progress_at >= length;
  });
}

// Shares the room out afresh, oldest call first. A revoked call may have begun meanwhile, so its
// room goes to another only once it has answered.
void Bookings::serve_line() {
  tenants_.survey();
  ReadersRoom readers = tenants_.readers_room();
  const auto expect_readers = [&](const Booking& booking) {
    if (booking.whole_share == 0) return;
    readers.add(booking.asked.tenant, tenants_.presumed_need(booking.whole_share));
  };
  under_way_ = 0;
  for (const Booking& booking : bookings_ | std::views::values) {
    if (booking.state != State::kBegun) continue;
    expect_readers(booking);
    if (!booking.has_passed && booking.asked.is_for_draft == 0) under_way_ += booking.whole_share;
  }
  granted_ = 0;
  std::uint64_t revoked = 0;
  bool is_behind_head = false;
  std::vector<Booking*> deserving;
  for (Booking* booking : line_ | std::views::values) {
    measure(*booking, booked_ + granted_, readers);
    const bool waits = booking->state == State::kWaiting;
    const bool is_held_back = waits && is_behind_head && is_closed();
    if (booking->total() == 0 || (booking->lacking == 0 && !is_held_back)) {
      granted_ += booking->total();
      expect_readers(*booking);
      if (waits) deserving.push_back(booking);
    } else if (!waits) {
      if (booking->state == State::kGranted) answer(*booking, BookingAnswer::kRevoked);
      booking->state = State::kRevoked;
      revoked += booking->total();
    } else if (!std::exchange(is_behind_head, true)) {
      follow_head(*booking);
    }
  }
  if (!is_behind_head) head_.reset();
  const std::uint64_t left = excess(room(), booked_ + granted_ + revoked);
  for (Booking* booking : deserving) {
    if (revoked > 0 && left <= readers.for_others_than(booking->asked.tenant)) continue;
    booking->state = State::kGranted;
    answer(*booking, BookingAnswer::kGranted);
  }
  tell_the_waiting();
  has_changed_ = false;
  room_seen_ = room();
  rest_until_ = Backoff::end_after(bookings_.size() / 4, context_.now);
  look_again_at_ = context_.now + kBetweenLooks;
}

// Further copies could go elsewhere, so their callers are kept told of the room.
void Bookings::tell_the_waiting() {
  for (Booking* booking : line_ | std::views::values) {
    const bool has_news = booking->asked.copies > 1 && booking->told_room != booking->room &&
                          context_.now >= booking->told_at + context_.length_of(1) / 4;
    if (booking->state == State::kRevoked || (booking->told_room && !has_news)) continue;
    const bool waits = booking->state == State::kWaiting;
    answer(*booking, waits ? BookingAnswer::kWaiting : BookingAnswer::kGranted);
  }
}

// Works out what the booking could have once `ahead` bytes have gone to others.
void Bookings::measure(Booking& booking, std::uint64_t ahead, const ReadersRoom& readers) {
  const wire::Book& asked = booking.asked;
  std::uint64_t for_readers = booking.share() > 0 ? readers.for_others_than(asked.tenant) : 0;
  // Readers that have not come by now must not make the call fail.
  const Duration half = context_.settings.full_timeout / 2;
  const auto has_read = [&](const auto& entry) {
    return entry.second.read_at >= context_.now - half;
  };
  if (context_.now >= booking.since + half && std::ranges::none_of(tenants_.all(), has_read)) {
    for_readers = 0;
  }
  for_readers = std::min(for_readers,
                         std::max(tenants_.least_need(), kMostLeftForEachByte * booking.share()));
  booking.for_readers = for_readers;
  // A call that is alone may stage its batches in its own share, before it fills that.
  const std::uint64_t staged = excess(asked.staged_bytes, ahead == 0 ? asked.bytes : 0);
  const std::uint64_t alone = excess(room(), std::max(for_readers, staged));
  // A spill file takes only whole objects, and room must be left to read one back. A call that is
  // alone may try its luck.
  const bool may_waste = ahead > 0 && spill_file_.limit() > 0;
  const std::uint64_t waste =
      may_waste ? 2 * std::max(asked.largest, admission_.largest_spilled()) : 0;
  booking.room = excess(alone, ahead + waste);
  booking.lacking = std::max(excess(booking.share(), booking.room),
                             excess(ahead + booking.share() + staged, room()));
  if (context_.draining) booking.lacking = 0;  // Its objects will be refused, or passed on.

  // It makes progress while it only waits its turn, or for older calls that are still saving, or
  // when there is more room than ever.
  const std::uint64_t in_turn = booking.share() + for_drafts_;
  if ((in_turn <= alone && in_turn + staged <= room()) || booking.lacking <= under_way_ ||
      room() > booking.most_room) {
    booking.most_room = room();
    booking.progress_at = context_.now;
  }
}

// Younger calls that fit pass the head, until it would fit but for them. The line is then closed
// for as long as their room keeps coming back. They may free it only after another call, so the
// line opens again for as long as it has waited in vain, and then closes with twice the patience.
// Workers may be slower than that, so the line stays closed for the second half of the head's time.
void Bookings::follow_head(Booking& head) {
  if (std::exchange(head_, place_of(head)) != place_of(head)) {
    tenants_.forget_passes();
    closed_until_ = Time::min();
    patience_ = kFirstClosure / 2;
  }
  std::uint64_t passed = tenants_.passed_bytes() + passing_;
  for (const Booking& booking : bookings_ | std::views::values) {
    if (booking.has_passed) passed += booking.total();
  }
  if (passed == 0 || head.lacking > passed + std::min(passed, head.for_readers)) return;
  const Duration half = context_.settings.full_timeout / 2;
  if (context_.now >= head.progress_at + half && patience_ != half) {
    patience_ = half;
  } else if (context_.now >= closed_until_ + patience_) {
    patience_ = std::min(2 * patience_, half / 2);
  } else if (!is_closed() || head.lacking >= least_lacking_) {
    return;
  }
  least_lacking_ = head.lacking;
  closed_until_ = context_.now + patience_;
}

void Bookings::end_hopeless_waits() {
  const Duration full_timeout = context_.settings.full_timeout;
  std::vector<Booking*> expired;
  Time last_progress = Time::min();
  for (Booking* booking : line_ | std::views::values) {
    if (booking->state != State::kWaiting) continue;
    const bool is_excused = is_closed() && head_ == place_of(*booking);
    if (context_.now - booking->progress_at >= full_timeout && !is_excused) {
      expired.push_back(booking);
    }
    if (is_stuck(*booking)) last_progress = std::max(last_progress, booking->progress_at);
  }
  if (context_.now < verdict_at_ + grace()) return;  // The last victim may be freeing its room.
  const bool has_stalled = last_progress != Time::min() && context_.now >= last_progress + grace();
  if (!has_stalled && expired.empty()) return;
  if (Booking* victim = choose_victim(!expired.empty())) {
    verdict_at_ = context_.now;
    return refuse(*victim, BookingAnswer::kDeadlocked);
  }
  for (Booking* booking : expired) refuse(*booking, BookingAnswer::kTimedOut);
}

// Tenants that hold room and wait for more are in a deadlock if nobody else could make room for any
// of them. The youngest then fails. A wait that has timed out need not be so sure of the others.
Bookings::Booking* Bookings::choose_victim(bool has_timed_out) {
  std::map<wire::Tenant, Booking*> stuck;
  for (Booking* booking : line_ | std::views::values) {
    if (is_stuck(*booking)) stuck[booking->asked.tenant] = booking;
  }
  std::uint64_t of_stuck = 0;
  std::uint64_t of_running = unsaved_ + passing_ + booked_ + viewed();
  for (const auto& [tenant, record] : tenants_.all()) {
    if (stuck.contains(tenant)) {
      of_stuck += record.held;
    } else if (!record.is_lasting) {
      of_running += record.held;
    }
  }
  const auto holds_much = [&](wire::Tenant tenant) {
    return stuck.contains(tenant) && tenants_.held_by(tenant) > of_stuck / stuck.size() / 8;
  };
  Booking* youngest = nullptr;
  for (const auto& [tenant, booking] : stuck) {
    if (holds_much(tenant) && (youngest == nullptr || booking->asked.tenant_made_at_ns >
                                                          youngest->asked.tenant_made_at_ns)) {
      youngest = booking;
    }
  }
  bool would_help = false;
  for (const Booking* booking : line_ | std::views::values) {
    if (booking->state != State::kWaiting || !is_stuck(*booking)) continue;
    if (booking->lacking <= of_running && !has_timed_out) return nullptr;
    const wire::Tenant tenant = booking->asked.tenant;
    would_help = would_help || (holds_much(tenant) && tenant != youngest->asked.tenant &&
                                booking->lacking <= of_stuck - tenants_.held_by(tenant));
  }
  return would_help ? youngest : nullptr;
}

}  // namespace plasmid
