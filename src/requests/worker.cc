#include "requests/worker.h"

#include <algorithm>

#include "jobs/jobs.h"
#include "jobs/list_calls.h"
#include "requests/get/gather.h"
#include "requests/get/range_read.h"
#include "requests/get/spilled_read.h"
#include "requests/get/stream.h"
#include "requests/long_calls.h"
#include "requests/owners/owner_request.h"
#include "requests/put/adoption.h"
#include "requests/put/drafts.h"
#include "requests/put/push_request.h"
#include "requests/put/scatter.h"
#include "requests/store_full.h"
#include "requests/worker_start.h"
#include "wire/save_messages.h"

namespace plasmid {
namespace {

constexpr std::uint64_t kAlwaysTaken = 16 * kKiB;  // Of one worker's backlog.

}  // namespace

bool Worker::on_message(const wire::Message& message) {
  if (!owner_ && message.kind != wire::Release::kKind) return false;
  handling_ = message;
  const bool is_valid = dispatch(message);
  handling_ = {};  // A request may start another, when the message is long gone.
  return is_valid;
}

bool Worker::dispatch(const wire::Message& message) {
  if (wire::JobCallKinds::include(message)) return on_job_request(message);
  if (wire::KeyCallKinds::include(message)) return on_key_request(message);
  if (wire::SaveCallKinds::include(message)) return on_save_request(message);
  if (wire::RepairRequestKinds::include(message)) return on_repair_request(message);
  if (OwnerPort::takes_from_owner(message)) return owner_->from_owner(message);
  if (owner_) owner_->pulse().note_use();
  return on_request(message);
}

// As docs/memory.md has them.
constexpr std::uint64_t kHeapForObject = 170;
constexpr std::uint64_t kHeapForView = 110;

// Only new work is refused. A free, a seal or a repair gives memory back, or saves what is here.
bool Worker::take_heap_or_refuse(const wire::Message& request, wire::Tag tag, std::uint64_t bytes) {
  using Refusable =
      wire::Kinds<wire::Allocate, wire::Scatter, wire::Verify, wire::Get, wire::GetRange,
                  wire::ClaimRanges, wire::Stream, wire::Push, wire::Adopt>;
  if (request.kind == wire::Replicate::kKind && tools_.jobs->will().is_closed()) {
    const Error error = refusal_at_stop();
    wire::append(outbox(), wire::Rejected{tag, static_cast<std::uint32_t>(error.code)},
                 error.message);
    return false;
  }
  if (!Refusable::include(request)) return true;
  // Two gathers must not each hold the heap that the other needs for its objects and their views.
  const std::uint64_t rivals =
      wire::Kinds<wire::Get>::include(request) ? tools_.pace.roomless_reads : 0;
  const std::uint64_t to_leave =
      std::min(rivals, request.body.size() / sizeof(Ref)) * (kHeapForObject + kHeapForView);
  if (tools_.heap.take(bytes + to_leave, HeapBudget::Use::kCalls)) return true;
  ++tools_.context.errors.refusals_for_room;
  const Error error = no_heap(tools_);
  const bool is_passing = bytes + (tools_.store.objects() * kHeapForObject) < tools_.heap.limit();
  wire::append(outbox(),
               wire::Rejected{tag, static_cast<std::uint32_t>(error.code), is_passing ? 1U : 0U},
               error.message);
  return false;
}

bool Worker::on_request(const wire::Message& message) {
  Transfer& transfer = tools_.transfer;
  return wire::RequestKinds::dispatch(
      message,
      wire::Cases{
          [&](const wire::WorkerHello& hello) { protocol_ = hello.protocols.newest; },
          [&](const wire::Ping&) { wire::append(outbox(), wire::Pong{}); },
          [&](const wire::In<wire::Allocate>& allocate) {
            return allocate.items.size() <= wire::kMostObjects &&
                   Drafts::is_page_size(allocate.page_size) &&
                   start<Drafts>(allocate.tag, allocate);
          },
          [&](const wire::In<wire::Put>& put) { return on_put(put); },
          [&](const wire::In<wire::Scatter>& scatter) { return on_scatter(scatter); },
          [&](const wire::EndScatter& end) { on_end_scatter(end); },
          [&](const wire::Renew& renew) { return on_renew(renew); },
          [&](const wire::In<wire::Seal>& seal) { return on_seal(seal); },
          [&](const wire::In<wire::Verify>& ask) { return start<Verify>(ask.tag, ask.items); },
          [&](const wire::In<wire::Get>& get) {
            return show_at_once(get) || start<Gather>(get.tag, get);
          },
          [&](const wire::In<wire::GetRange>& get) { return on_get_range(get); },
          [&](const wire::In<wire::ClaimRanges>& claim) { return on_claim(claim); },
          [&](const wire::ReadSpilled& read) { return start<SpilledRead>(read.tag, read); },
          [&](const wire::Check& check) {
            const Pin* viewed = views_.find(check.offset);
            return viewed != nullptr && start<Check>(check.tag, check, *viewed);
          },
          [&](const wire::In<wire::Stream>& stream) {
            return !stream.items.empty() && start<StreamRequest>(stream.tag, stream);
          },
          [&](const wire::Next& next) { return on_next(next.tag, false); },
          [&](const wire::NextFailures& next) { return on_next(next.tag, true); },
          [&](const wire::Widen& widen) {
            if (auto* stream = find_request<StreamRequest>(widen.tag)) stream->on_widen();
          },
          [&](const wire::In<wire::Return>& returned) {
            auto* stream = find_request<StreamRequest>(returned.tag);
            return stream != nullptr && stream->on_return(returned.items);
          },
          [&](const wire::Adopt& adopt) { return on_adopt(adopt); },
          [&](const wire::In<wire::Release>& release) { return views_.release(release.items); },
          [&](const wire::In<wire::Push>& push) {
            return start_push(push.tag, push.items, transfer.peers().id_of(push.to),
                              wire::Keep::kCache, {});
          },
          [&](const wire::Throttle& throttle) {
            return start<Throttle>(throttle.tag, transfer.peers().id_of(throttle.to));
          },
          [&](const wire::Cancel& cancel) { on_cancel(cancel.tag); },
          [&](const wire::Sync& sync) {
            wire::append(outbox(), wire::Done{sync.tag}, std::array{wire::Outcome{}});
          },
          [&](const wire::AskPresence& ask) { on_ask_presence(ask); },
          [&](const wire::Close&) { end_owner(); },
          [&](const wire::Audit& request) { transfer.audit(request); },
          [&](const wire::In<wire::Locate>& locate) { return on_locate(locate); },
          [&](const wire::In<wire::Free>& free) { return on_free(free); },
      });
}

bool Worker::on_repair_request(const wire::Message& message) {
  return wire::RepairRequestKinds::dispatch(
      message,
      wire::Cases{
          [&](const wire::In<wire::Place>& place) {
            const PeerId to = tools_.transfer.peers().id_of(place.to);
            owner_->add_holder(to);
            return wire::is_placement(place.keep) &&
                   start_push(place.tag, place.items, to, place.keep,
                              {place.follows_loss != 0, place.is_for_put != 0, 0, false});
          },
          [&](const wire::In<wire::Replicate>& request) {
            return request.items.size() <= wire::kMostItems &&
                   start<ReplicateRequest>(request.tag, request);
          },
          [&](const wire::AskCensus& ask) { return start<CensusRequest>(ask.tag, ask.route); },
          [&](const wire::Drain& drain) { on_drain(drain); },
      });
}

bool Worker::on_job_request(const wire::Message& message) {
  const wire::Cases cases{
      [&](const wire::AskJobId& ask) {
        const JobId id = wire::job_of(tools_.jobs->ledger().take_number());
        wire::append(outbox(), wire::Done{ask.tag},
                     std::array{wire::Outcome{static_cast<std::uint64_t>(id)}});
      },
      [&](const wire::MakeJob& make) { return start<jobs::MakeCall>(make.tag, make.job); },
      [&](const wire::In<wire::ResumeJobs>& resume) {
        for (const JobId job : resume.items) tools_.jobs->ledger().resume(job, id_);
      },
      [&](const wire::EndJob& end) { return start<jobs::EndCall>(end.tag, end.job); },
      [&](const wire::ListJobs& list) { return start<jobs::ListJobsCall>(list.tag); },
      [&](const wire::ListRefs& list) { return start<jobs::ListRefsCall>(list.tag, list); },
      [&](const wire::AskShare& ask) {
        return ask.count <= wire::kMostObjects && ask.copies <= wire::kMostCopies &&
               start<jobs::NumbersCall>(ask.tag, ask);
      },
  };
  return wire::JobCallKinds::dispatch(message, cases);
}

bool Worker::start_push(wire::Tag tag, std::span<const Ref> refs, PeerId to, wire::Keep keep,
                        PushOrder::Occasion occasion) {
  if (!refs.empty()) tools_.transfer.roster().shares().describe_to(to, refs.front().id.owner);
  if (keep == wire::Keep::kCache && refs.size() > tools_.pace.step()) {
    return start<PushRequest>(tag, refs, to);
  }
  std::vector<PushOrder::Item> items;
  items.reserve(refs.size());
  for (const Ref& ref : refs) items.push_back({ref, to});
  return !items.empty() && start<PushRequest>(tag, std::move(items), keep, tools_.context.now,
                                              wire::Tag{0}, occasion);
}

void Worker::on_drain(const wire::Drain& drain) {
  wire::Undrained answer = tools_.transfer.drain().take_step(drain.step);
  answer.tag = drain.tag;
  wire::append(outbox(), answer);
}

bool Worker::on_put(const wire::In<wire::Put>& put) {
  const Ref& ref = put.ref;
  const std::span refs(&ref, 1);
  const Address& self = tools_.context.settings.self;
  const bool is_own =
      ref.is_of_job() ? ref.home == self && ref.owner_node == self : ref.id.owner == id_;
  if (ref.size != put.items.size() || ref.size > wire::Put::kLargest || !is_own ||
      tools_.store.find(ref.id) != nullptr) {
    return false;
  }
  if (refuse_if_draining(put.tag, refs)) return true;
  const Pin copy = has_spare_room_for(ref) ? tools_.store.add_whole(ref, put.items) : Pin();
  if (!copy) {
    wire::append(outbox(), wire::Done{put.tag});
    return true;
  }
  copy->mark_live_at(tools_.context.now);
  return save_here(put.tag, refs, std::span(&copy, 1));
}

// A job's put takes part in bookings, so that jobs which fill a store with such puts are found out.
bool Worker::has_spare_room_for(const Ref& ref) {
  Bookings& bookings = tools_.transfer.bookings();
  const std::uint64_t bytes = Layout(ref.size).footprint();
  if (bookings.overdraft(bytes) > 0 || !tools_.admission.can_spare(ref.size)) return false;
  if (!ref.is_of_job()) return true;
  const wire::Tenant tenant = bookings.tenants().tenant_of(ref.id.owner);
  const std::uint64_t small = bookings.spare_for(tenant) / Scatter::kRoomOverSmallShare;
  return bytes * copies_of(ref.id.owner) <= small && bookings.take(kSelf, 0, tenant, bytes);
}

// A lone object that is here needs no Gather, unless its pin could be in the way of a call that
// waits for room.
bool Worker::show_at_once(const wire::In<wire::Get>& get) {
  if (get.items.size() != 1 || get.will_adopt != 0 || requests_.contains(get.tag)) return false;
  const Copy* copy = tools_.store.find(get.items.front().id);
  if (copy == nullptr || !copy->is_visible() || !copy->is_in_memory()) return false;
  if (!tools_.admission.idle() || !Views::Booking(views_).raise_to(1, tools_.heap)) return false;
  ReadTarget target{get.items.front(), tools_.store.pin(copy->id)};
  if (!Read::shows_at_once(tools_, target)) return false;
  if (target.ref.is_of_job()) tools_.jobs->uses().on_use(target.ref.id.owner);
  Verify::take_claimed(*this, get.verify, target.ref.id);
  const std::array outcomes{wire::Outcome{views_.add(std::move(target.copy))}};
  wire::append(outbox(), wire::Got{get.tag}, outcomes);
  return true;
}

bool Worker::on_scatter(const wire::In<wire::Scatter>& scatter) {
  auto* earlier = find_request<Scatter>(scatter.tag);
  if (earlier != nullptr) earlier->attempt(scatter);
  return earlier != nullptr || start<Scatter>(scatter.tag, scatter);
}

void Worker::on_end_scatter(const wire::EndScatter& end) {
  const auto* call = end.checks_homes != 0 ? find_request<Scatter>(end.scatter) : nullptr;
  const auto lost = call != nullptr ? call->lost_homes() : std::vector<wire::Outcome>();
  if (lost.empty()) open_puts_.unlisted().end_scatter(end.scatter);
  wire::append(outbox(), wire::Done{end.tag}, lost);
}

bool Worker::on_renew(const wire::Renew& renew) {
  auto* drafts = find_request<Drafts>(renew.tag);
  return drafts != nullptr && drafts->renew(renew.pages);
}

bool Worker::on_seal(const wire::In<wire::Seal>& seal) {
  Transfer& transfer = tools_.transfer;
  if (error_if_too_many_nodes(seal.items)) return false;
  auto* drafts = find_request<Drafts>(seal.tag);
  std::optional<std::vector<Pin>> copies = drafts ? drafts->seal(seal.items) : std::nullopt;
  if (!copies) return false;
  const Time since = drafts->since();
  const wire::Tag scatter = drafts->scatter();
  requests_.erase(seal.tag);
  auto* call = find_request<Scatter>(scatter);

  const Address& self = tools_.context.settings.self;
  if (refuse_if_draining(seal.tag, seal.items)) return true;
  const bool is_chained = tools_.jobs->may_forward(seal.items);
  if (call != nullptr) call->on_sealed(seal.items.front().id.owner, is_chained);
  if (std::ranges::all_of(seal.items, [&](const Ref& ref) { return ref.home == self; }))
    return save_here(seal.tag, seal.items, *copies, scatter);
  if (!record_or_refuse(seal.tag, seal.items)) return true;
  const wire::WriteTerm term =
      is_chained ? tools_.jobs->publisher().term_of(seal.items[0].id.owner) : wire::WriteTerm{};
  std::vector<PushOrder::Item> items;
  items.reserve(copies->size());
  for (const Pin& copy : std::exchange(*copies, {})) {
    const Ref& ref = seal.items[items.size()];
    const bool goes_on = !items.empty() && items.back().ref.home == ref.home &&
                         items.back().ref.id.owner == ref.id.owner;
    const PeerId home = goes_on ? items.back().to : transfer.peers().id_of(ref.home);
    items.push_back({ref, home, {tools_.store, copy}});
    if (goes_on) continue;
    owner_->add_holder(home);
    transfer.roster().shares().describe_to(home, ref.id.owner);
    if (is_chained) transfer.peers().send_with_next(home, term);
  }
  if (call != nullptr) call->on_sending();
  return start<PushRequest>(
      seal.tag, std::move(items), wire::Keep::kScattered, since, scatter,
      PushOrder::Occasion{false, false, call != nullptr ? call->number() : 0, is_chained});
}

bool Worker::refuse_if_draining(wire::Tag tag, std::span<const Ref> refs) {
  const Context& context = tools_.context;
  const auto can_be_passed_on = [&](const Ref& ref) {
    return ref.is_of_job() && ref.id.owner == refs.front().id.owner &&
           !tools_.jobs->will().is_closed();
  };
  if (!context.draining || std::ranges::all_of(refs, can_be_passed_on)) return false;
  const Failure refused{ErrorCode::kNodeUnreachable, Cause::kDraining, context.settings.self};
  wire::append(outbox(), wire::Done{tag}, std::vector(refs.size(), wire::Outcome{0, refused}));
  return true;
}

bool Worker::record_or_refuse(wire::Tag tag, std::span<const Ref> refs) {
  if (open_puts_.has_all(refs) && tools_.jobs->record(refs)) return true;
  const Failure ended{ErrorCode::kJobEnded, Cause::kNone, tools_.context.settings.self};
  wire::append(outbox(), wire::Done{tag}, std::vector(refs.size(), wire::Outcome{0, ended}));
  return false;
}

bool Worker::on_get_range(const wire::In<wire::GetRange>& get) {
  if (!RangeRead::is_valid(get)) return false;
  if (RangeRead::suits(*this, get)) return start<RangeRead>(get.tag, get);
  const wire::In<wire::Get> whole{{get.tag, get.verify}, std::span(&get.ref, 1)};
  return show_at_once(whole) || start<Gather>(get.tag, whole);
}

bool Worker::on_locate(const wire::In<wire::Locate>& locate) {
  if (locate.items.size() > wire::kMostItems) return false;
  // As with frees, the worker sends it again when one of its others has been answered.
  if (protocol() >= wire::kChecksSince && backlogs_[wire::Locate::kKind] >= kAlwaysTaken &&
      !tools_.heap.take(wire::backlog_of(locate.items.size_bytes()),
                        HeapBudget::Use::kKeepingCache)) {
    wire::append(outbox(), wire::Done{locate.tag});
    return true;
  }
  return locate.route.kind == RefKind::kOfJob ? start<jobs::LocateCall>(locate.tag, locate)
                                              : start<LocateRequest>(locate.tag, locate);
}

bool Worker::on_adopt(const wire::Adopt& adopt) {
  const Ref& ref = adopt.ref;
  const Pin* viewed = views_.find(adopt.offset);
  if (viewed == nullptr || !(*viewed)->matches(ref) || (ref.id.owner != id_ && !ref.is_of_job()) ||
      tools_.store.find(ref.id) != nullptr) {
    return false;
  }
  return refuse_if_draining(adopt.tag, std::span(&ref, 1)) ||
         start<Adoption>(adopt.tag, adopt, *viewed);
}

// A free that finds no heap is only put off. The worker sends it again when one of its others has
// been answered, so each worker may always have some.
bool Worker::on_free(const wire::In<wire::Free>& free) {
  if (free.items.size() > wire::kMostItems) return false;
  if (backlogs_[wire::Free::kKind] < kAlwaysTaken ||
      tools_.heap.take(wire::backlog_of(free.items.size_bytes()), HeapBudget::Use::kCalls)) {
    open_puts_.abandon(free.route.owner, free.items);
    if (free.route.kind == RefKind::kOfJob) return start<jobs::FreeCall>(free.tag, free);
    return start<FreeRequest>(free.tag, free.route, free.items);
  }
  wire::append(outbox(), wire::Done{free.tag});
  return true;
}

bool Worker::on_next(wire::Tag tag, bool only_failures) {
  auto* stream = find_request<StreamRequest>(tag);
  return stream != nullptr && stream->on_next(only_failures);
}

void Worker::send_paged(Extent alias, bool begins) {
  const Extents extents = begins ? tools_.store.pager().table().in_file(alias) : Extents();
  wire::append(outbox(), wire::Paged{alias}, std::span(extents.data(), extents.size()));
}

void Worker::recall_streamed_views() {
  if (std::exchange(has_streamed_views_, false)) wire::append(outbox(), wire::Recall{});
}

void Worker::on_cancel(wire::Tag tag) {
  if (Request* request = find_stable(requests_, tag)) request->cancel();
  requests_.erase(tag);
  open_puts_.cancel(tag);
  open_puts_.unlisted().end_scatter(tag);
}

void Worker::on_ask_presence(const wire::AskPresence& ask) {
  const Copy* copy = tools_.store.find(ask.object);
  if (copy == nullptr) return wire::append(outbox(), wire::Presence{ask.tag});
  wire::append(outbox(),
               wire::Presence{ask.tag, copy->arrived_bytes(), copy->is_visible() ? 1U : 0U});
}

void Worker::on_answered(wire::Tag tag) {
  answered_.push_back(std::move(requests_.at(tag)));
  requests_.erase(tag);
  if (process_ == 0 && requests_.empty()) requests_ = decltype(requests_)();  // Stewards are many.
}

Error Worker::refusal_at_stop() const {
  return not_sent({ErrorCode::kNodeUnreachable, Cause::kDraining, tools_.context.settings.self});
}

// Drafts stay, since the worker may be writing to their memory. Their seals are refused.
void Worker::give_up_puts() {
  if (open_puts_.empty()) return;
  std::vector<Request*> puts;
  for (const auto& [tag, request] : requests_) {
    if (request->uses.may_confirm) puts.push_back(request.get());
  }
  for (Request* put : puts) put->reject(refusal_at_stop());
  open_puts_.abandon_all();
}

void Worker::end_owner() {
  if (!owner_) return;
  requests_.clear();
  open_puts_.abandon_all();
  for (const auto& [share, numbers] : open_puts_.unlisted().take_unnamed())
    tools_.jobs->frees().to_release().add(share, numbers.runs());
  owner_->end();
  owner_.reset();
}

}  // namespace plasmid
