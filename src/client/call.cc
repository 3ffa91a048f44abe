// One request of a session: its cancellation, and a caller's wait for the reply.
#include <algorithm>
#include <functional>

#include "base/timeouts.h"
#include "client/session.h"

namespace plasmid {
namespace {

bool has_pins(const wire::Message& reply) {
  return wire::Kinds<wire::Got, wire::Streamed>::include(reply);
}

}  // namespace

Call::Call(Session& session) : session_(session) {}

Call::~Call() {
  if (session_.is_inherited()) {
    std::ignore = settled_.release();
    return;
  }
  const std::lock_guard lock(session_.mutex_);
  if (session_.calls_.erase(tag_) > 0 || is_scatter_) {
    if (!detached_) send_cancel();
  } else if (result_ && *result_ && !kept_pins_ && has_pins((*result_)->message())) {
    session_.unpin_all((*result_)->message());
    session_.release_soon();
  }
}

bool Call::begin() {
  if (session_.ended_) {
    result_ = fail(*session_.ended_);
    return false;
  }
  if (session_.is_closing_ && !detached_) {
    result_ = fail(session_.closed_error());
    return false;
  }
  if (tag_ == 0 && !detached_ && session_.is_clogged()) {
    result_ = fail(session_.silence_error());
    return false;
  }
  if (tag_ == 0) tag_ = session_.next_tag_++;
  result_.reset();
  kept_pins_ = false;
  session_.calls_.emplace(tag_, this);
  return true;
}

void Call::start_free(std::vector<Frees::Batch> batches) {
  if (session_.is_inherited()) return;
  const std::lock_guard lock(session_.mutex_);
  // Nobody hears if a scope's free is refused, so frees have an allowance of their own.
  detached_ = detached_ || session_.frees_.bytes() < Session::kMostUnsent;
  if (!begin()) return;
  detached_ = true;
  session_.outbox();
  // As in close(): nobody may have the refs of these detached objects.
  const bool has_detached = std::ranges::any_of(batches, &Frees::Batch::is_lasting);
  const Duration patience = ticks_length(session_.timeout(), kGiveUpAfter);
  session_.frees_.start(tag_, std::move(batches),
                        has_detached ? os::ExitDelay(patience) : os::ExitDelay());
  session_.send();
}

std::size_t Call::first_unfinished_batch() const {
  if (session_.is_inherited()) return 0;
  const std::lock_guard lock(session_.mutex_);
  return session_.frees_.first_unfinished(tag_);
}

void Call::settle(Result<Reply> result) {
  const os::Uncancellable while_locked;
  result_ = std::move(result);
  ring();
  if (settled_) settled_->notify_all();
  for (os::Fiber* fiber : sleepers_) os::wake(*fiber);
  if (session_.reader_ == this && session_.reader_sleeps_) session_.socket_.wake_caller();
}

void Call::ring() {
  const os::Uncancellable while_locked;
  for (auto& [waiter, ready] : listeners_) {
    try {
      ready();
    } catch (...) {  // NOLINT(bugprone-empty-catch): this thread serves others than its caller.
    }
    session_.drop_later(std::exchange(ready, {}));
  }
  listeners_.clear();
}

void Call::listen(const Deadline& deadline) {
  session_.drop_later(std::exchange(listeners_[deadline.waiter()], deadline.ready()));
  counts_silence_ = !deadline.caller_watches_node();
  if (!counts_silence_) return;
  if (std::exchange(heard_, session_.reads_) != session_.reads_) silence_ = 0;
  session_.listeners_ticker_.run_if(true, os::now());
  if (!session_.hung_up_) session_.socket_.wake_thread_by(session_.listeners_ticker_.deadline());
}

// The verdict serves one wait, so that a push can be waited for again once the node is back.
bool Call::take_verdict_on_node() {
  if (silence_ < kGiveUpAfter) return false;
  silence_ = 0;
  return heard_ == session_.reads_;
}

void Session::watch_for_listeners(Time now) {
  if (!listeners_ticker_.take_tick(now)) return;
  bool has_listeners = false;
  bool must_ask = false;
  for (const auto& [tag, call] : calls_) {
    if (call->listeners_.empty() || !call->counts_silence_) continue;
    has_listeners = true;
    call->silence_ = std::exchange(call->heard_, reads_) == reads_ ? call->silence_ + 1 : 0;
    must_ask |= call->silence_ == kAskAfter;
    if (call->silence_ >= kGiveUpAfter) call->ring();
  }
  if (must_ask) wire::append(outbox(), wire::Ping{});
  listeners_ticker_.run_if(has_listeners, now);
}

void Call::cancel() {
  if (session_.is_inherited()) return;
  const std::lock_guard lock(session_.mutex_);
  if (session_.calls_.erase(tag_) > 0) settle(fail(ErrorCode::kCancelled, "it was cancelled"));
  send_cancel();
}

void Call::send_cancel() {
  if (session_.ended_) return;
  wire::append(session_.outbox(), wire::Cancel{tag_});
  session_.throttle_.remove(tag_, session_.outbox());
  send_or_defer();
}

bool Call::is_settled() const {
  if (session_.is_inherited()) return true;
  const std::lock_guard lock(session_.mutex_);
  return result_.has_value();
}

bool Call::is_rejected_for_now() const {
  if (session_.is_inherited()) return false;
  const std::lock_guard lock(session_.mutex_);
  if (!result_ || !*result_) return false;
  const auto rejected = (*result_)->message().as<wire::Rejected>();
  return rejected && rejected->is_passing != 0;
}

bool Call::is_held_back() const {
  if (session_.is_inherited()) return false;
  const std::lock_guard lock(session_.mutex_);
  return session_.throttle_.holds(tag_);
}

Result<wire::Message> Call::wait(Deadline& deadline) {
  if (session_.is_inherited()) return fail(session_.check_usable().error());
  std::unique_lock lock(session_.mutex_);
  if (auto settled = block(lock, deadline); !settled) return fail(settled.error());
  const Result<Reply>& result = result_.value();
  if (!result) return fail(result.error());
  if (const auto rejected = result->message().as<wire::Rejected>()) {
    return fail(static_cast<ErrorCode>(rejected->code),
                {rejected->items.begin(), rejected->items.end()});
  }
  return result->message();
}

void Call::wait_unless(std::span<const Call* const> others, Deadline& deadline) {
  if (session_.is_inherited()) return;
  std::unique_lock lock(session_.mutex_);
  std::ignore = block(lock, deadline, others);
}

bool Call::wait_or_listen(std::span<Call* const> calls, const Wait& wait, Deadline& overall) {
  Call& first = *calls.front();
  if (first.session_.is_inherited()) return true;
  const std::vector<const Call*> others(calls.begin() + 1, calls.end());
  Deadline deadline(wait);
  std::unique_lock lock(first.session_.mutex_);
  const std::uint64_t& reads = first.session_.reads_;
  for (Call* call : calls) {
    if (call->take_verdict_on_node()) deadline.give_up_on_node(reads);
  }
  std::ignore = first.block(lock, deadline, others);
  if (deadline.has_given_up_on_node(reads)) {
    overall.give_up_on_node(reads);
    return true;
  }
  const auto is_settled = [](const Call* call) { return call->result_.has_value(); };
  if (std::ranges::any_of(calls, is_settled)) return true;
  if (!wait.ready) return false;
  for (Call* call : calls) call->listen(deadline);
  return false;
}

void Session::read_for(const Call& call, std::span<const Call* const> others,
                       std::unique_lock<std::mutex>& lock, Deadline& deadline, Time until) {
  // The caller's callbacks may throw, and its thread may be cancelled while it sleeps.
  const auto leave = [&lock](Session* session) {
    if (!lock) lock.lock();
    session->reader_ = nullptr;
    session->reader_sleeps_ = false;
    if (session->socket_.hatch().is_open()) session->release_soon();  // The thread then closes it.
    session->hung_up_ ? session->changed_.notify_all() : session->watch();
  };
  const std::unique_ptr<Session, decltype(leave)> reading(this, leave);
  reader_ = &call;
  os::Spinner& spinner = call.is_local_ ? local_spinner_ : spinner_;
  const auto is_over = [&] {
    exchange();
    return call.result_ || !connected_ || os::now() >= until ||
           std::ranges::any_of(others,
                               [](const Call* other) { return other->result_.has_value(); });
  };
  const auto give_way = [&] {
    lock.unlock();
    deadline.before_spinning();
    sched_yield();
    lock.lock();
  };
  const auto look = [&] {
    socket_.hatch().open();
    watch();
    const bool has_news = socket_.hatch().is_full() || call.result_ || os::now() >= until;
    return (has_news || socket_.is_readable()) && is_over();
  };
  bool over = spinner.spin(deadline.began(), look, give_way);
  if (socket_.hatch().is_open()) over = is_over();  // Which closes it.
  for (; !over; over = is_over()) {
    watch();
    reader_sleeps_ = true;
    lock.unlock();
    deadline.before_sleeping();
    socket_.sleep_as_caller(until);
    lock.lock();
    reader_sleeps_ = false;
  }
  if (call.result_) spinner.note_wait(os::now() - deadline.began());
}

void Call::wait_for_reader(std::unique_lock<std::mutex>& lock, Deadline& deadline, Time until) {
  lock.unlock();
  deadline.before_sleeping();
  lock.lock();
  if (!settled_) settled_ = std::make_unique<std::condition_variable>();
  settled_->wait_until(lock, until, [&] { return result_.has_value(); });
}

void Call::wait_as_fiber(std::unique_lock<std::mutex>& lock, os::Fiber& fiber, Time until) {
  if (until <= os::now()) return;
  sleepers_.push_back(&fiber);
  lock.unlock();
  os::sleep_until(until);
  lock.lock();
  std::erase(sleepers_, &fiber);
}

// The time between two waits counts, but it neither replaces the ping nor brings the verdict near:
// the node may have been thawed a moment ago, or have been paused together with this process.
Call::Silence Call::resume_silence() const {
  const Time now = os::now();
  const bool goes_on = last_waits_silence_ && last_waits_silence_->reads == session_.reads_;
  Silence silence =
      goes_on ? *last_waits_silence_ : Silence{Ticker(session_.timeout()), session_.reads_};
  silence.ticker.run_if(true, now);
  const Duration overdue = std::max(now - silence.ticker.deadline(), Duration());
  const Ticks missed = overdue / tick_length(session_.timeout());
  const Ticks most = (silence.ticks < kAskAfter ? kAskAfter : kGiveUpAfter - kAskAfter) - 1;
  silence.ticks = std::max(silence.ticks, std::min(silence.ticks + missed, most));
  return silence;
}

// A waiting caller watches its node as a node watches its peers.
Result<> Call::block(std::unique_lock<std::mutex>& lock, Deadline& deadline,
                     std::span<const Call* const> others) {
  constexpr Duration kLookAtOthersEvery = std::chrono::milliseconds(5);
  const auto is_settled = [](const Call* call) { return call->result_.has_value(); };
  Silence silence = resume_silence();
  auto& [ticker, reads, ticks] = silence;
  if (take_verdict_on_node()) deadline.give_up_on_node(reads);
  while (!result_ && std::ranges::none_of(others, is_settled)) {
    if (deadline.has_given_up_on_node(session_.reads_)) return fail(session_.silence_error());
    const Time look_at = others.empty() ? kNever : os::now() + kLookAtOthersEvery;
    const Time wake_at = std::min({ticker.deadline(), deadline.wake_at(), look_at});
    if (os::Fiber* fiber = os::this_fiber()) {
      wait_as_fiber(lock, *fiber, wake_at);
    } else if (session_.can_read()) {
      session_.read_for(*this, others, lock, deadline, wake_at);
    } else {
      wait_for_reader(lock, deadline, wake_at);
    }
    if (result_) break;
    if (ticker.take_tick(os::now())) {
      ticks = std::exchange(reads, session_.reads_) == session_.reads_ ? ticks + 1 : 0;
      if (ticks == kAskAfter) {
        wire::append(session_.outbox(), wire::Ping{});
        session_.send();
      }
    }
    if (ticks >= kGiveUpAfter) {
      last_waits_silence_.reset();
      deadline.give_up_on_node(session_.reads_);
      return fail(session_.silence_error());
    }
    lock.unlock();
    const std::optional<ErrorCode> ended = deadline.check();
    lock.lock();
    if (!ended || result_) continue;
    if (deadline.ready()) {
      listen(deadline);
    } else {
      last_waits_silence_ = silence;
    }
    return fail(gave_up(*ended, session_.node()));
  }
  return {};
}

}  // namespace plasmid
