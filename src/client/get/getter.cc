#include "client/get/getter.h"

#include <numeric>

#include "base/layout.h"
#include "client/client_state.h"
#include "os/fibers.h"

namespace plasmid {
namespace {

constexpr int kMostTries = 8;
constexpr Duration kLeastPause = std::chrono::milliseconds(10);
// About a millisecond of hashing, after which the caller may be interrupted.
constexpr std::uint64_t kBytesInStep = 8 * kMiB;
constexpr std::uint64_t kEffortForEach = 256;
// A smaller object is hashed here in less time than it takes to wake the threads of the node.
constexpr std::uint64_t kLeastForNode = 16 * kMiB;

}  // namespace

std::vector<Ref> one_of_each_kind(std::span<const Ref> refs) {
  if (refs.size() == 1) return {refs.front()};
  std::vector<Ref> kept;
  Set<Address> homes;
  Set<OwnerId> owners;
  for (const Ref& ref : refs) {
    const bool has_new_home = homes.insert(ref.home).second;
    if (owners.insert(ref.id.owner).second || has_new_home) kept.push_back(ref);
  }
  return kept;
}

Pinned take_pin(const std::shared_ptr<Session>& session, const Ref& ref,
                const wire::Outcome& outcome) {
  if (outcome.failure) return fail(describe(outcome.failure, ref.id));
  const std::uint64_t offset = wire::Got::offset_in(outcome);
  const auto stored = session->add_view({offset, Layout(ref.size).stored_size()});
  if (!stored) return fail_for(ref, stored.error());
  return std::make_unique<View::State>(session, offset, *stored, ref.size);
}

Getter::Getter(std::shared_ptr<Session> session, std::span<const Ref> refs, bool verify,
               Purpose purpose, Call* watch)
    : session_(std::move(session)),
      refs_(refs),
      verify_(verify),
      purpose_(purpose),
      watch_(watch),
      watch_tag_(watch != nullptr ? watch->tag() : 0),
      heap_wait_(watch != nullptr ? os::now() : kNever),
      places_(refs.size()),
      is_vouched_for_(refs.size()) {
  pinned_.resize(refs.size());
  std::iota(places_.begin(), places_.end(), 0);
  if (!refs.empty()) ask();
}

Getter::Getter(std::shared_ptr<Session> session, const Ref& ref, Pinned pinned, wire::Tag watch)
    : session_(std::move(session)),
      refs_(&ref, 1),
      verify_(true),
      watch_tag_(watch),
      places_{0},
      is_vouched_for_(1),
      tries_(1) {
  pinned_.push_back(std::move(pinned));
}

void Getter::ask() {
  // A get that the throttle holds back must not start its timeout only when it is sent.
  if ((verify_ || refs_.size() > 1) && watch_tag_ == 0) {
    watch_ = &own_watch_.emplace(*session_);
    watch_->mark_unhurried();
    watch_->send(wire::Verify{}, one_of_each_kind(refs_));
    watch_tag_ = watch_->tag();
    heap_wait_.begin();
  }
  ++tries_;
  Call& call = get_.emplace(*session_);
  call.throttle();
  // Memory that has just damaged one copy may damage the next, so that is hashed as late as can be.
  const wire::Get get{.verify = watch_tag_,
                      .will_adopt = purpose_ == Purpose::kAdoptOnceThereIsRoom ? 1U : 0U,
                      .marks_checked = tries_ == 1 ? 1U : 0U};
  if (refs_.size() == 1 && refs_.front().home == session_->address()) call.mark_local();
  if (places_.size() == refs_.size()) return call.send(get, refs_);
  std::vector<Ref> again;
  again.reserve(places_.size());
  for (const std::size_t place : places_) again.push_back(refs_[place]);
  call.send(get, again);
}

bool HeapWait::may_go_on(const Session& session, const Call& refused, const Call& watch) const {
  return refused.is_rejected_for_now() &&
         os::now() < began_ + (session.timeout() / (watch.is_settled() ? 20 : 2));
}

// An event loop is told to call again at once, as it is between the steps of hashing.
Result<> HeapWait::pause(const Session& session, Deadline& deadline) {
  if (retry_at_ == kNever) retry_at_ = os::now() + kLeastPause + ((os::now() - began_) / 8);
  while (os::now() < retry_at_) {
    if (const std::optional<ErrorCode> ended = deadline.check()) {
      if (deadline.ready()) deadline.ready()();
      return fail(gave_up(*ended, session.node()));
    }
    deadline.before_sleeping();
    os::sleep_until(std::min(retry_at_, deadline.wake_at()));
  }
  retry_at_ = kNever;
  return {};
}

bool Getter::may_wait_for_heap() const {
  return watch_ != nullptr && get_ && heap_wait_.may_go_on(*session_, *get_, *watch_);
}

Result<> Getter::ask_again_later(Deadline& deadline) {
  if (Result<> paused = heap_wait_.pause(*session_, deadline); !paused) return paused;
  --tries_;
  if (watch_ != nullptr && watch_->is_settled()) watch_tag_ = 0;  // It was refused too.
  ask();
  return {};
}

Result<> Getter::receive(Deadline& deadline) {
  const auto outcomes = get_->wait_for<wire::Got>(deadline, places_.size());
  const bool is_refused = !outcomes && outcomes.error().code == ErrorCode::kStoreFull;
  if (is_refused && may_wait_for_heap()) return ask_again_later(deadline);
  if (is_refused && purpose_ == Purpose::kRead) return copy_from_disk(outcomes.error(), deadline);
  if (!outcomes) return fail(outcomes.error());
  get_->keep_pins();
  session_->memory().expect_views(places_.size());
  for (std::size_t i = 0; i < places_.size(); ++i) {
    pinned_[places_[i]] = take_pin(session_, refs_[places_[i]], (*outcomes)[i]);
    is_vouched_for_[places_[i]] = ((*outcomes)[i].value & wire::Got::kChecked) != 0;
  }
  get_.reset();
  return {};
}

// The largest objects go first, since the node gives only those that cannot fit. The rest are then
// asked for again. A call that could never fit stays refused.
Result<> Getter::copy_from_disk(const Error& refusal, Deadline& deadline) {
  const auto size_at = [this](std::size_t place) { return refs_[place].size; };
  std::uint64_t left = session_->capacity();
  Set<ObjectId> counted;
  for (const std::size_t place : places_) {
    if (!counted.insert(refs_[place].id).second) continue;
    if (size_at(place) > left) return fail(refusal);
    left -= size_at(place);
  }
  while (!places_.empty()) {
    const auto largest = std::ranges::max_element(places_, {}, size_at);
    if (!spilled_) spilled_ = std::make_unique<SpilledCopy>(session_, refs_[*largest], watch_tag_);
    Pinned copy = spilled_->wait(deadline);
    if (!copy) return fail(copy.error());
    asks_again_ = asks_again_ || (spilled_->was_cut_short() && tries_ < kMostTries);
    spilled_.reset();
    if (*copy == nullptr) break;
    const Ref& copied = refs_[*largest];
    std::erase_if(places_, [&](std::size_t place) {
      const Ref& ref = refs_[place];
      if (ref.id != copied.id || ref.size != copied.size || ref.checksum != copied.checksum)
        return false;
      auto view = std::make_unique<View::State>(session_, 0, (*copy)->stored, ref.size);
      view->private_bytes = (*copy)->private_bytes;
      pinned_[place] = std::move(view);
      return true;
    });
    asks_again_ = true;
  }
  if (!std::exchange(asks_again_, false)) return fail(refusal);
  places_.empty() ? get_.reset() : ask();
  return {};
}

// A stream names no call, since it may have begun long before its caller takes this object.
//
// The view is at hand, so neither a timeout nor a node that has failed need fail the call: the
// worker then hashes it. A caller that may wait again keeps the request open instead.
Result<> Getter::ask_node_to_check(std::size_t place, Deadline& deadline) {
  if (!check_) {
    check_.emplace(*session_).send(wire::Check{0, (*pinned_[place])->offset,
                                               watch_ != nullptr && tries_ == 1 ? watch_tag_ : 0});
  }
  const auto answer = check_->wait_for<wire::Done>(deadline, 1);
  const ErrorCode code = answer ? ErrorCode{} : answer.error().code;
  if (code == ErrorCode::kCancelled ||
      (code == ErrorCode::kTimeout && deadline.timeout_ends_verifying())) {
    return fail(answer.error());
  }
  is_vouched_for_[place] = answer && answer->front().value != 0;
  check_.reset();
  return {};
}

// Hashes up to a step of one object, and returns the effort. The node is asked to check a damaged
// block too, and drops the copy if it agrees.
std::uint64_t Getter::check_some(std::size_t place) {
  Pinned& pinned = pinned_[place];
  const Ref& ref = refs_[place];
  const Layout layout(ref.size);
  const std::uint64_t in_step = layout.is_small() ? 1 : (kBytesInStep / layout.block_size()) + 1;
  const std::uint32_t first = checked_blocks_;
  const std::uint32_t end = layout.data_blocks();
  checked_blocks_ = static_cast<std::uint32_t>(std::min<std::uint64_t>(first + in_step, end));
  if (pinned) {
    const auto damaged =
        layout.find_damage((*pinned)->stored, ref.checksum, first, checked_blocks_);
    if (!layout.is_small()) {
      // The pages would count as this process's memory, although it may never read them.
      const std::uint64_t from = layout.extent(first).offset;
      session_->memory().drop_resident(
          {(*pinned)->offset + from, layout.extent(checked_blocks_ - 1).end() - from});
    }
    if (damaged) {
      session_->ask_for_audit({ref.id, *damaged});
      pinned =
          fail(describe({ErrorCode::kObjectCorrupt, Cause::kNone, session_->address()}, ref.id));
      damaged_.push_back(place);
    }
  }
  if (!pinned || checked_blocks_ == end) {
    checked_blocks_ = 0;
    ++checked_;
  }
  return kEffortForEach + std::min(ref.size, kBytesInStep);
}

// Hashing is not waiting, so a timeout does not end it: a get with a short one could then never
// succeed. But an event loop gets its thread back, and is told to call again at once.
Result<> Getter::check(Deadline& deadline) {
  for (std::uint64_t effort = 0; checked_ < places_.size();) {
    if (effort >= kBytesInStep) {
      effort = 0;
      const std::optional<ErrorCode> ended = deadline.check();
      if (ended && deadline.ready()) deadline.ready()();
      if (ended && (deadline.timeout_ends_verifying() || ended != ErrorCode::kTimeout)) {
        return fail(gave_up(*ended, session_->node()));
      }
    }
    const std::size_t place = places_[checked_];
    const std::uint64_t size = refs_[place].size;
    // A stream that is polled by an event loop goes on hashing in steps.
    const bool may_ask =
        size >= kLeastForNode && (watch_ != nullptr || !deadline.timeout_ends_verifying());
    if (may_ask && !is_vouched_for_[place] && checked_blocks_ == 0 && pinned_[place]) {
      if (auto asked = ask_node_to_check(place, deadline); !asked) return asked;
    }
    if (is_vouched_for_[place]) {
      ++checked_;
      continue;
    }
    if (!Layout(size).is_small()) deadline.before_sleeping();
    effort += check_some(place);
  }
  return {};
}

Result<> Getter::wait(Deadline& deadline) {
  while (true) {
    if (auto received = get_ ? receive(deadline) : Result<>(); !received) return received;
    if (get_) continue;
    if (!verify_) return {};
    // A forked child has no part in its parent's views, so it must not hash one.
    if (session_->is_inherited()) return session_->check_usable();
    if (auto checked = check(deadline); !checked) return checked;
    if (damaged_.empty() || tries_ >= kMostTries) return {};
    places_ = std::exchange(damaged_, {});
    checked_ = 0;
    ask();
  }
}

std::vector<Pinned> Getter::take(const Result<>& waited) {
  for (std::size_t i = checked_; !waited && i < places_.size(); ++i) {
    Pinned& pinned = pinned_[places_[i]];
    if (get_ || pinned) pinned = fail_for(refs_[places_[i]], waited.error());
  }
  for (const std::size_t place : waited ? std::vector<std::size_t>() : damaged_) {
    pinned_[place] = fail_for(refs_[place], waited.error());
  }
  return std::move(pinned_);
}

}  // namespace plasmid
