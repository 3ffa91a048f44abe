// The Core makes all of a node's decisions, and does none of its I/O. It is given events and the
// time. It queues messages through Links and WorkerLinks, and says when it must next be woken. The
// real node and the simulator drive it in the same way:
//
//     set_time(now);  any events;  flush();  send what was queued;  sleep until deadline()
//
// It is not safe across threads: the caller lets one thread in at a time.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string_view>
#include <utility>
#include <vector>

#include "base/time.h"
#include "ownership/directory/directory.h"
#include "requests/get/stream.h"
#include "requests/worker.h"
#include "transfer/transfer.h"
#include "wire/route.h"

namespace plasmid {

namespace catalog {
class Client;
class Enrolment;
class Uplink;
}  // namespace catalog

// What the Core knows of src/datasets, which is built on it. The Core forwards dataset messages to
// the layer, and the layer reaches objects as a worker does.
class Layer {
 public:
  // The layer's own worker, and the buffer in which the messages for that worker collect.
  struct Seat {
    OwnerId worker;
    Buffer& inbox;
  };

  struct Usage {
    std::uint64_t count = 0;
    std::uint64_t primaries = 0;  // A drain waits for these.
    std::uint64_t bytes = 0;
    std::uint64_t evictable_bytes = 0;
    std::uint64_t read_bytes = 0;  // From master copies, by this node's workers.
    std::uint64_t refusals_for_room = 0;
  };

  // A worker's call.
  struct Wait {
    OwnerId worker;
    std::string_view call;
    Time asked_at;
    WaitReason reason;
  };

  // These two are false for a breach of the protocol.
  virtual bool on_peer_message(const Address& from, const wire::Message& message) = 0;
  virtual bool on_worker_message(OwnerId worker, const wire::Message& message) = 0;
  virtual void on_cancel(OwnerId worker, wire::Tag tag) = 0;
  virtual void on_worker_removed(OwnerId worker) = 0;
  virtual void on_reset(const Address& peer, Cause cause) = 0;
  virtual void on_new_roster() = 0;

  // True if it may have given the Core more to do.
  virtual bool flush() = 0;
  virtual Time deadline() const = 0;
  virtual Usage usage() const = 0;
  // A sample of bounded size.
  virtual std::vector<Wait> waits() const = 0;
  // What the worker pins with the datasets that it has open, by a sample of bounded size.
  virtual std::uint64_t open_bytes(OwnerId worker) const = 0;

 protected:
  ~Layer() = default;
};

// The links to workers, and to the parts of the node that act as workers: the Layer's, and the
// stewards of jobs' shares. The messages for those collect in buffers.
class BuiltInLinks final : public WorkerLinks {
 public:
  using Inbox = std::function<Buffer&()>;

  explicit BuiltInLinks(WorkerLinks& others) : others_(others) {}

  Buffer& outbox(OwnerId worker) override {
    const Inbox* inbox = find_in(inboxes, worker);
    return inbox != nullptr ? (*inbox)() : others_.outbox(worker);
  }
  std::size_t unread_by(OwnerId worker) const override { return others_.unread_by(worker); }
  void recycle(Reservation room) override { others_.recycle(std::move(room)); }
  void renew(Renewal& renewal) override { others_.renew(renewal); }

  Map<OwnerId, Inbox> inboxes;

 private:
  WorkerLinks& others_;
};

class Core {
 public:
  // Without a `disk`, nothing spills. Without a `heap`, that has no limit.
  Core(const Settings& settings, MutableBytes memory, Links& links, WorkerLinks& worker_links,
       Disk* disk = nullptr, HeapCounter* heap = nullptr);
  ~Core();

  void set_time(Time now);
  // Acts on all the events since the last call.
  void flush();
  Time deadline() const;
  // Counts all events but the view's, which go on in an idle node.
  std::uint64_t work_done() const { return work_done_; }
  // For stats().
  void set_busy_time(Duration total) { busy_time_ = total; }

  // False for a breach of the protocol: the link must then be reset, or the worker removed.
  [[nodiscard]] bool on_peer_message(PeerId link, const wire::Message& message);
  [[nodiscard]] bool on_worker_message(OwnerId worker, const wire::Message& message);

  // The link broke (kReset), or a dial failed. Only kRefused proves that no node was listening.
  void on_reset(PeerId link, Cause cause);
  std::function<void(const Address& node, Cause cause)> on_dial_failed;  // Is told too, if set.
  void on_dial(PeerId link) { transfer_.detector().on_dial(link); }

