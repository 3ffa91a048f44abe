// One connection to the node, shared by a Client and by the views, drafts and pushes that it made.
//
// Callers write their requests themselves. One thread at a time reads the socket, hands replies to
// their calls and serves the owner's directory. If a caller is waiting, it is that caller, which
// saves a wakeup. Otherwise it is the session's own thread, so that a busy program's objects stay
// readable.
#pragma once

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "base/timeouts.h"
#include "client/deadline.h"
#include "client/frees.h"
#include "client/node_socket.h"
#include "client/store_memory.h"
#include "client/throttle.h"
#include "os/fork.h"
#include "os/process.h"
#include "os/unix_socket.h"
#include "os/wall_clock.h"
#include "ownership/directory/directory.h"
#include "wire/codec.h"
#include "wire/dataset_messages.h"
#include "wire/job_calls.h"
#include "wire/worker_messages.h"

namespace plasmid {

class Call;
class StreamCall;

class Session final : private os::ForkObserver {
 public:
  static Result<std::shared_ptr<Session>> open(const std::string& socket_path, Deadline& deadline);
  Session(Greeting greeting, os::Mapping mapping, os::Mapping lock_page, SessionSocket socket);
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;
  ~Session() = default;

  const std::string& node() const { return greeting_.node; }
  std::shared_ptr<const PeerList> peers() const;
  const Address& address() const { return greeting_.welcome.self.node; }
  uid_t node_user() const { return greeting_.user; }
  gid_t node_group() const { return greeting_.group; }
  int file_desk() const { return greeting_.file_desk.get(); }
  bool has_other_shm() const { return greeting_.has_other_shm; }
  bool are_datasets_immutable() const { return greeting_.welcome.are_datasets_immutable != 0; }
  std::int64_t connected_at_ns() const { return connected_at_ns_; }
  // The node's newest. A kind of message that is newer must not be sent.
  std::uint16_t protocol() const { return greeting_.welcome.protocols.newest; }
  OwnerId owner() const { return greeting_.welcome.self.owner; }
  Duration timeout() const { return Duration(greeting_.welcome.timeout_ns); }
  std::uint64_t capacity() const { return greeting_.welcome.capacity; }
  bool must_confirm_pushes() const { return greeting_.welcome.must_confirm_pushes != 0; }
  std::uint64_t spill_bytes() const { return greeting_.welcome.spill_bytes; }
  StoreMemory& memory() { return memory_; }

  // A forked child inherits this object without its thread, and with locks that nobody will
  // release. Calls that change anything check for that.
  bool is_inherited() const { return os::this_process() != process_; }

  Result<> check_usable();
  bool has_ended();
  // Adds to the error of a session whose node has gone why no other could be opened.
  void note_absence(const Error& why);
  // A new node listens in its node's place, and has not yet had a timeout in which to answer.
  bool awaits_successor();
  bool has_unsent();
  bool is_given_up_by(const Deadline& deadline) const;
  Error silence_error() const;

  // Fills in the ids and the owner of refs that are otherwise complete.
  void issue(std::span<Ref> refs);
  void abandon(std::span<const std::uint64_t> numbers);
  // Frees the objects, and returns true, if this session owns them and only its own node holds
  // them. The order to drop them is queued but not sent.
  bool free_if_only_here(OwnerId owner, std::span<const std::uint64_t> numbers);

  // A job that would end with this session keeps it open, as an object does.
  void set_own_job(JobId job, bool lives);
  // Keeps in use the jobs that would have ended with `earlier`, whose node has restarted.
  void resume_jobs_of(Session& earlier);

  // For Unclaimed, whose address names the put. Taking fails once close() has taken them.
  void add_unclaimed(const void* put, std::span<const Ref> refs);
  std::vector<ObjectId> unclaimed_of(const void* put) const;
  Result<> take_unclaimed(const void* put);
  // REQUIRES: this session has made the objects.
  std::vector<Frees::Batch> batches_of(std::span<const ObjectId> objects) const;

  // Takes over a pin that the node has given, until end_view().
  Result<Bytes> add_view(Extent extent);
  void end_view(std::uint64_t offset);

  void ask_for_audit(const wire::Audit& request);
  void close();
  // From now on the last handle's end closes the connection only once it owns nothing.
  void outlive_handles() { outlives_handles_ = true; }

  // A keyed put has waited in vain for room that it did not need. Later ones look for keys first.
  std::atomic<bool> repeats_lack_room = false;

 private:
  friend class Call;
  friend class StreamCall;

  static constexpr std::size_t kMostUnsent = 16 * kMiB;

