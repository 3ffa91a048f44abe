// All that a node keeps for one worker: its unanswered requests and its views.
// Destroying a Worker releases all of them, so a worker may die at any point and leave nothing
// behind.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <vector>

#include "base/containers.h"
#include "ownership/directory/directory.h"
#include "requests/get/checks.h"
#include "requests/get/gather_replies.h"
#include "requests/get/views.h"
#include "requests/owed_frees.h"
#include "requests/owners/guards.h"
#include "requests/owners/owner_port.h"
#include "requests/owners/owner_request.h"
#include "requests/put/call_booking.h"
#include "requests/put/open_puts.h"
#include "requests/question_lines.h"
#include "requests/request.h"
#include "store/store.h"
#include "transfer/pull/hot_homes.h"
#include "wire/worker_messages.h"

namespace plasmid {

class Layer;
namespace jobs {
class Jobs;
}

// Pages of an open draft that wait to be replaced. Destroying it withdraws them.
class Renewal : public ListHook<Renewal> {
 public:
  virtual Extent pages() const = 0;
  virtual void on_renewed(bool has_pages) = 0;

 protected:
  ~Renewal() = default;
};

// The sockets to workers, real or simulated.
class WorkerLinks {
 public:
  // Where to append messages.
  virtual Buffer& outbox(OwnerId worker) = 0;
  // The bytes of those that the worker's socket has not taken.
  virtual std::size_t unread_by(OwnerId /*worker*/) const { return 0; }
  // Takes room that a worker's program had mapped for writing, and did not seal. It may be kept
  // until no write can land there any more.
  virtual void recycle(Reservation /*room*/) {}
  virtual void renew(Renewal& renewal) { renewal.on_renewed(true); }

 protected:
  ~WorkerLinks() = default;
};

class StreamRequest;

// The parts of the Core that all Workers and their requests share.
struct WorkerTools {
  Context& context;
  HeapBudget& heap;
  Store& store;
  const SpillFile& spill_file;
  Spiller& spiller;
  Restorer& restorer;
  Admission& admission;
  Transfer& transfer;
  WorkerLinks& links;
  const StableMap<OwnerId, Worker>& workers;
  Layer* const& layer;  // Null until one is attached.
  Map<std::uint64_t, OwnerRequest*> owner_requests{};
  std::uint64_t next_owner_request = 0;
  std::uint64_t next_room = 0;  // See RangeRead::name_room().
  StableMap<PeerId, List<OwnerRequest>> requests_by_node{};
  StableMap<PeerId, List<HolderProbe>> holder_probes{};
  Map<PeerId, Set<OwnerId>> owners_by_holder{};  // See OwnerPort::add_holder().
  List<Deferred> deferred{};
  List<Deferred> throttles{};  // Flushed at every round, until they leave.
  List<Ticking> ticking{};
  List<StreamRequest> streams;
  CallBookings call_bookings{context, store, transfer};
  Pace pace{context.settings};
  QuestionLines lines{context, heap, std::bind_front(&WorkerLinks::unread_by, &links)};
  Checks checks{context, store};
  HotHomes hot_homes{};
  OwedFrees owed_frees{transfer};
  WaitMeters meters{context, transfer.roster().shares()};
  jobs::Jobs* jobs = nullptr;
  OpenPuts::Founder* founder = nullptr;
  wire::Lacking lacking{};  // Of all the owners and stewards on this node.
  Guards guards{context, transfer.peers(), transfer.detector()};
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

  // Answers a call that makes new primaries. False if it has not.
  bool refuse_if_draining(wire::Tag tag, std::span<const Ref> refs);
  // The node is about to exit. None of this worker's open puts into jobs will be confirmed.
  void give_up_puts();
  Error refusal_at_stop() const;
  // Answers a call whose objects have this node as their home. False for a breach of the protocol.
  bool save_here(wire::Tag tag, std::span<const Ref> refs, std::span<const Pin> copies,
                 wire::Tag scatter = 0);
  // The last step of that on a draining node: the steward makes the primaries that are lacking.
  bool await_primaries(wire::Tag tag, std::span<const Pin> copies, Time began);

  // Sends wire::Recall, if a stream has handed over a view since the last one.
  void recall_streamed_views();
  void note_streamed_view() { has_streamed_views_ = true; }

  // Sends wire::Paged, if `room` is an alias.
  void note_use_of(Extent room, bool begins) {
    if (tools_.store.pager().is_alias(room) && owner_) send_paged(room, begins);
  }

