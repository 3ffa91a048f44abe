#include "requests/put/call_booking.h"

#include <algorithm>
#include <ranges>

namespace plasmid {
namespace {

// A call begins without a node that is slow to answer, so that a dead one delays no other. If that
// node then has no room, the call begins again. It waits longer for a node that has answered
// before, or if it has further copies, which make a new beginning dearer.
constexpr Duration kLongestWaitForAnswer = std::chrono::milliseconds(250);
constexpr Duration kLeastWaitForAnswer = std::chrono::milliseconds(10);
constexpr std::size_t kMostFurtherNodes = 64;
constexpr std::uint64_t kSlices = 128;
// Each plan costs a round trip, and the view may show room that has long been taken.
constexpr std::size_t kMostPlansForReaders = 2 * Ring::kPartners;

struct CopyTaker {
  std::int64_t left() const { return room - bytes; }

  Address node;
  std::int64_t room = 0;
  std::int64_t to_spare = 0;  // The part of that which its readers do not need.
  std::int64_t bytes = 0;
};

// The emptiest partner, unless that would crowd its readers. Then the emptiest of the next few in
// line, and so on. Where all are crowded, copies stay with the partners for as long as they fit.
CopyTaker** choose_taker(std::span<CopyTaker*> line, std::int64_t bytes) {
  const auto first_few = [](auto all) { return all.first(std::min(all.size(), Ring::kPartners)); };
  for (auto rest = line; !rest.empty(); rest = rest.subspan(first_few(rest).size())) {
    CopyTaker** best = nullptr;
    for (CopyTaker*& taker : first_few(rest)) {
      const bool has_room = taker->bytes + bytes <= taker->to_spare;
      if (has_room && (best == nullptr || taker->left() > (*best)->left())) best = &taker;
    }
    if (best != nullptr) return best;
  }
  CopyTaker** best = &*std::ranges::max_element(first_few(line), {}, &CopyTaker::left);
  return (*best)->left() >= bytes ? best : &*std::ranges::max_element(line, {}, &CopyTaker::left);
}

struct CopySource {
  // False if it fits nowhere.
  bool place_slice(std::uint64_t copies) {
    const auto bytes = static_cast<std::int64_t>(std::min(left, slice));
    left -= bytes;
    bool fits = true;
    for (std::span others(line); bytes > 0 && --copies > 0 && !others.empty();
         others = others.subspan(1)) {
      CopyTaker** best = choose_taker(others, bytes);
      fits = fits && (*best)->left() >= bytes;
      (*best)->bytes += bytes;
      given[(*best)->node] += bytes;
      std::swap(*best, others.front());
    }
    return fits;
  }

