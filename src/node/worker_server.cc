#include "node/worker_server.h"

#include <poll.h>

#include "node/log.h"

namespace plasmid {
namespace {

// Backpressure: with this many bytes of replies unread, a worker's requests are no longer read.
constexpr std::size_t kMostUnread = 64 * kMiB;
// With more replies unread, a worker's requests are read only while there is heap for as many
// again.
constexpr std::size_t kAlwaysUnread = 256 * kKiB;
// The kernel keeps about this much for a worker's socket and files, and charges it to the node.
constexpr std::uint64_t kKernelBytesForWorker = 8 * kKiB;
constexpr int kMostReadsAtOnce = 16;
constexpr Duration kQuickestLook = std::chrono::milliseconds(1);
constexpr Duration kSlowestLook = std::chrono::milliseconds(250);
constexpr Duration kLongestUnswept = std::chrono::milliseconds(100);

}  // namespace

WorkerServer::WorkerServer(Options options, os::Poller& poller, CoreLock& lock, os::Fd listening,
                           const os::StoreFile& store, Core& core, status::Service& status,
                           Host& host)
    : options_(options),
      poller_(poller),
      lock_(lock),
      store_(store),
      core_(core),
      status_(status),
      host_(host),
      listener_(
          poller, std::move(listening), [this](os::Fd fd) { accept(std::move(fd)); },
          [this] {
            host_.make_room();
            return host_.prepare_for_worker();
          }) {}

std::size_t WorkerServer::unread_by(OwnerId worker) const {
  const Connection* connection = find_stable(connections_, worker);
  return connection != nullptr ? connection->unsent() : 0;
}

Buffer& WorkerServer::outbox(OwnerId worker) {
  Connection& connection = *connections_.at(worker);
  enlist(to_flush_, connection);
  return connection.outbox;
}

void WorkerServer::set_names(std::string names) {
  if (names == names_) return;
  names_ = std::move(names);
  for (const auto& [id, connection] : connections_) send_names(*connection);
}

// A worker that does not read is sent only the latest, once it does.
void WorkerServer::send_names(Connection& connection) {
  connection.lacks_names = connection.unsent() >= kAlwaysUnread;
  if (!connection.lacks_names) wire::append(outbox(connection.id), wire::Members{}, names_);
}

// The socket file's mode keeps other users out, and this check does too if that mode is loosened.
void WorkerServer::accept(os::Fd socket) {
  const ucred worker = os::credentials_of(socket.get());
  const bool is_member = options_.group && os::peer_is_in_group(socket.get(), *options_.group);
  if (worker.uid != geteuid() && worker.uid != 0 && !is_member) {
    return log::warn("worker_refused", "it is another user's; --group admits other users",
                     {{"uid", std::to_string(worker.uid)}});
  }
  if (const auto refusal = core_.objection_to_worker()) {
    Buffer message;
    wire::append(message, wire::Rejected{0, static_cast<std::uint32_t>(refusal->code)},
                 refusal->message);
    std::ignore = ::send(socket.get(), message.data(), message.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
    return log::warn("worker_refused", "there is no memory left beside the store");
  }
  host_.make_room();
  os::Fd file = store_.open_for_worker(accepted_);
  host_.make_room();
  os::Fd for_mapping = store_.open_for_mapping(accepted_);
  if (!file || !for_mapping) return log::warn("worker_refused", explain(Cause::kNoDescriptors));

  options_.oom_guard.rank_worker(worker.pid);
  // A worker in another PID namespace has no id here, and zero stands for the node itself.
  const OwnerId id = core_.add_worker(worker.pid != 0 ? worker.pid : -1);
  Connection& connection = find_or_make(connections_, id, *this, id);
  connection.socket = {poller_, std::move(socket), connection};
  connection.store_file = std::move(file);
  connection.number = accepted_++;
  connection.for_kernel.emplace(core_.tools().heap.promised(), kKernelBytesForWorker);
  if (!welcome(connection, std::exchange(for_mapping, {}))) return close(connection);
  host_.make_room();
  os::Fd process = os::watch_process(worker.pid);
  if (!process && errno == ESRCH) return close_after_reading(connection);
  connection.exit_watch.process = {poller_, std::move(process), connection.exit_watch};
}

bool WorkerServer::welcome(Connection& connection, os::Fd for_mapping) {
  const Settings& settings = core_.context().settings;
  Buffer& buffer = outbox(connection.id);
  const wire::Welcome message{{},
                              0,
                              {connection.id, settings.self},
                              store_.size,
                              settings.timeout.count(),
                              core_.store().capacity(),
                              settings.spill_bytes,
                              core_.workers().at(connection.id)->must_confirm_pushes() ? 1U : 0U,
                              options_.are_datasets_immutable ? 1U : 0U};
  wire::append(buffer, message, names_);
  std::uint64_t sent = 0;
  const auto send = [&](const os::Fd& file) {
    const Bytes byte = Bytes(buffer).subspan(sent++, 1);
    return os::send_with_fd(connection.socket.get(), byte, file.get()) == 1;
  };
  if (!send(connection.store_file) || !send(std::exchange(for_mapping, {}))) return false;
  if (!send(file_desk_.for_workers())) return false;
  // Without this page the worker is only slower.
  const os::Fd page = os::make_page_for_hatches();
  auto hatches = os::Mapping::map(page.get(), Hatch::kBoth, os::Mapping::Access::kWrite);
  if (page && hatches) {
    if (!send(page)) return false;
    connection.hatches = std::move(*hatches);
    connection.hatch = {Hatch::kToNode.of(connection.hatches.bytes()), 0};
    connection.queue.set_hatch({Hatch::kToWorker.of(connection.hatches.bytes()), sent});
  }
  buffer.erase(buffer.begin(), buffer.begin() + static_cast<std::ptrdiff_t>(sent));
  return true;
}

// The poller may call spuriously, so the exit is confirmed: a mistake would free memory that the
// worker is still writing.
void WorkerServer::ExitWatch::on_ready(bool /*readable*/, bool /*writable*/) {
  pollfd ended{.fd = process.get(), .events = POLLIN};
  if (poll(&ended, 1, 0) != 1) return;
  connection.server.close_after_reading(connection);
}

void WorkerServer::Connection::on_ready(bool readable, bool writable) {
  if (writable) enlist(server.to_flush_, *this);
  if (readable && !read(kAlwaysUnread)) server.close(*this);
}

bool WorkerServer::Connection::has_room_for_replies() {
  if (unsent() < kAlwaysUnread) return true;
  HeapBudget& heap = server.core_.workers().at(id)->tools().heap;
  return unsent() < kMostUnread && heap.take(2 * unsent(), HeapBudget::Use::kCalls);
}

bool WorkerServer::Connection::read(std::size_t most_unread) {
  if (!read_hatch()) return false;
  for (int i = 0; i < kMostReadsAtOnce; ++i) {
    const MutableBytes room = inbox.room();
    const ssize_t count = recv(socket.get(), room.data(), room.size(), 0);
    if (count <= 0) return count < 0 && os::would_block();
    // The clock is read after the socket. If the node was frozen just before the read, an older
    // time would make expired leases look fresh.
    server.core_.set_time(os::now());
    note_traffic(count, 0);
    hatch.note_on_socket(count);
    if (!note_received(inbox.receive(count, std::bind_front(&Connection::on_message, this)))) {
      return false;
    }
    if (count < std::ssize(room) || unsent() >= most_unread) break;
  }
  return true;
}

bool WorkerServer::Connection::read_hatch() {
  ListHook<WithOpenHatch>::unlink();
  const Bytes passed = hatch.close();
  if (passed.empty()) return true;
  server.core_.set_time(os::now());  // As after any read.
  return note_received(inbox.receive_copy(passed, std::bind_front(&Connection::on_message, this)));
}

bool WorkerServer::Connection::note_received(bool is_understood) {
  if (!is_understood) {
    log::warn("worker_dropped", "it broke the protocol",
              {{"pid", std::to_string(os::credentials_of(socket.get()).pid)}});
  } else if (const auto large = inbox.outgrown_by()) {
    hold_or_skip(*large);
  }
  return is_understood;
}

void WorkerServer::read_hatches() {
  for (const Connection& connection : with_open_hatch_) connection.hatch.expect();
  const bool is_over = core_.context().now >= last_call_ + kLongestLinger;
  for_each_member(with_open_hatch_, [&](Connection& connection) {
    if ((is_over || connection.hatch.is_full()) && !connection.read_hatch()) close(connection);
  });
}

// More bytes than the socket could hold prove that the worker has run.
void WorkerServer::Connection::note_traffic(std::size_t received, std::size_t sent) {
  OwnerPort* owner = server.core_.workers().at(id)->owner();
  if (owner == nullptr) return;
  if (received > buffered_in || sent > buffer_out) owner->pulse().on_sign_of_life();
  buffered_in -= std::min(received, buffered_in);
  buffer_out -= std::min(sent, buffer_out);
  if (!owner->pulse().set_askers_aside()) return;
  buffered_in = os::unread_bytes(socket.get());
  buffer_out = os::most_buffered_bytes(socket.get());
  write_counts = false;
}

void WorkerServer::Connection::hold_or_skip(const wire::Inbox::Begun& large) {
  const auto tag = load<wire::Tag>(large.start.body);  // Every request begins with its tag.
  Worker& worker = *server.core_.workers().at(id);
  if (!worker.take_heap_or_refuse(large.start, tag, large.size)) return inbox.skip(large);
  inbox.hold(large);
  for_message.emplace(worker.tools().heap.promised(), large.size);
}

bool WorkerServer::Connection::on_message(const wire::Message& message) {
  for_message.reset();
  if (!wire::FromOwnerKinds::include(message)) server.note_call();
  const auto ask = message.as<wire::AskOverview>();
  if (ask) server.send_overview(id, ask->tag, {ask->items.data(), ask->items.size()});
  const auto removal = message.as<wire::Remove>();
  if (removal)
    server.host_.remove(removal->node, removal->is_forced != 0, server.reply_to(id, removal->tag));
  const auto stop = message.as<wire::Stop>();
  if (stop) server.host_.stop(id, *stop, server.reply_to(id, stop->tag));
  const auto fork = message.as<wire::Forking>();
  if (fork) server.note_fork(*this);
  return ask || removal || stop || fork || server.core_.on_worker_message(id, message);
}

void WorkerServer::send_overview(OwnerId worker, wire::Tag tag, std::string_view node) {
  status_.ask(node, [=, this](Result<std::string_view> text) {
    const Connection* connection = find_stable(connections_, worker);
    if (connection == nullptr) return;
    if (connection->unsent() >= kMostUnread)
      text = fail(ErrorCode::kTimeout, "too many replies are unread");
    if (text) return wire::append(outbox(worker), wire::Overview{tag}, *text);
    reject(worker, tag, text.error());
  });
}

WorkerServer::Reply WorkerServer::reply_to(OwnerId worker, wire::Tag tag) {
  return [this, worker, tag](const Result<>& done) {
    if (!connections_.contains(worker)) return;
    done ? wire::append(outbox(worker), wire::Done{tag}) : reject(worker, tag, done.error());
  };
}

void WorkerServer::reject(OwnerId worker, wire::Tag tag, const Error& error) {
  wire::append(outbox(worker), wire::Rejected{tag, static_cast<std::uint32_t>(error.code)},
               error.message);
}

void WorkerServer::note_fork(Connection& connection) {
  if (std::exchange(connection.has_forked, true)) return;
  ++forked_;
  sweeper_.start();
}

// Reads what is left first, since a worker may have asked for a push just before it exited.
void WorkerServer::close_after_reading(Connection& connection) {
  connection.read(SIZE_MAX);
  close(connection);
}

void WorkerServer::close(Connection& connection) {
  writing_.wait();
  const OwnerId id = connection.id;
  core_.end_worker(id);
  const Views& views = core_.workers().at(id)->views();
  os::KeptPages kept(store_.size);
  views.for_each_extent([&](Extent extent) {
    if (extent.offset < store_.size) return kept.add(extent);
    for (const Extent part : store_.remapped->in_file(extent)) kept.add(part);
  });
  os::unlock_except(connection.store_file.get(), kept);
  const std::uint64_t number = connection.number;
  if (connection.has_forked && --forked_ == 0) look_at_ended_at_ = os::now();
  connections_.erase(id);
  any_closed_ = true;
  if (views.bytes() == 0 || !store_.is_open_for_worker(number)) return core_.remove_worker(id);
  last_ended_at_ = look_at_ended_at_ = os::now();
  ended_.push_back({id, number, last_ended_at_});
}

void WorkerServer::release_unlent_views(Ended& ended) {
  if (ended.has_only_loans) return;
  const auto lent = store_.last_loan_of(ended.number, static_cast<std::uint64_t>(ended.id));
  if (!lent) return;
  ended.has_only_loans = core_.workers().at(ended.id)->views().release_all_but([&](Extent extent) {
    return std::ranges::all_of(core_.store().pager().table().in_file(extent),
                               [&](Extent part) { return lent->covers(part); });
  });
  if (!ended.has_only_loans) last_ended_at_ = os::now();  // So that the next look comes soon.
  any_closed_ = true;
}

// Nothing tells of the end of a mapping, so this polls. Most end a moment after their connection.
void WorkerServer::remove_unmapped_workers(Time now) {
  std::erase_if(ended_, [this](const Ended& ended) {
    if (store_.is_open_for_worker(ended.number)) return false;
    core_.remove_worker(ended.id);
    any_closed_ = true;
    return true;
  });
  for (Ended& ended : ended_) release_unlent_views(ended);
  if (ended_.empty()) {
    if (forked_ == 0) sweeper_.dismiss();
  } else if (now - ended_.front().at >= kLongestUnswept) {
    sweeper_.start();
  }
  const Duration pause = std::clamp(now - last_ended_at_, kQuickestLook, kSlowestLook);
  look_at_ended_at_ = ended_.empty() ? kNever : now + pause;
}

// A child of a worker that has ended keeps the file, and has no thread that would free its pages.
void WorkerServer::stop() {
  for (const auto& [id, connection] : connections_) {
    connection->for_message.reset();
    connection->for_kernel.reset();
  }
  recycler_.stop();
  if (!ended_.empty() || forked_ > 0)
    os::free_pages_except(store_.file.get(), os::KeptPages(store_.size));
  sweeper_.dismiss();
}

// Tells the spinner the time since the last call. Calls that were read together count as one.
void WorkerServer::note_call() {
  const Time now = core_.context().now;
  if (now != last_call_) spinner_.note_wait(now - std::exchange(last_call_, now));
}

bool WorkerServer::linger() {
  const auto look = [this] {
    return poller_.wait(os::now()) ||
           std::ranges::any_of(with_open_hatch_, &Hatch::is_full, &Connection::hatch);
  };
  return has_lingered_ = spinner_.spin(last_call_, look, sched_yield);
}

// To wake a worker takes longer than most decisions. A thread that finds another writing leaves its
// replies to that one's next round.
void WorkerServer::write() {
  being_written_.swap(to_flush_);
  for (Connection& connection : being_written_) {
    if (connection.queued == 0) connection.queue.buffer().swap(connection.outbox);
    connection.queued = connection.queue.size();
    connection.write_counts = true;
    if (!has_lingered_ || connection.unsent() >= kAlwaysUnread) continue;
    connection.hatch.open();
    enlist(with_open_hatch_, connection);
  }
  std::ignore = writing_.run(lock_, [this] {
    for (Connection& connection : being_written_)
      connection.is_broken = !connection.queue.send(connection.socket.get());
  });
  while (!being_written_.empty()) take_front(being_written_).end_write();
}

void WorkerServer::Connection::end_write() {
  if (is_broken) return server.close_after_reading(*this);
  const std::size_t sent = std::exchange(queued, queue.size()) - queue.size();
  note_traffic(0, write_counts ? sent : 0);
  if (unsent() == 0) outbox.swap(queue.buffer());  // So that only one of them keeps memory.
  if (queued == 0 && !outbox.empty()) enlist(server.to_flush_, *this);
  if (lacks_names) server.send_names(*this);
  socket.watch(has_room_for_replies(), queued > 0);
}

bool WorkerServer::flush(Time now) {
  listener_.on_time(now);
  if (now >= look_at_ended_at_) remove_unmapped_workers(now);
  recycler_.renew_some();
  if (has_replies()) write();
  has_lingered_ = false;
  const bool has_recycled = recycler_.on_time(now);
  return std::exchange(any_closed_, false) || has_recycled;
}

}  // namespace plasmid
