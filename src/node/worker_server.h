// The real WorkerLinks: the Unix socket, and a connection for each worker.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "core/core.h"
#include "node/listener.h"
#include "node/memory/draft_recycler.h"
#include "node/memory/oom_guard.h"
#include "node/memory/store_sweeper.h"
#include "node/status/service.h"
#include "node/threads/io_threads.h"
#include "os/file_desk.h"
#include "os/process.h"
#include "os/store_file.h"
#include "os/unix_socket.h"
#include "wire/codec.h"

namespace plasmid {

class WorkerServer final : public WorkerLinks {
 public:
  struct Options {
    std::optional<gid_t> group;  // Whose members are admitted too.
    const OomGuard& oom_guard;
    bool are_datasets_immutable;
  };

  using Reply = std::function<void(Result<>)>;

  class Host {
   public:
    // Before a descriptor is taken. Closes a link if they are short. If it cannot, a worker may use
    // the reserve.
    virtual void make_room() = 0;
    // False if the worker is to wait. Otherwise set_names() has been given the latest.
    virtual bool prepare_for_worker() = 0;
    // In these two, `reply` is called at once, or as an event of the node.
    virtual void remove(const Address& node, bool is_forced, Reply reply) = 0;
    virtual void stop(OwnerId worker, const wire::Stop& stop, Reply reply) = 0;

   protected:
    ~Host() = default;
  };

  // `core` and `host` are not used before the first event.
  WorkerServer(Options options, os::Poller& poller, CoreLock& lock, os::Fd listening,
               const os::StoreFile& store, Core& core, status::Service& status, Host& host);

  Buffer& outbox(OwnerId worker) override;
  std::size_t unread_by(OwnerId worker) const override;
  void recycle(Reservation room) override { recycler_.add(std::move(room)); }
  void renew(Renewal& renewal) override { recycler_.add(renewal); }

  // For wire::Welcome. Tells the workers that are connected too.
  void set_names(std::string names);
  bool has_workers() const { return !connections_.empty(); }

  // Writes, and releases the CoreLock for that. True if a worker has gone or room has come free,
  // which gives the Core more to do.
  bool flush(Time now);
  Time deadline() const {
    if (!with_open_hatch_.empty() || has_replies()) return {};  // Nothing would wake the node.
    return std::min({listener_.deadline(), recycler_.deadline(), look_at_ended_at_});
  }

  // For when the node serves no more, before the Core is destroyed.
  void stop();

  // In a run of calls, polls for a moment after the last. True if it has found something.
  bool linger();
  // Closes them once the run is over.
  void read_hatches();

 private:
  static constexpr Duration kLongestLinger = std::chrono::microseconds(250);

  struct Connection;
  struct WithOpenHatch;

  // A worker that has ended with views, which a child that it forked may still be reading.
  struct Ended {
    OwnerId id;
    std::uint64_t number;
    Time at;
    bool has_only_loans = false;  // Its other views have been released.
  };

  // A worker's children can keep its socket open, so its end is watched for separately.
  struct ExitWatch final : os::Poller::Handler {
    explicit ExitWatch(Connection& of) : connection(of) {}
    void on_ready(bool /*readable*/, bool /*writable*/) override;

    Connection& connection;
    os::PolledFd process;
  };

  struct Connection final : os::Poller::Handler, ListHook<Connection>, ListHook<WithOpenHatch> {
    Connection(WorkerServer& of, OwnerId worker) : server(of), id(worker) {}
    void on_ready(bool readable, bool writable) override;
    std::size_t unsent() const { return queued + outbox.size(); }
    bool has_room_for_replies();
    // These return false if the connection must be closed. Reading stops at so many unread replies.
    bool read(std::size_t most_unread);
    bool read_hatch();
    bool note_received(bool is_understood);
    void hold_or_skip(const wire::Inbox::Begun& large);
    bool on_message(const wire::Message& message);
    void note_traffic(std::size_t received, std::size_t sent);
    void end_write();

    WorkerServer& server;
    OwnerId id;
    os::PolledFd socket;
    os::Fd store_file;         // Shares its locks with the worker's.
    std::uint64_t number = 0;  // That it was opened with.
    bool has_forked = false;
    bool lacks_names = false;
    ExitWatch exit_watch{*this};
    wire::Inbox inbox{wire::kLargestWorkerMessage};
    std::optional<wire::BacklogShare> for_message;  // The heap of one that the inbox is holding.
    std::optional<wire::BacklogShare>
        for_kernel;  // Its socket and files, which malloc does not see.
    os::Mapping hatches;
    Hatch hatch;  // From the worker.
    // The Core appends to `outbox`, which takes the place of `queue` once that has been sent.
    Buffer outbox;
    os::SendQueue queue;  // Only the thread that is writing may touch this, and the next.
    bool is_broken = false;
    std::size_t queued = 0;  // Its size before that write.
    // How many more bytes can pass even if the worker has not run since askers were set aside.
    std::size_t buffered_in = 0;
    std::size_t buffer_out = 0;
    bool write_counts = false;  // It began after that.
  };

  void accept(os::Fd socket);
  bool welcome(Connection& connection, os::Fd for_mapping);
  void send_names(Connection& connection);
  bool has_replies() const { return !to_flush_.empty() && !writing_.is_under_way(); }
  void write();
  void note_fork(Connection& connection);
  void note_call();
  Reply reply_to(OwnerId worker, wire::Tag tag);
  void reject(OwnerId worker, wire::Tag tag, const Error& error);
  void send_overview(OwnerId worker, wire::Tag tag, std::string_view node);
  void close_after_reading(Connection& connection);
  void close(Connection& connection);
  void release_unlent_views(Ended& ended);
  void remove_unmapped_workers(Time now);

  Options options_;
  std::string names_;
  os::Poller& poller_;
  CoreLock& lock_;
  const os::StoreFile& store_;
  Core& core_;
  status::Service& status_;
  Host& host_;
  os::FileDesk file_desk_{poller_, options_.group};
  Listener listener_;
  StableMap<OwnerId, Connection> connections_;
  List<Connection> to_flush_;
  List<Connection> being_written_;
  UnlockedIo writing_;
  List<Connection, WithOpenHatch> with_open_hatch_;
  bool has_lingered_ = false;  // Before this round, so it is likely to after it.
  std::uint64_t accepted_ = 0;
  std::vector<Ended> ended_;
  std::size_t forked_ = 0;  // The connections whose worker has forked with views.
  Time last_ended_at_;
  Time look_at_ended_at_ = kNever;
  StoreSweeper sweeper_{store_};
  DraftRecycler recycler_{store_, core_};
  bool any_closed_ = false;
  os::Spinner spinner_{kLongestLinger};
  Time last_call_;
};

}  // namespace plasmid