  Address home;
  std::uint64_t left;
  std::uint64_t slice;
  std::vector<CopyTaker*> line{};
  std::map<Address, std::uint64_t> given{};
};

}  // namespace

CallBooking::CallBooking(CallBookings& all, Caller& caller, const wire::Book& whole,
                         std::span<const wire::HomeShare> shares, bool is_first_attempt)
    : all_(all),
      caller_(caller),
      whole_(whole),
      tell_at_(all.context_.now + all.context_.settings.full_timeout / 64) {
  if (is_first_attempt) hurries_since_ = all_.context_.now;
  all_.waiting_.emplace(whole_.call, this);
  parts_.try_emplace(kSelf);
  for (const wire::HomeShare& share : shares | std::views::take(wire::kMostNodes)) {
    parts_[all_.transfer_.peers().id_of(share.home)].bytes = std::min(share.bytes, Copy::kSizeMask);
  }
  adopt(plan_copies());
  tick();
}

CallBooking::~CallBooking() {
  all_.copying_.erase(whole_.call);
  all_.waiting_.erase(whole_.call);
  send_to_all(wire::Book::Step::kEnd);
  for (const auto& [peer, plan] : told_of_plan_) all_.transfer_.peers().send(peer, plan, {});
}

void CallBooking::lapse() {
  send_to_all(wire::Book::Step::kEnd);
  for (Part& part : parts_ | std::views::values) part.state = Part::State::kUnasked;
}

// Once the call has begun, only further copies are booked again. Other objects are simply refused.
void CallBooking::tick() {
  if (!has_begun_) tell_of_long_wait();
  for (auto& [peer, part] : parts_) {
    if (part.state != Part::State::kUnasked || (has_begun_ && part.copy_bytes == 0)) continue;
    const Address& node = all_.transfer_.peers().address(peer);
    if (peer != kSelf && all_.transfer_.roster().is_absent(node)) continue;
    if (has_begun_) part.bytes = 0;
    ask(peer, part);
    if (has_begun_) send(peer, wire::Book{whole_.call, wire::Book::Step::kBegin});
  }
}

// Jobs may each wait at a different node for room that the others hold. So a call that has waited
// for a while asks further nodes for no bytes, which shows them that its tenant is stuck.
void CallBooking::tell_of_long_wait() {
  const Context& context = all_.context_;
  if (context.now < tell_at_) return;
  tell_at_ = kNever;
  const auto first_of_tenant = std::ranges::find(
      all_.waiting_, whole_.tenant, [](const auto& entry) { return entry.second->whole_.tenant; });
  if (first_of_tenant->second != this) return;
  const Ring& ring = all_.transfer_.roster().ring();
  for (const Address& node : ring.line(context.settings.self, 0, kMostFurtherNodes)) {
    parts_.try_emplace(all_.transfer_.peers().id_of(node));
  }
}

void CallBooking::ask(PeerId peer, Part& part) {
  const Context& context = all_.context_;
  part.state = Part::State::kAsked;
  if (!has_begun_ && !part.watch) part.watch.emplace(all_.transfer_.lateness(), peer);
  const bool is_patient = part.room || whole_.copies > 1;
  part.answer_due =
      context.now + std::min(context.length_of(1), kLongestWaitForAnswer) * (is_patient ? 4 : 1);
  wire::Book book = whole_;
  book.round = ++part.round;
  book.bytes = part.bytes;
  book.copy_bytes = part.copy_bytes;
  if (peer != kSelf) book.staged_bytes = 0;
  send(peer, book);
  all_.flush_at_ = context.now;
}

// This node hears at once, since the first batch takes its room as soon as the call has begun.
void CallBooking::send(PeerId peer, const wire::Book& book) {
  if (peer != kSelf) return all_.transfer_.peers().send(peer, book);
  all_.transfer_.bookings().on_book(kSelf, book);
}

void CallBooking::send_to_all(wire::Book::Step step) {
  for (const auto& [peer, part] : parts_) {
    if (part.state == Part::State::kUnasked || part.state == Part::State::kRefused) continue;
    send(peer, wire::Book{whole_.call, step});
  }
}

// A call's first plan asks the partners, whatever the view says of them.
std::uint64_t CallBooking::room_to_spare(const Address& node, const Part& part) const {
  if (part.room) return *part.room - std::min(*part.room, part.readers_share);
  if (plans_ == 0) return all_.store_.capacity();
  const membership::Member* member = all_.transfer_.roster().view().find(node);
  if (member == nullptr || plans_ >= kMostPlansForReaders) return 0;
  return member->room() / 2;
}

// The homes take turns to give a slice of their share to the partners that have the most room left.
CallBooking::Plan CallBooking::plan_copies() const {
  Plan plan;
  if (whole_.copies == 1) return plan;
  Peers& peers = all_.transfer_.peers();
  std::map<PeerId, CopyTaker> takers;
  std::vector<CopySource> sources;
  for (const auto& [home, part] : parts_) {
    if (part.bytes == 0) continue;
    const std::uint64_t object = std::clamp<std::uint64_t>(whole_.largest, 1, part.bytes);
    sources.push_back(
        {peers.address(home), part.bytes, ((part.bytes / kSlices / object) + 1) * object});
    const Ring& ring = all_.transfer_.roster().ring();
    for (const Address& node : ring.line(peers.address(home), whole_.call, kMostFurtherNodes)) {
      const auto known = parts_.find(peers.id_of(node));
      static const Part kUnknown;
      const Part& there = known != parts_.end() ? known->second : kUnknown;
      if (!there.takes_copies) continue;
      const auto [taker, is_new] = takers.try_emplace(peers.id_of(node));
      if (is_new) {
        const auto for_copies = [&](std::uint64_t room) {
          return static_cast<std::int64_t>(room - there.bytes);
        };
        taker->second = {node, for_copies(there.room.value_or(all_.store_.capacity())),
                         for_copies(room_to_spare(node, there))};
      }
      sources.back().line.push_back(&taker->second);
    }
  }
  for (std::uint64_t turn = 0; turn < kSlices; ++turn) {
    for (CopySource& source : sources) plan.fits &= source.place_slice(whole_.copies);
  }
  for (const CopySource& source : sources) {
    for (const auto& [node, bytes] : source.given)
      plan.legs.push_back({source.home, node, 0, bytes});
  }
  return plan;
}

void CallBooking::adopt(Plan plan) {
  plan_ = std::move(plan);
  ++plans_;
  Map<PeerId, std::uint64_t> planned;
  for (const auto& leg : plan_.legs) planned[all_.transfer_.peers().id_of(leg.to)] += leg.bytes;
  for (const PeerId peer : planned | std::views::keys) parts_.try_emplace(peer);
  for (auto& [peer, part] : parts_) {
    if (std::exchange(part.copy_bytes, planned[peer]) != planned[peer]) ask(peer, part);
  }
}

// With room to spare no plan is told, so that quick partners get more.
void CallBooking::tell_plan_to(OwnerId owner, bool is_forwarded) {
  if (std::exchange(planned_for_, owner) == owner ||
      std::ranges::none_of(parts_ | std::views::values, &Part::is_crowded)) {
    return;
  }
  Peers& peers = all_.transfer_.peers();
  std::map<PeerId, std::vector<wire::CopyPlan::Leg>> by_maker;
  for (const auto& leg : plan_.legs)
    by_maker[is_forwarded ? peers.id_of(leg.home) : kSelf].push_back(leg);
  // A plan that is routed to a job's share is for the Forwarder. Any other goes to a Directory.
  const wire::CopyPlan plan{{owner, {}, is_forwarded ? RefKind::kOfJob : RefKind::kOfWorker},
                            whole_.call};
  for (const auto& [maker, legs] : by_maker) {
    told_of_plan_.emplace_back(maker, plan);
    if (is_forwarded && maker == kSelf) {
      // The batch that is being sealed is routed before a message to this node would arrive.
      caller_.on_own_plan({plan, legs});
    } else {
      for_each_part(legs, wire::kMostItems, [&](auto part) { peers.send(maker, plan, part); });
    }
  }
}

void CallBooking::on_answer(PeerId peer, const wire::In<wire::Booked>& booked) {
  using enum wire::Booked::Answer;
  const auto found = parts_.find(peer);
  if (found == parts_.end() || found->second.round != booked.round) return;
  Part& part = found->second;
  const bool is_first = !std::exchange(part.room, std::min(booked.room, Copy::kSizeMask));
  if (booked.answer == kGranted || booked.answer == kWaiting) {
    part.state = booked.answer == kGranted ? Part::State::kGranted : Part::State::kWaiting;
    if (booked.answer == kGranted) part.watch.reset();
    has_news_ = true;
    part.readers_share = std::min(booked.readers_share, Copy::kSizeMask);
    const bool is_news = is_first || (!part.is_crowded && plans_ < kMostPlansForReaders);
    part.is_crowded = *part.room < part.bytes + part.copy_bytes + part.readers_share;
    is_crowded_ = is_crowded_ || (is_news && part.copy_bytes > 0 && part.is_crowded);
  } else if (booked.answer == kRevoked) {
    ask(peer, part);
  } else if (booked.answer == kNeverFits && part.copy_bytes > 0) {
    part.takes_copies = false;
    adopt(plan_copies());
  } else {
    part.state = Part::State::kRefused;
    part.takes_copies = false;
    is_refused_ = is_refused_ || booked.answer != kNeverFits;
    caller_.on_refused({ErrorCode::kStoreFull, {booked.items.begin(), booked.items.end()}},
                       booked.answer == kDeadlocked);
  }
}

void CallBooking::on_reset(PeerId peer) {
  const auto found = parts_.find(peer);
  if (found == parts_.end() || found->second.state == Part::State::kRefused) return;
  found->second.state = Part::State::kUnasked;
  found->second.room.reset();
  if (found->second.round < 3 && !has_begun_)
    ask(peer, found->second);  // Later dials wait for a tick.
}

// Where stores are roomy, another partner can stand in for one whose answer is slow.
void CallBooking::hurry_partners() {
  const auto parts = parts_ | std::views::values;
  if (!hurries_since_ || std::ranges::any_of(parts, &Part::is_crowded) ||
      2 * std::ranges::count(parts, Part::State::kGranted, &Part::state) <= std::ssize(parts_)) {
    return;
  }
  const Time now = all_.context_.now;
  const Time due = now + std::max(now - *std::exchange(hurries_since_, {}), kLeastWaitForAnswer);
  for (Part& part : parts) {
    if (part.bytes == 0) part.answer_due = std::min(part.answer_due, due);
  }
}

Time CallBooking::flush() {
  hurry_partners();
  const Lateness& lateness = all_.transfer_.lateness();
  const auto answers_due = [&] {
    Time due = Time::min();
    for (const auto& [peer, part] : parts_) {
      if (part.state == Part::State::kAsked && part.answer_due > due && !lateness.is_silent(peer))
        due = part.answer_due;
    }
    return due;
  };
  const auto is_waiting = [&](const auto& entry) {
    return entry.second.state == Part::State::kWaiting && !lateness.is_silent(entry.first);
  };
  if (!is_refused_) {
    const Time now = all_.context_.now;
    if (answers_due() <= now && std::exchange(has_news_, false) &&
        (std::exchange(is_crowded_, false) || std::ranges::any_of(parts_, is_waiting))) {
      if (Plan plan = plan_copies(); plan.fits) adopt(std::move(plan));
    }
    const Time next_look = std::max(lateness.deadline(), now + Duration(1));
    if (const Time due = answers_due(); due > now) return std::min(due, next_look);
    if (std::ranges::any_of(parts_, is_waiting)) return next_look;
  }
  for (Part& part : parts_ | std::views::values) part.watch.reset();
  has_begun_ = true;
  if (whole_.copies > 1) all_.copying_.emplace(whole_.call, this);
  all_.waiting_.erase(whole_.call);
  send_to_all(wire::Book::Step::kBegin);
  caller_.on_begun();
  return kNever;
}

void CallBookings::on_answer(PeerId peer, const wire::In<wire::Booked>& booked) {
  const auto begun = copying_.find(booked.call);
  if (begun != copying_.end() && booked.answer == wire::Booked::Answer::kBeganTooSoon) {
    return begun->second->caller_.on_lost();
  }
  const auto found = waiting_.find(booked.call);
  if (found == waiting_.end()) return;
  found->second->on_answer(peer, booked);
  flush_at_ = context_.now;
}

void CallBookings::on_reset(PeerId peer) {
  for (CallBooking* booking : copying_ | std::views::values) booking->on_reset(peer);
  for (CallBooking* booking : waiting_ | std::views::values) {
    booking->on_reset(peer);
    flush_at_ = context_.now;
  }
}

void CallBookings::flush() {
  if (context_.now < flush_at_) return;
  flush_at_ = kNever;
  for (auto next = waiting_.begin(); next != waiting_.end();) {
    const Time again = (next++)->second->flush();
    flush_at_ = std::min(flush_at_, again);
  }
}

}  // namespace plasmid
