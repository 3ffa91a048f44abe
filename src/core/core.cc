#include "core/core.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/check.h"
#include "catalog/enrolment.h"
#include "catalog/uplink.h"
#include "jobs/jobs.h"
#include "requests/owners/owner_request.h"
#include "requests/store_full.h"
#include "wire/dataset_messages.h"

namespace plasmid {

// Owner ids and request tags count up from the incarnation, so none matches one from before a
// restart.
Core::Core(const Settings& settings, MutableBytes memory, Links& links, WorkerLinks& worker_links,
           Disk* disk, HeapCounter* heap)
    : context_(settings),
      heap_(heap, context_.now),
      store_(memory.first(memory.size() - settings.spill_buffer_bytes), settings.quota_bytes,
             &heap_),
      spill_file_(disk, settings.spill_bytes, std::max(settings.full_timeout, settings.timeout),
                  context_.now),
      spiller_(store_, spill_file_, context_.now),
      restorer_(store_, spill_file_),
      admission_(store_, spiller_, settings.full_timeout, context_.now),
      transfer_(context_, {memory, heap_, store_, spill_file_, restorer_, admission_}, links),
      uplink_(std::make_unique<catalog::Uplink>(context_, transfer_.peers())),
      enrolment_(std::make_unique<catalog::Enrolment>(context_, *uplink_, transfer_.roster())),
      ticker_(settings.timeout),
      links_(worker_links),
      tools_{context_,
             heap_,
             store_,
             spill_file_,
             spiller_,
             restorer_,
             admission_,
             transfer_,
             links_,
             workers_,
             layer_,
             {},
             (settings.incarnation >> 1) + 1},
      jobs_(std::make_unique<jobs::Jobs>(*this, tools_)),
      next_owner_(settings.incarnation + 1) {
  tools_.jobs = jobs_.get();
  uplink_->on_pong = std::bind_front(&OwnLink::on_catalog_pong, &transfer_.roster().own_link());
}

Core::~Core() = default;

void Core::set_time(Time now) {
  const Duration passed = now - std::exchange(context_.now, now);
  if (membership().is_caught_up()) context_.orphan_clock += passed;
}

catalog::Client& Core::catalog() const { return *uplink_; }

Time Core::deadline() const {
  if (tools_.pace.has_work() || is_round_unfinished_) return work_due_at_ = context_.now;
  work_due_at_ = std::min({transfer_.deadline(), admission_.deadline(), ticker_.deadline(),
                           transfer_.bookings().deadline(), tools_.call_bookings.deadline(),
                           jobs_->deadline(), layer_ ? layer_->deadline() : kNever});
  return std::min(
      {work_due_at_, transfer_.roster().deadline(), uplink_->deadline(), enrolment_->deadline()});
}

bool Core::on_peer_message(PeerId link, const wire::Message& message) {
  if (is_view_link(link)) return transfer_.roster().on_message(link, message);
  if (message.kind != wire::CatalogPing::kKind) ++work_done_;
  if (is_catalog_link(link)) return uplink_->on_message(link, message);
  const PeerId peer = peer_at(link);
  if (const auto grant = message.as<wire::Grant>()) {
    Shares& shares = transfer_.roster().shares();
    const Share* share = shares.find(grant->object.owner);
    if (share != nullptr && ((grant->marks & wire::Grant::kKnowsJob) == 0 || share->has_ended)) {
      // A stripe's piece may arrive though the usual link's messages never do.
      shares.describe_to(peer, share->id);
      if (is_stripe_out(link)) shares.describe_to(link, share->id);
    }
  }
  if (is_stripe(link) && !is_stripe_out(link) && message.kind == wire::Describe::kKind)
    return jobs_->on_peer_message(peer, message).value_or(false);
  if (is_stripe(link)) return transfer_.on_stripe_message(link, message);
  if (layer_ && wire::DatasetPeerKinds::include(message)) {
    return layer_->on_peer_message(transfer_.peers().address(peer), message);
  }
  note_incarnation(peer, message);
  if (const auto is_understood = jobs_->on_peer_message(link, message)) return *is_understood;
  if (wire::Kinds<wire::OwnerPing, wire::Lookup>::include(message))
    return forward_to_owner(link, message);
  if (!is_probe_link(link)) {
    if (wire::ToOwnerKinds::include(message)) return forward_to_owner(link, message);
    if (const auto freed = message.as<wire::Freed>()) tools_.owed_frees.on_freed(freed->tag);
    if (on_owner_answer(message)) return true;
    if (wire::BookingKinds::include(message)) return on_booking_message(link, message);
  }
  if (const auto stored = tools_.guards.idle() ? std::nullopt : message.as<wire::Stored>()) {
    if (const auto asked = transfer_.pushes().offered_since(peer, stored->queue))
      tools_.guards.on_answer(peer, *asked);
  }
  if (!transfer_.on_message(link, message)) return false;
  if (message.kind == wire::AskAgain::kKind) ask_owners_again(peer);
  if (message.kind == wire::Stored::kKind) {
    for_each_member(find_or_make(tools_.holder_probes, peer), std::mem_fn(&HolderProbe::on_stored));
  }
  if (const auto pong = message.as<wire::NodePong>()) {
    tools_.guards.on_answer(peer, Time(Duration(pong->sent)));
    for_each_member(find_or_make(tools_.holder_probes, peer),
                    [&](HolderProbe& probe) { probe.on_pong(Time(Duration(pong->sent))); });
  }
  return true;
}

bool Core::on_booking_message(PeerId peer, const wire::Message& message) {
  const wire::Cases cases{
      [&](const wire::Book& book) { return transfer_.bookings().on_book(peer, book); },
      [&](const wire::In<wire::Booked>& booked) { tools_.call_bookings.on_answer(peer, booked); },
  };
  return wire::BookingKinds::dispatch(message, cases);
}

// False unless the message is an owner's answer to an OwnerRequest.
bool Core::on_owner_answer(const wire::Message& message) {
  return wire::Kinds<wire::Freed, wire::Located, wire::Replicated, wire::Census>::dispatch(
      message, [&](const auto& answer) {
        if (OwnerRequest** request = find_in(tools_.owner_requests, answer.tag))
          (*request)->on_answer(answer);
      });
}

// Each message that says a peer has a copy carries that peer's incarnation. So owners learn of a
// restart, which lost the peer's copies, before they count on anything else from that peer.
void Core::note_incarnation(PeerId peer, const wire::Message& message) {
  using WithLife =
      wire::Kinds<wire::Stored, wire::Forwarded, wire::Report, wire::Holdings, wire::NodePong>;
  WithLife::dispatch(message, [&](const auto& said) {
    const auto known = std::exchange(transfer_.peers().incarnation(peer), said.incarnation);
    if (known && *known != said.incarnation) tell_owners_of(peer, &OwnerPort::on_restarted);
  });
}

bool Core::forward_to_owner(PeerId link, const wire::Message& message) {
  const auto has_ended = [this](OwnerId id) {
    const std::uint64_t first = context_.settings.incarnation;
    return static_cast<std::uint64_t>(id) - first < next_owner_ - first ||
           membership().view().has_ended(context_.settings.self, id);
  };
  const auto find_or_deny = [&](OwnerId id) {
    Worker* worker = find_stable(workers_, id);
    OwnerPort* owner = worker == nullptr ? nullptr : worker->owner();
    if (owner == nullptr)
      transfer_.peers().send(link, wire::OwnerGone{id, has_ended(id) ? 1U : 0U});
    return owner;
  };
  if (const auto ping = message.as<wire::OwnerPing>()) {
    if (OwnerPort* owner = find_or_deny(ping->owner)) {
      owner->on_ping(link, ping->sent);
    } else if (link != kSelf && !has_ended(ping->owner)) {
      transfer_.peers().send(link, wire::OwnerSilent{.sent = ping->sent, .owner = ping->owner});
    }
    return true;
  }
  return wire::ToOwnerKinds::dispatch(message, [&](const auto& request) {
    OwnerPort* owner = find_or_deny(request.route.owner);
    return owner == nullptr || owner->to_owner(link, message);
  });
}

bool Core::on_worker_message(OwnerId worker, const wire::Message& message) {
  ++work_done_;
  // A worker that only watches the node, as `plasmid stop` and Dask's do, must not keep it.
  using Watching = wire::Kinds<wire::WorkerHello, wire::Ping, wire::AskStats, wire::Close>;
  if (context_.draining && !Watching::include(message) && !is_built_in(worker) &&
      !OwnerPort::takes_from_owner(message)) {
    last_call_ = context_.now;
  }
  if (const auto ask = message.as<wire::AskStats>()) {
    send_stats(worker, ask->tag);
    return true;
  }
  if (const auto ask = message.as<wire::AskOwners>()) {
    send_owners(worker, ask->tag);
    return true;
  }
  if (layer_ && wire::DatasetRequestKinds::include(message)) {
    return layer_->on_worker_message(worker, message);
  }
  if (const auto cancel = message.as<wire::Cancel>(); cancel && layer_) {
    layer_->on_cancel(worker, cancel->tag);
  }
  Worker& sender = *workers_.at(worker);
  if (!sender.on_message(message)) return false;
  using Making = wire::Kinds<wire::Put, wire::Seal, wire::Scatter, wire::Adopt, wire::MakeJob>;
  if (Making::include(message)) sender.note_making();
  if (message.kind == wire::Close::kKind) jobs_->on_worker_ended(worker);
  // Nothing holds back an owner's drops for its own node, so one round could gather megabytes of
  // them from each worker.
  if (message.kind == wire::Drop::kKind && !is_built_in(worker)) deliver_to_self();
  return true;
}

bool Core::is_in_use() const {
  return std::ranges::any_of(workers_, [this](const auto& entry) {
    return entry.second->has_made_any() && entry.second->owner() && !is_built_in(entry.first);
  });
}

void Core::set_roster(const std::vector<Address>& roster) {
  membership().expect(roster);
  transfer_.roster().refresh();
  on_new_roster();
}

void Core::flush_roster() {
  const std::uint64_t taken = std::min(store_.primary_bytes(), store_.capacity());
  const Roster::News news = transfer_.roster().flush(store_.capacity() - taken);
  if (news.has_changed) on_new_roster();
  for (const PeerId peer : news.peers) {
    transfer_.on_view_changed(peer);
    tools_.guards.on_view_changed(peer, transfer_.roster().view());
  }
}

void Core::on_new_roster() {
  tools_.owed_frees.deliver();
  if (layer_) layer_->on_new_roster();
  for (auto& [id, worker] : workers_) {
    OwnerPort* owner = transfer_.roster().shares().is_share(id) ? nullptr : worker->owner();
    if (owner != nullptr) owner->on_new_roster();
  }
}

void Core::on_reset(PeerId link, Cause cause) {
  if (on_dial_failed && !is_catalog_link(link) && !is_dialed_by_peer(link))
    on_dial_failed(transfer_.peers().address(peer_at(link)), cause);
  if (is_view_link(link)) return transfer_.roster().on_reset(link, cause);
  if (is_catalog_link(link)) return uplink_->on_reset(link, cause);
  ++work_done_;
  transfer_.on_reset(link, cause);
  if (is_probe_link(link)) return;
  ask_owners_again(link);
  if (cause == Cause::kReset) tools_.owed_frees.deliver();
  tools_.call_bookings.on_reset(link);
  jobs_->on_reset(link, cause);
  if (layer_) layer_->on_reset(transfer_.peers().address(link), cause);
  tell_owners_of(link, &OwnerPort::on_link_lost);
}

bool Core::settle_records(bool is_due) { return jobs_->will().settle(is_due); }

void Core::tell_owners_of(PeerId holder, void (OwnerPort::*tell)(PeerId)) {
  const Set<OwnerId>* owners = find_in(tools_.owners_by_holder, holder);
  if (owners == nullptr) return;
  for (const OwnerId id : *owners) (workers_.at(id)->owner()->*tell)(holder);
}

void Core::ask_owners_again(PeerId node) {
  for (OwnerRequest& request : find_or_make(tools_.requests_by_node, node)) request.ask();
}

// The first few are always let in, so that somebody can come to free objects or to drain the node.
std::optional<Error> Core::objection_to_worker() {
  constexpr std::size_t kAlwaysLetIn = 32;
  constexpr std::uint64_t kBytesForWorker = 64 * kKiB;
  const bool has_heap = heap_.take(kBytesForWorker, HeapBudget::Use::kCalls);
  if (has_heap || workers_.size() < kAlwaysLetIn) return std::nullopt;
  ++context_.errors.refusals_for_room;
  return no_heap(tools_);
}

OwnerId Core::add_worker(int process) {
  while (workers_.contains(OwnerId{next_owner_})) ++next_owner_;  // A made-up share may have it.
  const OwnerId id{next_owner_++};
  workers_.emplace(id, std::make_unique<Worker>(tools_, id, process, answered_));
  return id;
}

void Core::add_steward(OwnerId share, BuiltInLinks::Inbox inbox) {
  links_.inboxes.emplace(share, std::move(inbox));
  workers_.emplace(share, std::make_unique<Worker>(tools_, share, 0, answered_));
  workers_.at(share)->owner()->on_new_roster();
}

void Core::remove_steward(OwnerId share) {
  remove_worker(share);
  links_.inboxes.erase(share);
}

Layer::Seat Core::attach(Layer& layer) {
  layer_ = &layer;
  const OwnerId id = add_worker();
  links_.inboxes.emplace(id, [this]() -> Buffer& { return for_layer_; });
  return {id, for_layer_};
}

void Core::publish(const Pin& copy) {
  copy->mark_live_at(context_.now);
  transfer_.leases().publish(copy, context_.settings.self, context_.settings.self);
}

void Core::end_worker(OwnerId id) {
  ++work_done_;
  if (layer_) layer_->on_worker_removed(id);
  workers_.at(id)->end_owner();
  jobs_->on_worker_ended(id);
  workers_.at(id)->gather_replies().clear();
  answered_.clear();
}

void Core::remove_worker(OwnerId id) {
  end_worker(id);
  workers_.erase(id);
}

void Core::flush() {
  const Time now = context_.now;
  if (work_due_at_ <= now) ++work_done_;
  uplink_->flush();
  flush_roster();
  enrolment_->flush();
  if (ticker_.take_tick(now)) tick();
  expire_orphans_if_short();
  jobs_->on_time();
  heap_.end_round();
  admission_.begin_round();
  tools_.pace.begin_round();
  // The parts of a node answer each other here, and must not keep it from its sockets for good.
  constexpr int kMostPasses = 1000;
  int passes = 0;
  do {
    is_round_unfinished_ = ++passes > kMostPasses;
    if (is_round_unfinished_) break;
    deliver_to_self();
    while (!tools_.deferred.empty()) take_front(tools_.deferred).flush();
    jobs_->flush();
    answered_.clear();  // Destroying a request releases its share of the backlog.
    for_each_member(tools_.throttles, [](Deferred& throttle) { throttle.flush(); });
  } while (flush_transfers() || !answered_.empty() || !jobs_->is_flushed() ||
           !tools_.deferred.empty() || (layer_ && layer_->flush()) || uplink_->flush());
  if (transfer_.roster().own_link().flush()) uplink_->probe();
  tools_.meters.end_round();
  ticker_.run_if(needs_ticks(), now);
}

// This is the only loss that silence causes, so it is the last resort before a StoreFull. A node
// that is out of touch may be the silent one itself.
void Core::expire_orphans_if_short() {
  if (context_.now < looks_for_orphans_at_) return;
  const Duration patience = context_.settings.full_timeout / 16;
  looks_for_orphans_at_ = context_.now + std::min(patience, context_.length_of(1) / 2);
  const bool has_refused = std::exchange(context_.has_refused_for_room, false);
  const bool is_short = heap_.take_shortage() || has_refused ||
                        admission_.has_waited_in_vain(patience) ||
                        transfer_.bookings().has_waited_in_vain(patience);
  if (!is_short || !membership().is_caught_up()) return;
  transfer_.leases().expire_orphans();
}

bool Core::needs_ticks() const {
  return transfer_.needs_ticks() || !admission_.idle() || !transfer_.bookings().idle() ||
         !spill_file_.idle() || !tools_.throttles.empty() || !tools_.guards.idle();
}

void Core::tick() {
  context_.tick();
  for (const PeerId link : transfer_.tick()) on_reset(link, Cause::kSilent);
  for (const PeerId holder : tools_.guards.tick()) tell_owners_of(holder, &OwnerPort::on_overdue);
  spill_file_.tick(context_.length_of(2));
  restorer_.tick();
  admission_.expire();
  List<Ticking> due;  // A tick may take itself or any other off the list.
  due.swap(tools_.ticking);
  while (!due.empty()) {
    tools_.ticking.push_back(take_front(due));
    tools_.ticking.back().tick();
  }
}

// True if another pass of flush() is needed.
bool Core::flush_transfers() {
  transfer_.flush_arrivals();
  spiller_.flush();
  for (const Bookings::Refusal& refusal : transfer_.bookings().flush()) {
    ++context_.errors.refusals_for_room;
    transfer_.peers().send(refusal.to, refusal.answer, not_booked(tools_, refusal).message);
  }
  tools_.call_bookings.flush();
  const bool admitted = admission_.admit_waiting();
  const std::uint64_t releases = store_.releases();
  if (const auto shortfall = admission_.take_shortfall()) transfer_.give_way(shortfall->lacking);
  // Streams hold what they have read ahead, and their callers may be waiting for a stalled call.
  if (const auto stall = admission_.take_stall(); stall && stall->awaits_pins) {
    for_each_member(tools_.streams, std::mem_fn(&StreamRequest::give_back));
  }
  restorer_.flush();
  return transfer_.flush() || admitted || store_.releases() != releases ||
         store_.has_freed_spill_ranges();
}

// A breach of the protocol is ignored: it can come only from a local owner, and harms only that
// owner.
void Core::deliver_to_self() {
  const Buffer sent = transfer_.peers().take_sent_to_self();
  Bytes unread = sent;
  while (auto message = wire::take_message(unread)) std::ignore = on_peer_message(kSelf, *message);
}

std::vector<std::pair<std::string_view, std::uint64_t>> Core::stats() const {
  const Transfer::Counts counts = transfer_.counts();
  const Layer::Usage datasets = layer_ ? layer_->usage() : Layer::Usage{};
  return {{"store_capacity_bytes", store_.capacity()},
          {"store_used_bytes", store_.used()},
          {"store_primary_bytes", store_.primary_bytes()},
          {"store_evictable_bytes", store_.cache_bytes() + datasets.evictable_bytes},
          {"store_pinned_bytes", store_.pinned_bytes() - datasets.evictable_bytes},
          {"store_doubted_bytes", store_.sheltered_bytes()},
          {"store_moved_bytes", admission_.moved_bytes()},
          {"heap_bytes", heap_.used()},
          {"heap_limit_bytes", heap_.limit()},
          {"waiting_for_room", admission_.waiting() + transfer_.bookings().waiting()},
          {"spill_limit_bytes", spill_file_.limit()},
          {"spilled_bytes", spill_file_.used()},
          {"spill_failures", spill_file_.failures()},
          {"objects", store_.objects()},
          {"last_copies", transfer_.handovers().last_copies().count},
          {"objects_lost", tools_.lacking.lost},
          {"objects_short_of_copies", tools_.lacking.short_of_copies},
          {"datasets", datasets.count},
          {"dataset_primaries", datasets.primaries},
          {"dataset_bytes", datasets.bytes},
          {"dataset_read_bytes", datasets.read_bytes},
          {"inflight_budget_bytes", context_.settings.inflight_bytes},
          {"inflight_bytes", counts.inflight_bytes},
          {"inflight_peak_bytes", counts.inflight_peak_bytes},
          {"sent_bytes", counts.sent_bytes},
          {"received_bytes", counts.received_bytes},
          {"fetches", counts.fetches},
          {"queued_pushes", counts.queued_pushes},
          {"failed_reads", context_.errors.failed_reads},
          {"refusals_for_room", context_.errors.refusals_for_room + datasets.refusals_for_room},
          {"bad_blocks", context_.errors.bad_blocks},
          {"busy_microseconds", busy_time_ / std::chrono::microseconds(1)},
          {"detached_objects", jobs_->detached_objects()},
          {"encrypts", context_.settings.encrypts ? 1 : 0},
          {"members_up", transfer_.roster().nodes().size() - transfer_.roster().closed()},
          {"silent_subjects", membership().silent_subjects()},
          {"out_of_touch", membership().is_long_out_of_touch() ? 1 : 0},
          {"catalog_away", uplink_->away_since() != kNever ? 1 : 0},
          {"draining", context_.draining ? 1 : 0},
          {"workers", workers_.size() - links_.inboxes.size()}};
}

void Core::send_owners(OwnerId worker, wire::Tag tag) {
  std::vector<OwnerId> owners;
  for (const auto& [id, other] : workers_) {
    if (other->owner() != nullptr && !is_built_in(id)) owners.push_back(id);
  }
  wire::append(tools_.links.outbox(worker), wire::Owners{tag}, owners);
}

void Core::send_stats(OwnerId worker, wire::Tag tag) {
  std::vector<wire::Stat> items;
  for (const auto& [name, value] : stats()) {
    wire::Stat& stat = items.emplace_back(wire::Stat{{}, value});
    name.copy(stat.name.data(), stat.name.size() - 1);
  }
  wire::append(tools_.links.outbox(worker), wire::Stats{tag}, items);
}

}  // namespace plasmid
