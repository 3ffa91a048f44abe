#include "client/session.h"

#include <fmt/core.h>
#include <poll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <array>
#include <csignal>

#include "client/call.h"

namespace plasmid {
namespace {

// Signals are the program's business, and are left to its own threads.
template <class Work>
std::thread thread_without_signals(Work work) {
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  std::thread thread(work);
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return thread;
}

}  // namespace

Result<std::shared_ptr<Session>> Session::open(const std::string& socket_path, Deadline& deadline) {
  Result<Greeting> greeting = greet_node(socket_path, deadline);
  if (!greeting) return fail(greeting.error());
  auto mapping = os::Mapping::map(greeting->store_file.get(), {0, greeting->welcome.file_size},
                                  os::Mapping::Access::kRead);
  if (!mapping) return fail(mapping.error());
  os::Fd wake(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!wake) return os::last_error("open a connection to the node");
  return std::shared_ptr<Session>(
      new Session(std::move(*greeting), std::move(*mapping), std::move(wake)),
      [](Session* session) {
        if (!session->is_inherited()) delete session;
      });
}

Session::Session(Greeting greeting, os::Mapping mapping, os::Fd wake)
    : greeting_(std::move(greeting)),
      memory_(std::move(greeting_.store_file), std::move(mapping), greeting_.welcome.file_size),
      wake_(std::move(wake)),
      directory_(greeting_.welcome.self, timeout(), outbox_.buffer()),
      thread_(thread_without_signals([this] { serve(); })) {}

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

void Session::issue(std::span<Ref> refs) {
  const std::lock_guard lock(mutex_);
  for (Ref& ref : refs) directory_.issue(ref);
}

void Session::abandon(std::span<const std::uint64_t> numbers) {
  if (numbers.empty()) return;
  const std::lock_guard lock(mutex_);
  if (ended_) return;
  directory_.abandon(numbers, os::now());
  wake_thread();
}

// Under the lock, so that a view cannot appear after the session has let go for want of any.
Result<Bytes> Session::add_view(Extent extent) {
  const std::lock_guard lock(mutex_);
  if (!ended_) return memory_.add_view(extent);
  unpinned_.push_back(extent.offset);
  return fail(*ended_);
}

void Session::end_view(std::uint64_t offset) {
  if (is_inherited()) return;
  memory_.remove_view(offset);
  const std::lock_guard lock(mutex_);
  if (hung_up_) return;
  unpinned_.push_back(offset);
  wake_thread();
}

void Session::doubt(const wire::Doubt& doubt) {
  const std::lock_guard lock(mutex_);
  if (!ended_) wire::append(outbox(), doubt);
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
  for (std::span rest(unpinned_); !rest.empty();) {
    const auto part = rest.first(std::min(rest.size(), wire::kMostObjects));
    wire::append(outbox_.buffer(), wire::Release{}, part);
    rest = rest.subspan(part.size());
  }
  unpinned_.clear();
  return outbox_.buffer();
}

// A broken socket is left for the thread to find.
void Session::send() {
  if (hung_up_) return;
  outbox_.send(greeting_.socket.get());
  if (outbox_.size() > 0) wake_thread();
}

void Session::wake_thread() {
  if (!hung_up_ && !std::exchange(woken_, true)) eventfd_write(wake_.get(), 1);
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
  shutdown(greeting_.socket.get(), SHUT_RDWR);
}

void Session::serve() {
  std::unique_lock lock(mutex_);
  for (bool connected = true; connected && !hung_up_;) {
    const short events = outbox_.size() > 0 ? POLLIN | POLLOUT : POLLIN;
    std::array<pollfd, 2> polled{{{greeting_.socket.get(), events}, {wake_.get(), POLLIN}}};
    const Time deadline = ended_ ? kNever : directory_.deadline();
    lock.unlock();
    poll(polled.data(), polled.size(), os::milliseconds_until(deadline));
    lock.lock();
    if (eventfd_t count = 0; std::exchange(woken_, false)) eventfd_read(wake_.get(), &count);
    connected = polled[0].revents == 0 || read();
    if (!ended_) directory_.on_time(os::now());
    outbox();
    connected = connected && outbox_.send(greeting_.socket.get());
    if (connected) hang_up_if_unused();
  }
  const bool node_is_ending = !std::exchange(hung_up_, true);
  end({ErrorCode::kNodeUnreachable,
       fmt::format("the node {} has gone, and the objects that this connection owned with it; "
                   "connect again once it is back",
                   node())});
  lock.unlock();
  memory_.let_go(node_is_ending);
  greeting_.socket = {};
  wake_ = {};
}

bool Session::read() {
  const MutableBytes room = inbox_.room();
  const ssize_t count = recv(greeting_.socket.get(), room.data(), room.size(), 0);
  if (count <= 0) return count < 0 && os::would_block();
  ++reads_;
  return inbox_.receive(count,
                        [this](const wire::Message& message) { return on_message(message); });
}

bool Session::on_message(const wire::Message& message) {
  if (message.kind == wire::Pong::kKind) return true;
  if (Directory::takes(message)) return ended_ || directory_.on_message(message, os::now());
  return wire::ReplyKinds::dispatch(message, [&](const auto& reply) {
    const auto call = calls_.find(reply.tag);
    if (call == calls_.end()) return unpin_all(message);
    call->second->settle(Reply(message));
    calls_.erase(call);
  });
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
