#include "client/session.h"

#include <fmt/core.h>

#include <algorithm>
#include <functional>

#include "client/call.h"
#include "wire/dataset_messages.h"

namespace plasmid {
namespace {

// Views end in bursts, which share a message.
constexpr Duration kReleaseWithin = std::chrono::milliseconds(1);
constexpr std::size_t kMostUnsent = 16 * kMiB;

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

// Under the lock, so that a view cannot appear after the session has let go for want of any.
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
  join_thread();  // It lets go of the store's memory, which the caller may be about to need.
}

void Session::join_thread() {
  std::call_once(joined_, [this] { thread_.join(); });
}

// What was unpinned goes ahead of any request, which may be counting on the room.
Buffer& Session::outbox() {
  for_each_part(unpinned_, wire::kMostObjects,
                [this](auto part) { wire::append(outbox_.buffer(), wire::Release{}, part); });
  unpinned_.clear();
  return outbox_.buffer();
}

// A broken socket is left for whoever reads to find.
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
  send();  // It may be this process that was frozen.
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
  memory_.let_go(node_is_ending);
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

// For a reply that nobody waits for any more.
void Session::unpin_all(const wire::Message& reply) {
  const auto unpin = [&](const wire::Outcome& outcome) {
    if (!outcome.failure) unpinned_.push_back(outcome.value);
  };
  if (const auto got = reply.as<wire::Got>()) std::ranges::for_each(got->items, unpin);
  if (const auto streamed = reply.as<wire::Streamed>()) {
    std::ranges::for_each(streamed->items, unpin, &wire::IndexedOutcome::outcome);
  }
}

}  // namespace plasmid