  // Null once the owner has ended.
  OwnerPort* owner() { return owner_ ? &*owner_ : nullptr; }

  // Tells the holders that the owner has ended. Its views stay pinned for as long as the Worker
  // lives.
  void end_owner();

  void note_making() { has_made_any_ = true; }
  bool has_made_any() const { return has_made_any_; }

  OpenPuts& open_puts() { return open_puts_; }
  OwnerId id() const { return id_; }
  int process() const { return process_; }
  // Its newest, once it has said so. A kind of message that is newer must not be sent.
  std::uint16_t protocol() const { return protocol_.value_or(wire::kOldestProtocolVersion); }
  // Until then protocol() is only the oldest that it can have.
  bool has_said_hello() const { return protocol_.has_value(); }
  const StableMap<wire::Tag, Request>& requests() const { return requests_; }
  Views& views() { return views_; }
  const Views& views() const { return views_; }
  GatherReplies& gather_replies() { return gather_replies_; }
  WorkerTools& tools() { return tools_; }
  Buffer& outbox() { return tools_.links.outbox(id_); }

  template <class Kind>
  Kind* find_request(wire::Tag tag) const {
    return dynamic_cast<Kind*>(find_stable(requests_, tag));
  }
  // The message that is being handled.
  const wire::Message& handling() const { return handling_; }
  void on_answered(wire::Tag tag);
  // Roughly, the memory of its unanswered requests of one kind.
  std::uint64_t backlog(std::uint32_t kind) { return backlogs_[kind]; }
  // See wire::Welcome. If false, the worker assumes that no push is rejected, so none may be.
  bool must_confirm_pushes() const { return must_confirm_pushes_; }
  bool may_push_to(PeerId to) const {
    return !must_confirm_pushes_ || !tools_.transfer.pushes().is_clogged(to);
  }

 private:
  void send_paged(Extent alias, bool begins);
  bool dispatch(const wire::Message& message);
  bool on_request(const wire::Message& message);
  bool on_repair_request(const wire::Message& message);
  bool on_job_request(const wire::Message& message);
  // These two are in src/jobs.
  bool on_key_request(const wire::Message& message);
  bool on_save_request(const wire::Message& message);
  bool start_push(wire::Tag tag, std::span<const Ref> refs, PeerId to, wire::Keep keep,
                  PushOrder::Occasion occasion);
  void on_drain(const wire::Drain& drain);
  template <class Kind, class... Arguments>
  bool start(wire::Tag tag, Arguments&&... arguments);
  bool on_put(const wire::In<wire::Put>& put);
  bool show_at_once(const wire::In<wire::Get>& get);
  bool on_scatter(const wire::In<wire::Scatter>& scatter);
  void on_end_scatter(const wire::EndScatter& end);
  bool on_renew(const wire::Renew& renew);
  bool on_seal(const wire::In<wire::Seal>& seal);
  std::vector<wire::Outcome> make_primaries(std::span<const Pin> copies);
  bool has_spare_room_for(const Ref& ref);
  // Records those of them that are a job's. False if that has ended, and the call is answered.
  bool record_or_refuse(wire::Tag tag, std::span<const Ref> refs);
  void give_way(std::span<const Pin> copies);
  bool on_get_range(const wire::In<wire::GetRange>& get);
  bool on_claim(const wire::In<wire::ClaimRanges>& claim);
  bool on_locate(const wire::In<wire::Locate>& locate);
  bool on_adopt(const wire::Adopt& adopt);
  bool on_free(const wire::In<wire::Free>& free);
  bool on_next(wire::Tag tag, bool only_failures);
  void on_cancel(wire::Tag tag);
  void on_ask_presence(const wire::AskPresence& ask);

  WorkerTools& tools_;
  OwnerId id_;
  int process_;
  std::vector<std::unique_ptr<Request>>& answered_;
  std::optional<OwnerPort> owner_{std::in_place, tools_, id_};
  const bool must_confirm_pushes_ = tools_.transfer.pushes().has_too_many_abandoned();
  OpenPuts open_puts_{*tools_.founder};
  wire::Message handling_{};
  std::optional<std::uint16_t> protocol_;
  bool has_streamed_views_ = false;
  bool has_made_any_ = false;
  std::map<std::uint32_t, std::uint64_t> backlogs_;
  Views views_{*this, tools_.pace, tools_.admission};
  GatherReplies gather_replies_{*this};
  StableMap<wire::Tag, Request> requests_;
};

}  // namespace plasmid
