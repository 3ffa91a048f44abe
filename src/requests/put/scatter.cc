#include "requests/put/scatter.h"

#include <algorithm>

#include "jobs/jobs.h"
#include "requests/worker.h"

namespace plasmid {
namespace {

// To probe hundreds of homes throughout a call takes a tenth of a producer's time.
constexpr std::size_t kMostWatchedInCalm = 32;

// As if the call went slower than any link on which turns matter, so that it is seldom overdue and
// ahead of shorter ones.
Time due_of(std::span<const wire::HomeShare> shares, const Context& context) {
  constexpr std::uint64_t kBytesInMillisecond = 16 * kKiB;
  constexpr std::uint64_t kBudgetOverLargeShare = 64;
  std::uint64_t all = 0;
  bool has_large_share = false;
  for (const wire::HomeShare& share : shares) {
    if (share.home == context.settings.self) continue;
    all += std::min(share.bytes, Layout::kLargestObject - all);
    has_large_share |= share.bytes >= context.settings.inflight_bytes / kBudgetOverLargeShare;
  }
  if (!has_large_share) return Time::min();
  return context.now + std::chrono::milliseconds(all / kBytesInMillisecond);
}

}  // namespace

Scatter::Scatter(Worker& worker, wire::Tag tag, const wire::In<wire::Scatter>& scatter)
    : Request(worker, tag),
      is_for_draft_(scatter.is_for_draft != 0),
      is_in_job_(scatter.job != JobId{}),
      due_(due_of(scatter.items, context_)) {
  const std::size_t homes = scatter.items.size();
  const bool may_put_off = is_in_job_ && homes > kMostWatchedInCalm && homes <= wire::kMostNodes;
  for (const wire::HomeShare& share : scatter.items) {
    if (share.home == context_.settings.self) continue;
    const bool waits = may_put_off && transfer_.roster().view().find(share.home) != nullptr;
    waits ? unwatched_.push_back(share.home) : watchlist_.add_node(share.home);
  }
}

// A job's scatter passes over a member that is late. It needs a verdict only if too few are left,
// and some node is then suspect. The others get no later timeout than that one.
void Scatter::watch_all_if_any_is_suspect() {
  Detector& detector = transfer_.detector();
  if (detector.suspects().empty() && detector.failing().empty()) return;
  for (const Address& home : std::exchange(unwatched_, {})) {
    watchlist_.add_node(home);
    detector.probe_now({transfer_.peers().id_of(home)}, Detector::kMostLate);
  }
}

void Scatter::start() {
  worker_.tools().ticking.push_back(*this);
  attempt(worker_.handling().as<wire::Scatter>().value());
}

void Scatter::attempt(const wire::In<wire::Scatter>& scatter) {
  booking_.reset();
  holding_.clear();
  is_answered_ = false;
  if (scatter.booking == wire::Scatter::Booking::kNever) return;
  WorkerTools& tools = worker_.tools();
  number_ = tools.call_bookings.next_number();
  tenant_ = wire::tenant_of(scatter.job, worker_.id());
  const auto copies = std::clamp<std::uint32_t>(scatter.copies, 1, wire::kMostCopies);
  const std::uint64_t small = transfer_.bookings().spare_for(tenant_) / kRoomOverSmallShare;
  const auto is_small = [&](const wire::HomeShare& share) { return share.bytes <= small / copies; };
  if (scatter.booking == wire::Scatter::Booking::kIfLarge &&
      std::ranges::all_of(scatter.items, is_small)) {
    return;
  }
  const wire::JobInfo* job = tools.jobs->ledger().living(scatter.job);
  const wire::Book whole{.call = number_,
                         .copies = copies,
                         .tenant_made_at_ns = job != nullptr && job->id != kStandingJob
                                                  ? job->made_at_ns
                                                  : scatter.connected_at_ns,
                         .began_at_ns = scatter.began_at_ns,
                         .tenant = tenant_,
                         .staged_bytes = scatter.staged_bytes,
                         .largest = scatter.largest,
                         .is_for_draft = scatter.is_for_draft};
  booking_.emplace(tools.call_bookings, static_cast<Caller&>(*this), whole, scatter.items,
                   scatter.booking == wire::Scatter::Booking::kIfLarge);
}

void Scatter::tick() {
  watch_all_if_any_is_suspect();
  if (booking_) has_lapsed() ? booking_->lapse() : booking_->tick();
  if (is_in_job_ && has_lost_a_home()) on_lost();
  const std::size_t known = failed_.size();
  watchlist_.take_failed_nodes(failed_);
  for (const PeerId peer : std::span(failed_).subspan(known)) {
    worker_.owner()->on_timed_out(peer);
    worker_.tools().jobs->on_timed_out(peer);
  }
  for_each_member(drafts_, [this](Drafts& drafts) {
    if (!failed_.empty() && drafts.waits_for_room()) refuse(drafts);
  });
}

// Its objects' further copies and their commit would wait for it, so the call begins again.
bool Scatter::has_lost_a_home() {
  if (is_sending() || worker_.backlog(wire::Replicate::kKind) == 0) return false;
  Lateness& lateness = transfer_.lateness();
  for (auto& [home, state] : holding_) {
    if (lateness.is_silent(home) && lateness.is_known(home)) return true;
    if (!state.watch) state.watch.emplace(lateness, home);
  }
  return false;
}

void Scatter::on_own_plan(const wire::In<wire::CopyPlan>& plan) {
  worker_.tools().jobs->forwarder().on_plan(kSelf, plan);
}

void Scatter::on_stored_at(PeerId home, const ObjectId& object) {
  Home& state = holding_[home];
  if (!state.life) state.life = transfer_.peers().incarnation(home);
  if (!is_in_job_ || copies_of(object.owner) > 1) return;
  auto* last = state.sole.empty() ? nullptr : &state.sole.back();
  if (last != nullptr && object == ObjectId{last->first.owner, last->first.number + last->second}) {
    ++last->second;
  } else {
    state.sole.emplace_back(object, 1);
  }
}

// A home that has left with notice has handed its objects on, and their steward has heard so.
bool Scatter::has_lost_any(const Home& home, std::optional<Address> silent) const {
  for (const auto& [first, count] : home.sole) {
    jobs::Steward* steward = worker_.tools().jobs->find_steward(first.owner);
    if (steward == nullptr) return true;
    const Directory& directory = steward->directory();
    const auto is_at_hand = [&](const Location& at) {
      return at.has_copy() && !directory.holders().is_down(at.holder()) &&
             directory.holders().address(at.holder()) != silent;
    };
    for (std::uint64_t number = first.number; number < first.number + count; ++number) {
      const Record* record = directory.records().find(number);
      if (record != nullptr && std::ranges::none_of(record->locations, is_at_hand)) return true;
    }
  }
  return false;
}

void Scatter::on_failed_at(PeerId home) {
  const auto found = holding_.find(home);
  if (found != holding_.end() && !found->second.watch && home != kSelf)
    found->second.watch.emplace(transfer_.lateness(), home);
}

// By what is known already. One that has only just failed might as well have done so afterwards.
std::vector<wire::Outcome> Scatter::lost_homes() const {
  std::vector<wire::Outcome> lost;
  for (const auto& [home, state] : holding_) {
    if (home == kSelf) continue;
    const Address& address = transfer_.peers().address(home);
    const std::optional<std::uint64_t> life = transfer_.peers().incarnation(home);
    if (transfer_.detector().is_unreachable(home) || transfer_.lateness().is_silent(home)) {
      if (has_lost_any(state, address))
        lost.push_back({0, {ErrorCode::kNodeUnreachable, Cause::kSilent, address}});
    } else if (state.life && life && life != state.life && has_lost_any(state, std::nullopt)) {
      lost.push_back({0, {ErrorCode::kNodeUnreachable, Cause::kNoCopy, address}});
    }
  }
  return lost;
}

// A stopped worker must not keep its booking until others fail. A draft keeps all its room.
bool Scatter::has_lapsed() {
  if (is_for_draft_ || waits_for_booking() || is_sending() ||
      worker_.backlog(wire::Replicate::kKind) > 0 ||
      std::ranges::any_of(drafts_, &Drafts::waits_for_room)) {
    active_at_ = context_.now;
  }
  return context_.now - active_at_ > context_.settings.full_timeout / 4;
}

void Scatter::add(Drafts& drafts) {
  if (!failed_.empty()) return refuse(drafts);
  drafts_.push_back(drafts);
  if (!waits_for_booking()) admit(drafts);
}

void Scatter::on_begun() {
  active_at_ = context_.now;
  for_each_member(drafts_, [this](Drafts& drafts) {
    if (drafts.waits_for_booking()) admit(drafts);
  });
}

void Scatter::admit(Drafts& drafts) {
  active_at_ = context_.now;
  if (deadlock_) return drafts.reject(*deadlock_);
  if (number_ == 0 || context_.draining) return drafts.ask_for_extents(false);
  if (transfer_.bookings().take(kSelf, number_, tenant_, drafts.staying_bytes(),
                                drafts.staged_bytes())) {
    return drafts.ask_for_extents(true);
  }
  drafts.refuse({ErrorCode::kStoreFull, Cause::kNotBooked, context_.settings.self});
}

void Scatter::on_refused(const Error& error, bool is_victim) {
  if (is_victim) deadlock_ = error;
  if (std::exchange(is_answered_, true)) return;
  wire::append(outbox(), wire::Rejected{tag_, static_cast<std::uint32_t>(error.code)},
               error.message);
}

void Scatter::on_lost() {
  if (!std::exchange(is_answered_, true)) wire::append(outbox(), wire::Done{tag_});
}

void Scatter::on_sent() {
  if (sending_ > 0 && --sending_ == 0)
    enlist(worker_.tools().deferred, static_cast<Deferred&>(*this));
}

// Its next batch needs less room from now on, which Admission cannot tell from the store.
void Scatter::flush() {
  const auto next = std::ranges::find_if(drafts_, &Drafts::waits_for_extents);
  if (next != drafts_.end() && admission_.is_clear_for(Admission::Rank::kStaging)) {
    admission_.retry(*next);
  }
}

void Scatter::refuse(Drafts& drafts) {
  Failure why = transfer_.detector().blame(ErrorCode::kNodeUnreachable, failed_.back());
  const Lateness& lateness = transfer_.lateness();
  if (is_in_job_ && lateness.may_pass_over(why) && lateness.is_known(failed_.back()))
    why.cause = Cause::kLate;
  drafts.refuse(why);
  failed_.pop_back();
}

}  // namespace plasmid
