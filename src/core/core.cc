#include "core/core.h"

#include "core/owner_request.h"
#include "wire/dataset_messages.h"

namespace plasmid {

// Owners and requests count on from the incarnation, so nothing from an earlier life matches them.
// A request's number is never zero, which is a fetch's tag.
Core::Core(const Settings& settings, MutableBytes memory, Links& links, WorkerLinks& worker_links,
           Disk* disk)
    : transfer_(settings, memory, links, disk),
      metronome_(settings.timeout),
      resident_({OwnerId{settings.incarnation}, settings.self}, settings.timeout, worker_links),
      tools_{transfer_, resident_, resident_.directory(),
             workers_,  {},        (settings.incarnation >> 1) + 1},
      next_owner_(settings.incarnation) {
  add_worker();  // The resident.
}

bool Core::on_peer_message(PeerId peer, const wire::Message& message) {
  if (layer_ && wire::DatasetPeerKinds::include(message)) {
    return layer_->on_peer_message(transfer_.peers.address(peer), message);
  }
  note_incarnation(peer, message);
  if (wire::ToOwnerKinds::include(message)) return forward_to_owner(peer, message);
  return on_owner_answer(message) || transfer_.on_message(peer, message);
}

// False unless it answers a worker. A Located with no tag is for a fetch, and so for the Transfer.
bool Core::on_owner_answer(const wire::Message& message) {
  return wire::Kinds<wire::Freed, wire::Located, wire::Replicated, wire::Census>::dispatch(
      message, [&](const auto& answer) {
        if (OwnerRequest** request = find_in(tools_.owner_requests, answer.tag))
          (*request)->on_answer(answer);
        return answer.tag != 0;
      });
}

// Whatever says that a peer has a copy also says in which life, so no owner counts on a copy from
// an earlier one for longer than it takes to hear from the peer.
void Core::note_incarnation(PeerId peer, const wire::Message& message) {
  wire::Kinds<wire::Stored, wire::Report, wire::Alive>::dispatch(message, [&](const auto& said) {
    std::uint64_t& known = incarnations_.try_emplace(peer, said.incarnation).first->second;
    if (std::exchange(known, said.incarnation) == said.incarnation) return;
    for (auto& [id, worker] : workers_) {
      worker->notify(peer, wire::Restarted{{id, transfer_.peers.address(peer)}});
    }
  });
}

bool Core::forward_to_owner(PeerId peer, const wire::Message& message) {
  return wire::ToOwnerKinds::dispatch(message, [&](auto decoded) {
    if constexpr (requires { decoded.items; }) {
      if (decoded.items.size() > wire::kMostItems) return false;
    }
    Worker* worker = find_stable(workers_, decoded.route.owner);
    if (worker == nullptr || !worker->is_owner()) {
      transfer_.peers.send(peer, wire::OwnerGone{decoded.route.owner});
    } else {
      worker->add_holder(peer);
      if (message.kind == wire::Report::kKind) transfer_.pongs.on_owner_asked(peer);
      if (wire::Kinds<wire::Replicate, wire::Leaving>::include(message)) worker->send_roster_once();
      decoded.route.node = transfer_.peers.address(peer);
      wire::append(worker->outbox(), decoded);
    }
    return true;
  });
}

bool Core::on_worker_message(OwnerId worker, const wire::Message& message) {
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
  return workers_.at(worker)->on_message(message);
}

void Core::set_roster(std::vector<Address> roster) {
  transfer_.context.roster = std::move(roster);
  for (auto& [id, worker] : workers_) worker->on_new_roster();
}

void Core::on_reset(PeerId peer, Cause cause) {
  transfer_.on_reset(peer, cause);
  if (layer_) layer_->on_reset(transfer_.peers.address(peer), cause);
  for (auto& [number, request] : tools_.owner_requests) request->on_reset(peer);
  for (auto& [id, worker] : workers_) {
    worker->notify(peer, wire::LinkLost{{id, transfer_.peers.address(peer)},
                                        static_cast<std::uint64_t>(cause)});
  }
}

OwnerId Core::add_worker(int process) {
  const OwnerId id{next_owner_++};
  workers_.emplace(id, std::make_unique<Worker>(tools_, id, process, answered_));
  return id;
}

Layer::Seat Core::attach(Layer& layer) {
  layer_ = &layer;
  const OwnerId id = add_worker();
  return {id, resident_.add_guest(id)};
}

void Core::publish(const Pin& copy) {
  copy->vouched = transfer_.context.now;
  transfer_.leases.publish(copy, transfer_.context.settings.self);
}

void Core::remove_worker(OwnerId id) {
  if (layer_) layer_->on_worker_removed(id);
  workers_.at(id)->end_owner();
  answered_.clear();
  workers_.erase(id);
}

void Core::flush() {
  const Time now = transfer_.context.now;
  if (metronome_.take_tick(now)) {
    for (const PeerId peer : transfer_.tick()) on_reset(peer, Cause::kSilent);
    for (Ticking& request : tools_.ticking) request.tick();
  }
  do {
    deliver_to_self();
    while (!tools_.deferred.empty()) take_front(tools_.deferred).flush();
    resident_.flush(*workers_.at(resident()), now);
    answered_.clear();  // Only this takes them off their workers' backlogs.
    for_each_member(tools_.throttles, [](Deferred& throttle) { throttle.flush(); });
  } while (transfer_.flush() || !answered_.empty() || !resident_.is_flushed() ||
           !tools_.deferred.empty() || (layer_ && layer_->flush()));
  metronome_.run_if(transfer_.needs_ticks() || !tools_.throttles.empty(), now);
}

// All that can breach the protocol here is a worker's word as an owner, which harms only itself.
void Core::deliver_to_self() {
  const Buffer sent = transfer_.peers.take_sent_to_self();
  Bytes unread = sent;
  while (auto message = wire::take_message(unread)) std::ignore = on_peer_message(kSelf, *message);
}

std::vector<std::pair<std::string_view, std::uint64_t>> Core::stats() const {
  const Store& store = transfer_.store;
  const Layer::Usage datasets = layer_ ? layer_->usage() : Layer::Usage{};
  return {{"store_capacity_bytes", store.capacity()},
          {"store_used_bytes", store.used()},
          {"store_primary_bytes", store.primary_bytes()},
          {"store_evictable_bytes", store.cache_bytes() + datasets.evictable_bytes},
          {"store_pinned_bytes", store.pinned_bytes() - datasets.evictable_bytes},
          {"store_moved_bytes", transfer_.admission.moved_bytes()},
          {"waiting_for_room", transfer_.admission.waiting()},
          {"spill_limit_bytes", transfer_.spill_file.limit()},
          {"spilled_bytes", transfer_.spill_file.used()},
          {"spill_failures", transfer_.spill_file.failures()},
          {"objects", store.objects()},
          {"datasets", datasets.count},
          {"dataset_primaries", datasets.primaries},
          {"dataset_bytes", datasets.bytes},
          {"dataset_read_bytes", datasets.read_bytes},
          {"inflight_budget_bytes", transfer_.context.settings.inflight_bytes},
          {"inflight_bytes", transfer_.budget.used()},
          {"inflight_peak_bytes", transfer_.budget.peak()},
          {"sent_bytes", transfer_.sender.sent_bytes()},
          {"received_bytes", transfer_.receiver.received_bytes()},
          {"fetches", transfer_.fetcher.fetches()},
          {"queued_pushes", transfer_.pushes.queued()},
          {"failed_reads", transfer_.context.errors.failed_reads},
          {"refusals_for_room", transfer_.context.errors.refusals_for_room},
          {"bad_blocks", transfer_.context.errors.bad_blocks},
          {"detached_objects", tools_.resident.objects()},
          {"draining", transfer_.context.draining ? 1 : 0},
          {"workers", workers_.size() - (layer_ ? 2 : 1)}};
}

void Core::send_owners(OwnerId worker, wire::Tag tag) {
  std::vector<OwnerId> owners;
  for (const auto& [id, other] : workers_) {
    if (other->is_owner() && (id == resident() || !is_built_in(id))) owners.push_back(id);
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
