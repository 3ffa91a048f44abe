// All that a node keeps for one worker: its unanswered requests and its views.
// Destroying a Worker releases all of them, so a worker may die at any point and leave nothing
// behind.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "base/containers.h"
#include "core/owner_port.h"
#include "core/owner_request.h"
#include "core/request.h"
#include "owner/directory.h"
#include "store/store.h"
#include "wire/worker_messages.h"

namespace plasmid {

// The sockets to workers, real or simulated.
class WorkerLinks {
 public:
  // Where to append messages.
  virtual Buffer& outbox(OwnerId worker) = 0;
  // Takes room that a worker's program had mapped for writing, and did not seal. It may be kept
  // until no write can land there any more.
  virtual void recycle(Reservation /*room*/) {}

 protected:
  ~WorkerLinks() = default;
};

class Watchlist;

// How many of the gathers' reads are under way. See Gather.
struct Pace {
  std::uint64_t open_reads = 0;
  std::size_t opened_in_round = 0;
  List<Deferred> next_round{};           // The gathers that wait only for that.
  std::weak_ptr<Watchlist> all_nodes{};  // Shared by the gathers that stand still.
};

// The parts of the Core that all Workers and their requests share.
struct WorkerTools {
  Context& context;
  HeapBudget& heap;
  Store& store;
  const SpillFile& spill_file;
  const Spiller& spiller;
  Restorer& restorer;
  Admission& admission;
  Transfer& transfer;
  WorkerLinks& links;
  Directory& resident;
  const StableMap<OwnerId, Worker>& workers;
  Map<std::uint64_t, OwnerRequest*> owner_requests{};
  std::uint64_t next_owner_request = 0;
  StableMap<PeerId, List<OwnerRequest>> requests_by_node{};
  StableMap<PeerId, List<HolderProbe>> holder_probes{};
  List<Deferred> deferred{};
  List<Deferred> throttles{};  // Flushed at every round, until they leave.
  List<Ticking> ticking{};
  Pace pace{};
};

// The copies that one worker is reading in place. A worker names a view by its offset in the store.
// A copy stays pinned until the worker has released that offset as many times as it was given it.
class Views {
 public:
  // Places in the table, for views that one call is yet to add. A full table doubles at a stroke,
  // which a reply could not wait for, so it is grown as places are booked.
  class Booking {
   public:
    explicit Booking(Views& views) : views_(views) {}
    Booking(const Booking&) = delete;
    Booking& operator=(const Booking&) = delete;
    ~Booking() { reduce_to(0); }

    // False, with nothing changed, if the table would have to grow and there is no heap for that.
    bool raise_to(std::size_t places, HeapBudget& heap);
    void reduce_to(std::size_t places) {
      views_.booked_ -= std::exchange(places_, places) - places;
    }

   private:
    Views& views_;
    std::size_t places_ = 0;
  };

  // Returns the offset for the worker.
  std::uint64_t add(Pin copy);
  // False if the worker has no view at one of these.
  bool release(std::span<const std::uint64_t> offsets);

  // Null if the worker has no view there.
  const Pin* find(std::uint64_t offset);
  std::uint64_t bytes() const { return bytes_; }
  template <class Visit>
  void for_each_extent(Visit visit) const {
    for (const auto& [offset, viewed] : by_offset_) visit(viewed.copy->storage().extent);
  }

 private:
  struct Viewed {
    Pin copy;
    std::uint64_t views = 0;
  };

  Map<std::uint64_t, Viewed> by_offset_;
  std::uint64_t bytes_ = 0;
  std::size_t booked_ = 0;
};

class Worker {
 public:
  Worker(WorkerTools& tools, OwnerId id, int process,
         std::vector<std::unique_ptr<Request>>& answered)
      : tools_(tools), id_(id), process_(process), answered_(answered) {}

  // Takes the worker's requests, and the messages that it sends as an owner. False for a breach of
  // the protocol.
  bool on_message(const wire::Message& message);

  // Takes heap for a request, of which only the kind is looked at. False if there is none, and the
  // request has been answered with StoreFull.
  bool take_heap_or_refuse(const wire::Message& request, wire::Tag tag, std::uint64_t bytes);

  // Null once the owner has ended.
  OwnerPort* owner() { return owner_ ? &*owner_ : nullptr; }

  // Tells the holders that the owner has ended. Its views stay pinned for as long as the Worker
  // lives.
  void end_owner();

  OwnerId id() const { return id_; }
  int process() const { return process_; }
  const StableMap<wire::Tag, Request>& requests() const { return requests_; }
  Views& views() { return views_; }
  const Views& views() const { return views_; }
  WorkerTools& tools() { return tools_; }
  Buffer& outbox() { return tools_.links.outbox(id_); }

  template <class Kind>
  Kind* find_request(wire::Tag tag) const {
    return dynamic_cast<Kind*>(find_stable(requests_, tag));
  }
  void on_answered(wire::Tag tag);
  // Roughly, the memory of its unanswered requests of one kind.
  std::uint64_t backlog(std::uint32_t kind) { return backlogs_[kind]; }
  // See wire::Welcome. If false, the worker assumes that no push is rejected, so none may be.
  bool must_confirm_pushes() const { return must_confirm_pushes_; }
  bool may_push_to(PeerId to) const {
    return !must_confirm_pushes_ || !tools_.transfer.pushes().is_clogged(to);
  }

 private:
  bool on_request(const wire::Message& message);
  bool on_repair_request(const wire::Message& message);
  bool start_push(wire::Tag tag, std::span<const Ref> refs, PeerId to, wire::Keep keep);
  void on_drain(const wire::Drain& drain);
  template <class Kind, class... Arguments>
  bool start(wire::Tag tag, Arguments&&... arguments);
  bool on_put(const wire::In<wire::Put>& put);
  bool on_seal(const wire::In<wire::Seal>& seal);
  bool refuse_if_draining(wire::Tag tag, std::size_t objects);
  void save_here(wire::Tag tag, std::span<const Pin> copies);
  bool on_adopt(const wire::Adopt& adopt);
  bool on_free(const wire::In<wire::Free>& free);
  bool on_next(wire::Tag tag);
  void on_cancel(wire::Tag tag);
  void on_ask_presence(const wire::AskPresence& ask);

  WorkerTools& tools_;
  OwnerId id_;
  int process_;
  std::vector<std::unique_ptr<Request>>& answered_;
  std::optional<OwnerPort> owner_{std::in_place, tools_, id_};
  const bool must_confirm_pushes_ = tools_.transfer.pushes().has_too_many_abandoned();
  wire::Message handling_{};  // The current message, whose size start() adds to the backlog.
  std::map<std::uint32_t, std::uint64_t> backlogs_;
  Views views_;
  StableMap<wire::Tag, Request> requests_;
};

}  // namespace plasmid