  // For the last step of a Departure. See jobs::Will::settle().
  bool settle_records(bool is_due);

  // Replaces Settings::roster. REQUIRES: Settings::has_fixed_roster
  void set_roster(const std::vector<Address>& roster);
  membership::Membership& membership() { return transfer_.roster().membership(); }
  const membership::Membership& membership() const { return transfer_.roster().membership(); }
  // Rises whenever the members or their states have changed.
  std::uint64_t roster_version() const { return transfer_.roster().version(); }

  // The oldest of the Disk's jobs is over.
  void on_disk_done(bool succeeded) { spill_file_.on_done(succeeded); }

  // Takes the heap for one more worker's connection, or says why it cannot.
  std::optional<Error> objection_to_worker();
  // `process` is only for naming it to people.
  OwnerId add_worker(int process = 0);
  // Ends all that the worker has, except its views. It is sent nothing more.
  // REQUIRES: the worker's process can no longer write to the store.
  void end_worker(OwnerId id);
  // REQUIRES: the worker's process can no longer touch the store.
  void remove_worker(OwnerId id);

  // A share's steward is a worker under the share's id, whose messages collect in `inbox`.
  void add_steward(OwnerId share, BuiltInLinks::Inbox inbox);
  void remove_steward(OwnerId share);

  // Gives the layer a worker of its own. The Core is not used once the layer has been destroyed.
  Layer::Seat attach(Layer& layer);
  // Shows other nodes a whole copy of a dataset's image.
  void publish(const Pin& copy);
  // Whether the worker is a part of the node, rather than a process.
  bool is_built_in(OwnerId worker) const { return links_.inboxes.contains(worker); }

  catalog::Client& catalog() const;
  catalog::Enrolment& enrolment() const { return *enrolment_; }
  const WorkerTools& tools() const { return tools_; }
  WorkerLinks& worker_links() { return links_; }
  const Context& context() const { return context_; }
  const Layer* layer() const { return layer_; }
  Store& store() { return store_; }
  const Store& store() const { return store_; }
  Checks& checks() { return tools_.checks; }
  Admission& admission() { return admission_; }
  const SpillFile& spill_file() const { return spill_file_; }
  bool needs_ticks() const;
  Transfer& transfer() { return transfer_; }
  const Transfer& transfer() const { return transfer_; }
  const StableMap<OwnerId, Worker>& workers() const { return workers_; }
  std::vector<std::pair<std::string_view, std::uint64_t>> stats() const;
  // A living worker here has made an object or a job, which might end with this node.
  bool is_in_use() const;
  // Of any worker's process, while the node was draining.
  Time last_call() const { return last_call_; }

 private:
  bool forward_to_owner(PeerId link, const wire::Message& message);
  void ask_owners_again(PeerId node);
  void tell_owners_of(PeerId holder, void (OwnerPort::*tell)(PeerId));
  void flush_roster();
  void on_new_roster();
  void tick();
  void expire_orphans_if_short();
  bool flush_transfers();
  bool on_booking_message(PeerId peer, const wire::Message& message);
  bool on_owner_answer(const wire::Message& message);
  void note_incarnation(PeerId peer, const wire::Message& message);
  void send_owners(OwnerId worker, wire::Tag tag);
  void send_stats(OwnerId worker, wire::Tag tag);
  void deliver_to_self();

  Context context_;
  HeapBudget heap_;
  Store store_;
  SpillFile spill_file_;
  Spiller spiller_;
  Restorer restorer_;
  Admission admission_;
  Transfer transfer_;
  std::unique_ptr<catalog::Uplink> uplink_;
  std::unique_ptr<catalog::Enrolment> enrolment_;
  Ticker ticker_;
  BuiltInLinks links_;
  Buffer for_layer_;
  WorkerTools tools_;
  std::unique_ptr<jobs::Jobs> jobs_;
  std::uint64_t next_owner_;
  bool is_round_unfinished_ = false;
  std::uint64_t work_done_ = 0;
  mutable Time work_due_at_;  // At the last deadline().
  Duration busy_time_{};
  Time last_call_ = Time::min();
  Time looks_for_orphans_at_ = Time::min();
  StableMap<OwnerId, Worker> workers_;
  // Requests that have replied. flush() destroys them, when none of their methods is running.
  std::vector<std::unique_ptr<Request>> answered_;
  Layer* layer_ = nullptr;
};

}  // namespace plasmid
