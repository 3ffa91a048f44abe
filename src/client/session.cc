#include "client/session.h"

#include <fmt/core.h>

#include <algorithm>
#include <functional>

#include "base/timeouts.h"
#include "wire/dataset_messages.h"

namespace plasmid {
namespace {

// Views end in bursts, so a release waits this long to share a message with others.
constexpr Duration kReleaseWithin = std::chrono::milliseconds(1);
constexpr std::size_t kMostUnsent = 16 * kMiB;

bool has_pins(const wire::Message& reply) {
  return wire::Kinds<wire::Got, wire::Streamed>::include(reply);
}

}  // namespace

Result<std::shared_ptr<Session>> Session::open(const std::string& socket_path, Deadline& deadline) {
  Result<Greeting> greeting = greet_node(socket_path, deadline);
  if (!greeting) return fail(greeting.error());
  auto mapping = os::Mapping::map(greeting->store_file.get(), {0, greeting->welcome.file_size},
                                  os::Mapping::Access::kRead);
  if (!mapping) return fail(mapping.error());
  Result<SessionSocket> socket = SessionSocket::open(std::move(greeting->socket));
  if (!socket) return fail(socket.error());
  return std::shared_ptr<Session>(
      new Session(std::move(*greeting), std::move(*mapping), std::move(*socket)),
      [](Session* session) {
        if (!session->is_inherited()) delete session;
      });
}

Session::Session(Greeting greeting, os::Mapping mapping, SessionSocket socket)
    : greeting_(std::move(greeting)),
      memory_(std::move(greeting_.store_file), std::move(mapping), greeting_.welcome.file_size),
      socket_(std::move(socket)),
      directory_(greeting_.welcome.self, timeout(), outbox_.buffer()),
      thread_(os::thread_without_signals([this] { serve(); })) {}

Session::~Session() {
  close();
  join_thread();
}

Result<> Session::check_usable() {
  if (is_inherited()) {
    return fail(ErrorCode::kNodeUnreachable,
                "this connection was made before the process forked; connect again in the child");
  }
  const std::lock_guard lock(mutex_);
  return ended_ ? fail(*ended_) : Result<>();
}

bool Session::has_unsent() {
  const std::lock_guard lock(mutex_);
  return outbox_.size() > 0;
}

Error Session::silence_error() const {
  return {ErrorCode::kNodeUnreachable,
          fmt::format("this worker's node {}: {}", node(), explain(Cause::kSilent))};
}

void Session::issue(std::span<Ref> refs) {
  const std::lock_guard lock(mutex_);
  for (Ref& ref : refs) directory_.issue(ref);
}

void Session::abandon(std::span<const std::uint64_t> numbers) {
  if (numbers.empty()) return;
  const std::lock_guard lock(mutex_);
  if (ended_) return;
  directory_.abandon(numbers, os::now());
  send();
  socket_.wake_thread_by(directory_.deadline());
}

bool Session::free_if_only_here(OwnerId owner, std::span<const std::uint64_t> numbers) {
  if (is_inherited()) return false;
  const std::lock_guard lock(mutex_);
  if (ended_ || owner != directory_.id() || !directory_.are_only_here(numbers)) return false;
  directory_.abandon(numbers, os::now());
  return true;
}

// Holds the lock, because a closed session unmaps the store as soon as it has no views.
Result<Bytes> Session::add_view(Extent extent) {
  const std::lock_guard lock(mutex_);
  if (!ended_) return memory_.add_view(extent);
  unpinned_.push_back(extent.offset);
  release_soon();
  return fail(*ended_);
}

void Session::end_view(std::uint64_t offset) {
  if (is_inherited()) return;
  memory_.remove_view(offset);
  const std::lock_guard lock(mutex_);
  if (hung_up_) return;
  unpinned_.push_back(offset);
  if (unpinned_.size() == 1) release_soon();
}

void Session::ask_for_audit(const wire::Audit& request) {
  const std::lock_guard lock(mutex_);
  if (!ended_) wire::append(outbox(), request);
}

void Session::close() {
  if (is_inherited()) return;
  memory_.stop_writing();
  {
    const std::lock_guard lock(mutex_);
    if (!ended_) {
      wire::append(outbox(), wire::Close{});
      end({ErrorCode::kNodeUnreachable, fmt::format("this connection to {} is closed", node())});
      send();
      hang_up_if_unused();
    }
    if (!hung_up_) return;
  }
  // The thread unmaps the store, whose memory the caller may need for a new node.
  join_thread();
}

void Session::join_thread() {
  std::call_once(joined_, [this] { thread_.join(); });
}

// Releases go ahead of any request, because the request may need the memory that they free.
Buffer& Session::outbox() {
  for_each_part(unpinned_, wire::kMostObjects,
                [this](auto part) { wire::append(outbox_.buffer(), wire::Release{}, part); });
  unpinned_.clear();
  return outbox_.buffer();
}

// A broken socket is ignored here. The next read reports it.
void Session::send() {
  if (hung_up_) return;
  send_some();
  watch();
}

bool Session::send_some() {
  const std::size_t before = outbox_.size();
  const bool is_intact = outbox_.send(socket_.fd());
  const bool is_stuck = before > 0 && outbox_.size() == before;
  stuck_since_ = is_stuck ? std::min(stuck_since_, os::now()) : kNever;
  return is_intact;
}

// Calls that time out leave their requests in the outbox, so a program that keeps calling a frozen
// node would otherwise grow without limit.
bool Session::is_clogged() {
  if (outbox_.size() < kMostUnsent) return false;
  // Try once more, since this process may have been frozen instead of the node.
  send();
  return stuck_since_ <= os::now() - timeout();
}

void Session::watch() { socket_.watch(reader_ == nullptr, outbox_.size() > 0); }

void Session::release_soon() {
  if (!hung_up_) socket_.wake_thread_by(os::now() + kReleaseWithin);
}

void Session::end(const Error& error) {
  if (ended_) return;
  ended_ = error;
  for (auto& [tag, call] : std::exchange(calls_, {})) call->settle(fail(error));
}

// After close(), the connection is what keeps live views pinned.
void Session::hang_up_if_unused() {
  if (!ended_ || hung_up_ || memory_.has_views()) return;
  hung_up_ = true;
  shutdown(socket_.fd(), SHUT_RDWR);
}

// One round on the socket: reads what has come, runs the directory's timers, and sends.
void Session::exchange() {
  if (!connected_ || hung_up_) return;
  connected_ = read();
  const Time now = os::now();
  if (!ended_ && directory_.deadline() <= now) directory_.on_time(now);
  outbox();
  connected_ = connected_ && send_some();
  watch();
  if (!connected_) return socket_.wake_thread_by(now);
  if (!ended_) socket_.wake_thread_by(directory_.deadline());
}

void Session::read_for(const Call& call, std::unique_lock<std::mutex>& lock, Deadline& deadline,
                       Time until) {
  reader_ = &call;
  os::Spinner& spinner = call.is_local_ ? local_spinner_ : spinner_;
  const auto is_over = [&] {
    exchange();
    return call.result_ || !connected_ || os::now() >= until;
  };
  const auto give_way = [&] {
    lock.unlock();
    deadline.before_spinning();
    sched_yield();
    lock.lock();
  };
  const auto look = [&] {
    watch();
    const bool has_news = call.result_ || os::now() >= until;
    return (has_news || socket_.is_readable()) && is_over();
  };
  for (bool over = spinner.spin(deadline.began(), look, give_way); !over; over = is_over()) {
    watch();
    reader_sleeps_ = true;
    lock.unlock();
    deadline.before_sleeping();
    socket_.sleep_as_caller(until);
    lock.lock();
    reader_sleeps_ = false;
  }
  if (call.result_) spinner.note_wait(os::now() - deadline.began());
  reader_ = nullptr;
  hung_up_ ? reader_left_.notify_one() : watch();
}

// The session's own thread.
void Session::serve() {
  std::unique_lock lock(mutex_);
  while (connected_ && !hung_up_) {
    lock.unlock();
    socket_.sleep_as_thread();
    lock.lock();
    socket_.clear_alarm_if_past(os::now());
    exchange();
    if (connected_) hang_up_if_unused();
  }
  const bool node_is_ending = !std::exchange(hung_up_, true);
  end({ErrorCode::kNodeUnreachable,
       fmt::format("the node {} has gone, and the objects that this connection owned with it; "
                   "connect again once it is back",
                   node())});
  reader_left_.wait(lock, [this] { return reader_ == nullptr; });
  socket_ = {};
  lock.unlock();
  memory_.unmap_store(node_is_ending);
}

bool Session::read() {
  const MutableBytes room = inbox_.room();
  const ssize_t count = recv(socket_.fd(), room.data(), room.size(), 0);
  if (count <= 0) return count < 0 && os::would_block();
  ++reads_;
  return inbox_.receive(count, std::bind_front(&Session::on_message, this));
}

std::vector<std::string> Session::peers() const {
  if (is_inherited()) return greeting_.peers;
  const std::lock_guard lock(mutex_);
  return greeting_.peers;
}

bool Session::on_message(const wire::Message& message) {
  if (message.kind == wire::Pong::kKind) return true;
  if (const auto members = message.as<wire::Members>()) {
    greeting_.peers = peers_in(members->items);
    return true;
  }
  if (Directory::takes(message)) return ended_ || directory_.on_message(message, os::now());
  const auto settle = [&](const auto& reply) {
    const auto call = calls_.find(reply.tag);
    if (call == calls_.end()) return unpin_all(message);
    call->second->settle(Reply(message));
    calls_.erase(call);
  };
  return wire::ReplyKinds::dispatch(message, settle) ||
         wire::DatasetReplyKinds::dispatch(message, settle);
}

// Releases the pins in a reply that no caller waits for any more.
void Session::unpin_all(const wire::Message& reply) {
  const auto unpin = [&](const wire::Outcome& outcome) {
    if (!outcome.failure) unpinned_.push_back(outcome.value);
  };
  if (const auto got = reply.as<wire::Got>()) std::ranges::for_each(got->items, unpin);
  if (const auto streamed = reply.as<wire::Streamed>()) {
    std::ranges::for_each(streamed->items, unpin, &wire::IndexedOutcome::outcome);
  }
}

Call::Call(Session& session) : session_(session) {}

Call::~Call() {
  if (session_.is_inherited()) {
    std::ignore = settled_.release();
    return;
  }
  const std::lock_guard lock(session_.mutex_);
  if (session_.calls_.erase(tag_) > 0) {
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

void Call::settle(Result<Reply> result) {
  result_ = std::move(result);
  for (const auto& ready : std::exchange(listeners_, {})) ready();
  if (settled_) settled_->notify_all();
  if (session_.reader_ == this && session_.reader_sleeps_) session_.socket_.wake_caller();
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
  session_.send();
}

bool Call::is_settled() const {
  if (session_.is_inherited()) return true;
  const std::lock_guard lock(session_.mutex_);
  return result_.has_value();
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

void Call::wait_for_reader(std::unique_lock<std::mutex>& lock, Deadline& deadline, Time until) {
  lock.unlock();
  deadline.before_sleeping();
  lock.lock();
  if (!settled_) settled_ = std::make_unique<std::condition_variable>();
  settled_->wait_until(lock, until, [&] { return result_.has_value(); });
}

// A waiting caller watches its node as a node watches its peers.
Result<> Call::block(std::unique_lock<std::mutex>& lock, Deadline& deadline) {
  Ticker ticker(session_.timeout());
  ticker.run_if(true, os::now());
  std::uint64_t reads = session_.reads_;
  for (Ticks silence = 0; !result_;) {
    if (deadline.has_given_up_on_node(session_.reads_)) return fail(session_.silence_error());
    const Time wake_at = std::min(ticker.deadline(), deadline.wake_at());
    session_.can_read() ? session_.read_for(*this, lock, deadline, wake_at)
                        : wait_for_reader(lock, deadline, wake_at);
    if (result_) break;
    if (ticker.take_tick(os::now())) {
      silence = std::exchange(reads, session_.reads_) == session_.reads_ ? silence + 1 : 0;
      if (silence == kAskAfter) {
        wire::append(session_.outbox(), wire::Ping{});
        session_.send();
      }
    }
    if (silence >= kGiveUpAfter) {
      deadline.give_up_on_node(session_.reads_);
      return fail(session_.silence_error());
    }
    lock.unlock();
    const std::optional<ErrorCode> ended = deadline.check();
    lock.lock();
    if (!ended || result_) continue;
    if (deadline.ready()) listeners_.push_back(deadline.ready());
    return fail(gave_up(*ended, session_.node()));
  }
  return {};
}

}  // namespace plasmid