  // These REQUIRE the lock.
  Buffer& outbox();
  void send();
  bool send_some();
  bool is_clogged();
  void release_soon();
  void release_returned(Time now);
  void exchange();
  // The caller reads the socket instead of the session's thread, until `call` or one of `others` is
  // settled, or `until` has come.
  void read_for(const Call& call, std::span<const Call* const> others,
                std::unique_lock<std::mutex>& lock, Deadline& deadline, Time until);
  bool can_read() const { return reader_ == nullptr && connected_ && !hung_up_; }
  void watch();
  // Counts the node's silence for the calls that have a Wait::ready, as block() does for others.
  void watch_for_listeners(Time now);
  void drop_later(std::function<void()> listener);
  void end(const Error& error);
  Error closed_error() const;
  Error gone_error() const;
  void free_unclaimed();
  void finish_detached_frees(std::unique_lock<std::mutex>& lock);
  void hang_up_if_unused();
  bool is_needed() const {
    return !ended_ && (directory_.objects() > 0 || frees_.bytes() > 0 || !own_jobs_.empty());
  }
  bool on_message(const wire::Message& message);
  void on_free_reply(wire::Tag tag, const wire::Message& reply);
  void unpin_all(const wire::Message& reply);
  bool on_recall();

  void serve();
  void free_pages_as_views_end(std::unique_lock<std::mutex>& lock, bool node_is_ending);
  void drop_spent_listeners(std::unique_lock<std::mutex>& lock);
  bool read();
  void join_thread();
  // Called when the last handle has gone.
  static void retire(Session* session);

  void before_fork() override;
  void after_fork_in_parent() override { memory_.after_fork_in_parent(); }
  void after_fork_in_child() override;

  Greeting greeting_;
  mutable std::shared_ptr<const PeerList> peers_ = std::move(greeting_.peers);
  // Parsed only when it is needed, since a large cluster's may change several times a second.
  mutable std::string new_peers_;
  const pid_t process_ = os::this_process();
  StoreMemory memory_;
  SessionSocket socket_;

  const std::int64_t connected_at_ns_ = os::wall_clock_ns();
  mutable std::mutex mutex_;
  wire::Inbox inbox_{wire::kLargestWorkerMessage};
  os::SendQueue outbox_;
  RequestThrottle throttle_;
  Time stuck_since_ = kNever;  // While the socket takes nothing of the outbox.
  // Offsets of pins that are to be released, in one batch.
  std::vector<std::uint64_t> unpinned_;
  Time look_for_returns_at_ = kNever;  // While pins are kept only for forked children.
  Directory directory_;
  Map<wire::Tag, Call*> calls_;
  Set<StreamCall*> streams_;
  // Wait::ready callbacks that have run. What they have captured may use the session as it is
  // destroyed, so the session's thread drops them, without the lock.
  std::vector<std::function<void()>> spent_listeners_;
  Ticker listeners_ticker_{timeout()};
  wire::Tag next_tag_ = 1;
  Frees frees_{throttle_, next_tag_, outbox_.buffer()};
  Map<const void*, std::vector<ObjectId>> unclaimed_;
  Set<JobId> own_jobs_;
  bool is_closing_ = false;  // From then on only frees and pushes begin.
  // Counts reads from the node, and the node's own reads from a full socket, since a ping waits
  // behind long requests. Any increase shows that the node is alive.
  std::uint64_t reads_ = 0;
  bool is_socket_full_ = false;  // After the last send.
  // The call whose caller is reading the socket, if there is one.
  const Call* reader_ = nullptr;
  bool reader_sleeps_ = false;
  // A node that must wake each of many workers serves them at a quarter of its usual rate. So a
  // call that the node answers by itself spins longer, to outlast its turn in that queue.
  os::Spinner spinner_{std::chrono::microseconds(250)};
  os::Spinner local_spinner_{std::chrono::microseconds(1500)};
  bool connected_ = true;
  bool hung_up_ = false;
  bool has_forked_ = false;  // With views, which the node has been told.
  std::optional<Error> ended_;
  Time successor_silent_since_ = kNever;

  bool has_freed_pages_ = false;  // At least once, after the connection's end.
  bool has_ended_views_ = false;  // Since then.
  bool is_retired_ = false;       // The thread must delete the session when it ends.
  // Signalled, once the session has hung up, when the reader leaves or one of those three is set.
  std::condition_variable changed_;

  std::atomic<bool> outlives_handles_ = false;
  os::ForkSubscription forks_{*this};
  std::once_flag joined_;
  std::thread::id thread_id_;  // Readable while another thread joins.
  std::thread thread_;
};

// A copy of a message from the node, which outlasts the buffer that it was read into.
class Reply {
 public:
  explicit Reply(const wire::Message& message)
      : body_(message.body.begin(), message.body.end()),
        kind_(message.kind),
        growth_(message.growth) {}

  wire::Message message() const { return {kind_, body_, nullptr, growth_}; }

 private:
  Buffer body_;
  std::uint32_t kind_;
  std::uint16_t growth_;
};

// One request to the node, and the wait for its reply. Destroying a call that has had no reply
// cancels the request.
class Call {
 public:
  explicit Call(Session& session);
  Call(const Call&) = delete;
  Call& operator=(const Call&) = delete;
  ~Call();

  // Gives `request` this call's tag. A call can send again once it has had its reply.
  template <class M, class... Items>
  void send(M request, const Items&... items) {
    if (session_.is_inherited()) return;
    const std::lock_guard lock(session_.mutex_);
    if (!begin()) return;
    request.tag = tag_;
    is_scatter_ = std::is_same_v<M, wire::Scatter>;
    Buffer& outbox = session_.outbox();
    const std::size_t start = outbox.size();
    wire::append(outbox, request, items...);
    if (is_throttled_) session_.throttle_.add(tag_, outbox, start);
    send_or_defer();
  }

