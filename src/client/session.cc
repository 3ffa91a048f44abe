#include "client/session.h"

#include <fmt/core.h>

#include <algorithm>
#include <functional>
#include <iterator>
#include <system_error>

#include "base/timeouts.h"
#include "os/tcp.h"
#include "wire/dataset_messages.h"
#include "wire/key_messages.h"

namespace plasmid {
namespace {

// Views end in bursts, so a release waits this long to share a message with others.
constexpr Duration kReleaseWithin = std::chrono::milliseconds(1);
// Nothing tells of a forked child's end, or of another worker's once the node has gone.
constexpr Duration kLookForChildren = std::chrono::milliseconds(50);
constexpr Duration kLookForWorkers = std::chrono::seconds(1);

}  // namespace

Result<std::shared_ptr<Session>> Session::open(const std::string& socket_path, Deadline& deadline) {
  Result<Greeting> greeting = greet_node(socket_path, deadline);
  if (!greeting) return fail(greeting.error());
  auto mapping = os::Mapping::map(greeting->store_file.get(), {0, greeting->welcome.file_size},
                                  os::Mapping::Access::kRead);
  if (!mapping) return fail(mapping.error());
  auto lock = os::Mapping::map(greeting->store_lock.get(), {0, 1}, os::Mapping::Access::kRead);
  if (!lock) return fail(lock.error());
  Result<SessionSocket> socket = SessionSocket::open(std::move(greeting->socket));
  if (!socket) return fail(socket.error());
  try {
    return std::shared_ptr<Session>(new Session(std::move(*greeting), std::move(*mapping),
                                                std::move(*lock), std::move(*socket)),
                                    retire);
  } catch (const std::system_error& error) {
    return fail(ErrorCode::kSystem,
                fmt::format("cannot start the connection's thread: {}", error.what()));
  }
}

Session::Session(Greeting greeting, os::Mapping mapping, os::Mapping lock_page,
                 SessionSocket socket)
    : greeting_(std::move(greeting)),
      memory_({std::move(greeting_.store_file), std::move(mapping)},
              {std::move(greeting_.store_lock), std::move(lock_page)}, greeting_.welcome.file_size),
      socket_(std::move(socket)),
      directory_(greeting_.welcome.self, timeout(), outbox_.buffer()) {
  if (const MutableBytes page = greeting_.hatches.bytes(); !page.empty()) {
    socket_.hatch() = {Hatch::kToWorker.of(page), greeting_.size};
    outbox_.set_hatch({Hatch::kToNode.of(page), 0});
  }
  const std::lock_guard lock(mutex_);
  wire::append(outbox(), wire::WorkerHello{});
  send();
  thread_ = os::thread_without_signals([this] { serve(); });
  thread_id_ = thread_.get_id();
}

// The thread outlasts the handles while forked children have views, or objects need their owner.
void Session::retire(Session* session) {
  if (session->is_inherited()) return;
  const os::Uncancellable in_destructor;
  if (session->outlives_handles_) {
    const std::lock_guard lock(session->mutex_);
    session->is_retired_ = session->is_needed();
    if (session->is_retired_) return session->thread_.detach();
  }
  session->close();
  {
    const std::lock_guard lock(session->mutex_);
    session->is_retired_ =
        session->memory_.has_pins() || session->thread_.get_id() == std::this_thread::get_id();
    if (session->is_retired_) return session->thread_.detach();
  }
  session->join_thread();
  delete session;
}

void Session::before_fork() {
  if (!is_inherited() && memory_.has_pins()) {
    const std::lock_guard lock(mutex_);
    if (!hung_up_ && !std::exchange(has_forked_, true)) {
      wire::append(outbox(), wire::Forking{});
      send();
    }
  }
  memory_.before_fork(greeting_.welcome.self.owner);
}

// A child that kept the socket would hide from the node that its parent has run another program.
void Session::after_fork_in_child() {
  socket_ = {};
  os::ExitDelay::forget_all();
  memory_.after_fork_in_child();
}

Result<> Session::check_usable() {
  if (is_inherited()) {
    return fail(ErrorCode::kNodeUnreachable,
                "this connection was made before the process forked; connect again in the child");
  }
  const std::lock_guard lock(mutex_);
  return ended_ ? fail(*ended_) : Result<>();
}

// The socket is asked too, since the session's thread may not have run since the node ended.
bool Session::has_ended() {
  if (is_inherited()) return true;
  const std::lock_guard lock(mutex_);
  const os::Uncancellable while_locked;
  return ended_ || os::has_hung_up(socket_.fd());
}

bool Session::has_unsent() {
  const std::lock_guard lock(mutex_);
  return outbox_.size() > 0;
}

bool Session::is_given_up_by(const Deadline& deadline) const {
  if (is_inherited()) return false;
  const std::lock_guard lock(mutex_);
  return deadline.has_given_up_on_node(reads_);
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
  Result<Bytes> bytes = ended_ ? fail(*ended_) : memory_.add_view(extent);
  if (bytes) return bytes;
  unpinned_.push_back(extent.offset);
  release_soon();
  return bytes;
}

void Session::end_view(std::uint64_t offset) {
  memory_.remove_view(offset);
  if (is_inherited()) return;
  const std::lock_guard lock(mutex_);
  if (hung_up_) {
    has_ended_views_ = true;
    return changed_.notify_all();
  }
  release_soon();
}

void Session::ask_for_audit(const wire::Audit& request) {
  const std::lock_guard lock(mutex_);
  if (!ended_) wire::append(outbox(), request);
}

void Session::close() {
  if (is_inherited()) return;
  const os::Uncancellable until_closed;
  memory_.stop_writing();
  std::unique_lock lock(mutex_);
  is_closing_ = true;
  free_unclaimed();
  if (std::this_thread::get_id() != thread_id_) finish_detached_frees(lock);
  if (!ended_) {
    wire::append(outbox(), wire::Close{});
    end(closed_error());
    send();
    hang_up_if_unused();
  }
  ended_ = closed_error();  // Also if its node had gone before.
  if (!hung_up_ || std::this_thread::get_id() == thread_id_) return;
  // The thread lets go of the store, whose memory the caller may need for a new node.
  changed_.wait(lock, [this] { return has_freed_pages_; });
  lock.unlock();
  if (!memory_.has_pins()) join_thread();
}

Error Session::closed_error() const {
  return {ErrorCode::kNodeUnreachable, fmt::format("this connection to {} is closed", node())};
}

Error Session::gone_error() const {
  return {ErrorCode::kNodeUnreachable,
          fmt::format("the node {} has gone, and the objects that this connection owned with it",
                      node())};
}

void Session::note_absence(const Error& why) {
  const std::lock_guard lock(mutex_);
  successor_silent_since_ =
      why.code == ErrorCode::kTimeout ? std::min(successor_silent_since_, os::now()) : kNever;
  if (ended_ && !is_closing_)
    ended_->message = gone_error().message + "; it is not back yet: " + why.message;
}

bool Session::awaits_successor() {
  const std::lock_guard lock(mutex_);
  return !is_closing_ && successor_silent_since_ != kNever &&
         os::now() - successor_silent_since_ < timeout();
}

// The puts cannot do this themselves: one may be paused, or may have called close() from a signal.
void Session::free_unclaimed() {
  if (ended_ || unclaimed_.empty()) return;
  // Cancel first, so that no offer of an object can follow the order to drop it.
  for (auto& [tag, call] : std::exchange(calls_, {})) {
    if (call->detached_) {
      calls_.emplace(tag, call);
    } else {
      call->settle(fail(closed_error()));
      call->send_cancel();
    }
  }
  for (const auto& [put, objects] : std::exchange(unclaimed_, {})) {
    frees_.start(next_tag_++, batches_of(objects));
  }
  send();
}

// Nobody has the refs of a detached put that has failed, so what is not freed now stays for good.
void Session::finish_detached_frees(std::unique_lock<std::mutex>& lock) {
  const auto is_done = [this, before = next_tag_] { return !frees_.has_lasting(before); };
  std::uint64_t reads = reads_;
  for (Ticks silence = 0; silence < kGiveUpAfter;) {
    if (changed_.wait_for(lock, tick_length(timeout()), is_done)) return;
    silence = std::exchange(reads, reads_) == reads_ ? silence + 1 : 0;
  }
}

void Session::join_thread() {
  std::call_once(joined_, [this] { thread_.join(); });
}

// Releases go ahead of any request, because the request may need the memory that they free.
// The node handles a message at a stroke, so each is short.
Buffer& Session::outbox() {
  std::ranges::copy(memory_.take_released(), std::back_inserter(unpinned_));
  for_each_part(unpinned_, wire::kMostItems,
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
  const os::Uncancellable while_locked;
  const std::size_t before = outbox_.size();
  const bool is_intact = outbox_.send(socket_.fd());
  const bool was_full = std::exchange(is_socket_full_, outbox_.size() > 0);
  if (was_full && outbox_.size() < before) ++reads_;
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

void Session::release_returned(Time now) {
  if (!memory_.awaits_children()) {
    look_for_returns_at_ = kNever;
    return;
  }
  if (look_for_returns_at_ == kNever || look_for_returns_at_ <= now) {
    memory_.collect_returns();
    look_for_returns_at_ = now + kLookForChildren;
  }
  socket_.wake_thread_by(look_for_returns_at_);
}

void Session::drop_later(std::function<void()> listener) {
  if (!listener) return;
  spent_listeners_.push_back(std::move(listener));
  release_soon();
}

void Session::drop_spent_listeners(std::unique_lock<std::mutex>& lock) {
  if (spent_listeners_.empty()) return;
  auto spent = std::exchange(spent_listeners_, {});
  lock.unlock();
  spent.clear();
  lock.lock();
}

void Session::end(const Error& error) {
  if (ended_) return;
  ended_ = error;
  throttle_.clear();
  frees_.clear();
  for (auto& [tag, call] : std::exchange(calls_, {})) call->settle(fail(error));
}

// After close(), the connection is what keeps live views pinned.
void Session::hang_up_if_unused() {
  if (!ended_ || hung_up_ || memory_.has_pins()) return;
  hung_up_ = true;
  shutdown(socket_.fd(), SHUT_RDWR);
}

// One round on the socket: reads what has come, runs the directory's timers, and sends.
void Session::exchange() {
  if (!connected_ || hung_up_) return;
  const os::Uncancellable while_locked;
  connected_ = read();
  const Time now = os::now();
  if (!ended_ && directory_.deadline() <= now) directory_.on_time(now);
  watch_for_listeners(now);
  outbox();
  connected_ = connected_ && send_some();
  watch();
  if (!connected_) return socket_.wake_thread_by(now);
  if (!ended_)
    socket_.wake_thread_by(std::min(directory_.deadline(), listeners_ticker_.deadline()));
}

// The session's own thread.
void Session::serve() {
  std::unique_lock lock(mutex_);
  while (connected_ && !hung_up_) {
    lock.unlock();
    socket_.sleep_as_thread();
    lock.lock();
    socket_.clear_alarm_if_past(os::now());
    release_returned(os::now());
    exchange();
    drop_spent_listeners(lock);
    if (is_retired_ && !ended_ && !is_needed()) {
      lock.unlock();
      close();
      lock.lock();
    }
    if (connected_) hang_up_if_unused();
  }
  const bool node_is_ending = !std::exchange(hung_up_, true);
  end(gone_error());
  changed_.wait(lock, [this] { return reader_ == nullptr; });
  socket_ = {};
  lock.unlock();
  memory_.stop_writing();
  lock.lock();
  drop_spent_listeners(lock);
  free_pages_as_views_end(lock, node_is_ending);
  if (!is_retired_) return;
  lock.unlock();
  delete this;
}

// A pass takes time for each view, so the pause after it is at least ten times as long.
void Session::free_pages_as_views_end(std::unique_lock<std::mutex>& lock, bool node_is_ending) {
  while (true) {
    has_ended_views_ = false;
    lock.unlock();
    const Time began = os::now();
    const bool has_pins = memory_.free_unpinned_pages(std::exchange(node_is_ending, false));
    const Duration pause = std::min(10 * (os::now() - began), kLookForWorkers);
    lock.lock();
    has_freed_pages_ = true;
    changed_.notify_all();
    if (!has_pins) return;
    changed_.wait_for(lock, pause, [this] { return !memory_.has_pins(); });
    changed_.wait_for(lock, memory_.awaits_children() ? kLookForChildren : kLookForWorkers,
                      [this] { return has_ended_views_; });
  }
}

bool Session::read() {
  const auto handle = std::bind_front(&Session::on_message, this);
  if (const Bytes passed = socket_.hatch().close(); !passed.empty()) {
    ++reads_;
    return inbox_.receive_copy(passed, handle);
  }
  const MutableBytes room = inbox_.room();
  const ssize_t count = recv(socket_.fd(), room.data(), room.size(), 0);
  if (count <= 0) return count < 0 && os::would_block();
  ++reads_;
  socket_.hatch().note_on_socket(count);
  return inbox_.receive(count, handle);
}

std::shared_ptr<const PeerList> Session::peers() const {
  if (is_inherited()) return peers_;
  const std::lock_guard lock(mutex_);
  if (!new_peers_.empty()) peers_ = std::make_shared<PeerList>(std::exchange(new_peers_, {}));
  return peers_;
}

bool Session::on_message(const wire::Message& message) {
  if (message.kind == wire::Pong::kKind) return true;
  if (message.kind == wire::Recall::kKind) return on_recall();
  if (const auto paged = message.as<wire::Paged>()) {
    memory_.note_alias(paged->alias, paged->items);
    return true;
  }
  if (const auto members = message.as<wire::Members>()) {
    new_peers_.assign(members->items.begin(), members->items.end());
    return true;
  }
  if (Directory::takes(message)) return ended_ || directory_.on_message(message, os::now());
  const auto settle = [&](const auto& reply) {
    if (frees_.awaits(reply.tag)) return on_free_reply(reply.tag, message);
    const auto call = calls_.find(reply.tag);
    if (call == calls_.end()) return unpin_all(message);
    throttle_.remove(reply.tag, outbox());
    call->second->settle(Reply(message));
    calls_.erase(call);
  };
  return wire::ReplyKinds::dispatch(message, settle) ||
         wire::JobReplyKinds::dispatch(message, settle) ||
         wire::KeyReplyKinds::dispatch(message, settle) ||
         wire::DatasetReplyKinds::dispatch(message, settle);
}

void Session::on_free_reply(wire::Tag tag, const wire::Message& reply) {
  const std::optional<Frees::Answer> answer = frees_.on_reply(tag, reply);
  if (answer) changed_.notify_all();
  const auto call = answer ? calls_.find(answer->call) : calls_.end();
  if (!answer || call == calls_.end()) return;
  Buffer done;
  wire::append(done, wire::Done{answer->call}, std::span(&answer->outcome, 1));
  Bytes encoded = done;
  call->second->settle(Reply(wire::take_message(encoded).value()));
  calls_.erase(call);
}

// Releases the pins in a reply that no caller waits for any more.
void Session::unpin_all(const wire::Message& reply) {
  const auto unpin = [&](const wire::Outcome& outcome) {
    if (!outcome.failure) unpinned_.push_back(wire::Got::offset_in(outcome));
  };
  if (const auto got = reply.as<wire::Got>()) std::ranges::for_each(got->items, unpin);
  if (const auto streamed = reply.as<wire::Streamed>()) {
    std::ranges::for_each(streamed->items, unpin, &wire::IndexedOutcome::outcome);
  }
}

}  // namespace plasmid