  // In place of send(). The reply is a Done with the outcome of a Frees::Answer, and the free goes
  // on even if the call is destroyed. REQUIRES: there is a batch.
  void start_free(std::vector<Frees::Batch> batches);
  std::size_t first_unfinished_batch() const;
  // Adds to the request that is open, and has no reply of its own.
  template <class M>
  void amend(M message) {
    if (session_.is_inherited()) return;
    const std::lock_guard lock(session_.mutex_);
    if (result_) return;
    message.tag = tag_;
    wire::append(session_.outbox(), message);
    session_.send();
  }

  wire::Tag tag() const { return tag_; }
  bool is_settled() const;
  bool is_rejected_for_now() const;  // See wire::Rejected::is_passing.
  bool is_held_back() const;

  // The reply is valid until the call sends again or is destroyed. If the deadline passes first,
  // the request keeps running.
  Result<wire::Message> wait(Deadline& deadline);

  // Like wait(), but also returns within a few milliseconds of one of `others` being settled.
  void wait_unless(std::span<const Call* const> others, Deadline& deadline);

  // Waits until one of `calls` is settled. If the wait ends first, it returns false, and each call
  // gets its `ready`. It also returns true once the node has been silent for too long, which
  // `overall` is then told. REQUIRES: there is a call.
  static bool wait_or_listen(std::span<Call* const> calls, const Wait& wait, Deadline& overall);

  // For a reply of one kind that has no items.
  template <class M>
  Result<M> wait_for(Deadline& deadline) {
    return wait_for_whole<M>(deadline).map([](const M& reply) { return reply; });
  }

  // The same, with its items.
  template <class M>
  Result<wire::In<M>> wait_for_whole(Deadline& deadline) {
    const Result<wire::Message> message = wait(deadline);
    if (!message) return fail(message.error());
    if (const auto reply = message->as<M>()) return *reply;
    return misfit();
  }

  // For a reply of one kind, with an item for each of the request's.
  template <class M>
  Result<std::span<const typename M::Item>> wait_for(Deadline& deadline,
                                                     std::optional<std::size_t> items) {
    const Result<wire::Message> message = wait(deadline);
    if (!message) return fail(message.error());
    const auto reply = message->as<M>();
    if (reply && items.value_or(reply->items.size()) == reply->items.size()) return reply->items;
    return misfit();
  }

  // Undoes whatever the node holds under this tag.
  void cancel();
  // Lets the request run on after the call has been destroyed.
  void detach() { detached_ = true; }
  // From now on, its requests wait their turn in the RequestThrottle.
  void throttle() { is_throttled_ = true; }
  // A hint: the node needs nobody else to answer this, and next to no time.
  void mark_local() { is_local_ = true; }
  // Its messages may wait a moment, to share a system call with others.
  void mark_unhurried() { is_unhurried_ = true; }
  // The caller has taken over the pins of this reply.
  void keep_pins() { kept_pins_ = true; }

 private:
  friend class Session;
  friend class StreamCall;

  static tl::unexpected<Error> misfit() {
    return fail(ErrorCode::kSystem, "the node's reply does not fit the request");
  }

  // How long a waiting caller has not heard from the node.
  struct Silence {
    Ticker ticker;
    std::uint64_t reads;  // The session's, when it began.
    Ticks ticks = 0;
  };

  bool begin();
  Silence resume_silence() const;
  void settle(Result<Reply> result);
  Result<> block(std::unique_lock<std::mutex>& lock, Deadline& deadline,
                 std::span<const Call* const> others = {});
  void wait_for_reader(std::unique_lock<std::mutex>& lock, Deadline& deadline, Time until);
  void wait_as_fiber(std::unique_lock<std::mutex>& lock, os::Fiber& fiber, Time until);
  void listen(const Deadline& deadline);
  void ring();
  bool take_verdict_on_node();
  void send_cancel();
  void send_or_defer() { is_unhurried_ ? session_.release_soon() : session_.send(); }

  Session& session_;
  wire::Tag tag_ = 0;
  bool detached_ = false;
  bool is_local_ = false;
  bool is_unhurried_ = false;
  bool is_throttled_ = false;
  bool kept_pins_ = false;
  bool is_scatter_ = false;  // It outlasts its answer.
  std::optional<Result<Reply>> result_;
  // The Wait::ready callbacks to run when the call is settled.
  std::map<Waiter, std::function<void()>> listeners_;
  std::vector<os::Fiber*> sleepers_;
  // The ticks since the session's `reads_` became `heard_`, while this call had listeners.
  Ticks silence_ = 0;
  std::uint64_t heard_ = 0;
  bool counts_silence_ = false;
  // As a wait without a listener left it when it gave up, for the next to go on from.
  std::optional<Silence> last_waits_silence_;
  // On the heap, so that a forked child can leak it. Destroying it would hang if a thread of the
  // parent was waiting on it.
  std::unique_ptr<std::condition_variable> settled_;
};

}  // namespace plasmid
