#include "sim/checks/calls.h"

#include <algorithm>
#include <array>

#include "sim/engine/describe.h"
#include "wire/backlog.h"
#include "wire/share_messages.h"

namespace plasmid::sim {
namespace {

// By a node that is draining. A scatter names its nodes, and may be refused.
bool must_be_passed_on(const Call& call, const Call::Item& item) {
  const auto stays = [&](const Call::Item& each) { return each.reader == call.node; };
  return item.object.owner.job != nullptr && std::ranges::all_of(call.items, stays);
}

}  // namespace

Calls::Calls(Run& run, const Outages& outages, Catalog& catalog, Primaries& primaries,
             Durability& durability, Spread& spread, JobNews& news, JobChecks& jobs,
             const Views& views)
    : run_(run),
      outages_(outages),
      catalog_(catalog),
      primaries_(primaries),
      durability_(durability),
      spread_(spread),
      news_(news),
      jobs_(jobs),
      crowding_(run.scenario.nodes),
      verdicts_(run, outages, crowding_, jobs, views),
      deadlines_(run, outages, crowding_),
      push_order_(run) {}

void Calls::on_request(NodeId node, OwnerId worker, const wire::Message& message) {
  if (const auto scatter = message.as<wire::Scatter>()) {
    destinations_.resize(scatter->items.size());
    std::ranges::transform(scatter->items, destinations_.begin(), node_at, &wire::HomeShare::home);
  } else if (const auto allocate = message.as<wire::Allocate>()) {
    Call& call = begin(Call::Kind::kAllocate, node, {worker, allocate->tag});
    if (allocate->scatter != 0) {
      call.destinations = destinations_;
      allocated_[{worker, allocate->tag}] = call.start;
    }
    for (const std::uint64_t size : allocate->items) {
      call.footprint += Layout(size).footprint();
    }
  } else if (const auto seal = message.as<wire::Seal>()) {
    Call& call = begin(Call::Kind::kSeal, node, {worker, seal->tag});
    if (auto allocated = allocated_.extract({worker, seal->tag}))
      call.scatter_start = allocated.mapped();
    for (const Ref& ref : seal->items) add_item(call, ref.id, node_at(ref.home));
    push_order_.on_asked(call);
  } else if (const auto drain = message.as<wire::Drain>()) {
    if (drain->step == wire::Drain::kStop) primaries_.on_drain_ended(node);
  } else if (const auto put = message.as<wire::Put>()) {
    on_put(begin(Call::Kind::kSeal, node, {worker, put->tag}), put->ref);
  } else if (const auto verify = message.as<wire::Verify>()) {
    verified_[{worker, verify->tag}] = run_.now();
  } else if (const auto get = message.as<wire::Get>()) {
    Call& call = begin(Call::Kind::kGet, node, {worker, get->tag});
    if (get->verify != 0) call.verify_start = verified_.at({worker, get->verify});
    on_get(call, get->items);
  } else if (const auto range = message.as<wire::GetRange>()) {
    Call& call = begin(Call::Kind::kGet, node, {worker, range->tag});
    call.is_of_range = true;
    on_get(call, std::span(&range->ref, 1));
  } else if (const auto stream = message.as<wire::Stream>()) {
    Call& call = begin(Call::Kind::kGet, node, {worker, stream->tag});
    call.is_stream = true;
    on_get(call, stream->items);
  } else if (const auto next = message.as<wire::Next>()) {
    Call& call = pending_.insert(streams_.extract({worker, next->tag})).position->second;
    if (run_.now() - call.last_answered > run_.scenario.tick() / 4) call.eager_since = run_.now();
    call.last_asked = run_.now();
  } else if (const auto push = message.as<wire::Push>()) {
    Call& call = begin(Call::Kind::kPush, node, {worker, push->tag});
    for (const Ref& ref : push->items) add_item(call, ref.id, node_at(push->to));
    call.backlog = wire::backlog_of(message.body.size());
    push_order_.on_asked(call);
  } else if (const auto throttle = message.as<wire::Throttle>()) {
    begin(Call::Kind::kThrottle, node, {worker, throttle->tag});
  } else if (const auto cancel = message.as<wire::Cancel>()) {
    pending_.erase({worker, cancel->tag});
  } else {
    on_request_to_owner(node, worker, message);
  }
}

void Calls::on_request_to_owner(NodeId node, OwnerId worker, const wire::Message& message) {
  if (const auto free = message.as<wire::Free>()) {
    if (free->items.front() >= wire::kFirstDoubt) return;
    Call& call = begin(Call::Kind::kFree, node, {worker, free->tag});
    for (const std::uint64_t number : free->items) {
      add_item(call, {free->route.owner, number}, node);
      Object& object = call.items.back().object;
      object.is_free_asked = true;
      if (object.owner.job != nullptr && !object.is_saved) news_.on_failed_put(object, node);
    }
  } else if (const auto locate = message.as<wire::Locate>()) {
    Call& call = begin(Call::Kind::kLocate, node, {worker, locate->tag});
    for (const std::uint64_t number : locate->items)
      add_item(call, {locate->route.owner, number}, node);
  } else if (const auto replicate = message.as<wire::Replicate>()) {
    Call& call = begin(Call::Kind::kReplicate, node, {worker, replicate->tag});
    call.copies = replicate->copies;
    for (const std::uint64_t number : replicate->items)
      add_item(call, {replicate->route.owner, number}, node);
  }
}

Call& Calls::begin(Call::Kind kind, NodeId node, const Key& key) {
  constexpr std::array kNames{"allocate", "seal",   "get",       "push",
                              "free",     "locate", "replicate", "throttle"};
  std::string name =
      fmt::format("{} tag={} of {} on n{}", kNames.at(static_cast<std::size_t>(kind)), key.second,
                  short_name(key.first), node);
  if (!std::exchange(is_watching_, true)) run_.after({}, [this] { watch_deadlines(); });
  return pending_.emplace(key, Call{kind, node, key.first, run_.now(), begun_++, std::move(name)})
      .first->second;
}

void Calls::add_item(Call& call, const ObjectId& id, NodeId reader) {
  Object& object = catalog_.at(id);
  call.items.push_back({object, reader});
  if (call.kind == Call::Kind::kSeal) {
    // A draining node passes a job's object on (8b), so it is no home, though the ref names it.
    catalog_.presence(object, call.node).was_let_go =
        object.owner.job != nullptr && primaries_.was_draining(call.node, kNever);
  }
  if (call.kind == Call::Kind::kGet || call.is_sending()) catalog_.presence(object, reader);
}

void Calls::on_put(Call& call, const Ref& ref) {
  call.must_be_refused = !ref.is_of_job() && primaries_.was_draining(call.node, kNever);
  add_item(call, ref.id, call.node);
}

void Calls::on_get(Call& call, std::span<const Ref> refs) {
  Set<ObjectId> named;
  for (const Ref& ref : refs) {
    add_item(call, ref.id, call.node);
    catalog_.presence(catalog_.at(ref.id), call.node).was_read = true;
    if (named.insert(ref.id).second) call.footprint += Layout(ref.size).footprint();
  }
}

void Calls::on_reply(OwnerId worker, const wire::Message& message) {
  wire::ReplyKinds::dispatch(message, [&]<class M>(const wire::In<M>& reply) {
    auto entry = pending_.extract({worker, reply.tag});
    if (entry.empty()) return;  // It was cancelled in the same step.
    Call& call = entry.mapped();
    if (call.kind == Call::Kind::kThrottle) {
      return on_throttle_ended(call, worker, std::is_same_v<M, wire::Rejected>);
    }
    deadlines_.check(call);
    if constexpr (std::is_same_v<M, wire::Rejected>) {
      const bool is_put = call.kind == Call::Kind::kAllocate &&
                          static_cast<ErrorCode>(reply.code) == ErrorCode::kStoreFull;
      if (is_put && primaries_.is_over_quota(call, worker, call.node, call.footprint)) return;
      verdicts_.judge_rejection(call, static_cast<ErrorCode>(reply.code));
    } else if constexpr (std::is_same_v<M, wire::Streamed>) {
      for (const auto& [index, outcome] : reply.items) {
        verdicts_.judge(call, call.items.at(index), outcome.failure);
        call.items.at(index).is_due = call.items.at(index).is_answered = true;
      }
      call.last_answered = run_.now();
      streams_.insert(std::move(entry));
    } else if constexpr (std::is_same_v<M, wire::Holders>) {
      on_holders(call, reply);
    } else if constexpr (std::is_same_v<M, wire::Done> || std::is_same_v<M, wire::Got>) {
      on_outcomes(call, reply.items);
    }
  });
}

void Calls::on_holders(const Call& call, const wire::In<wire::Holders>& reply) {
  for (std::size_t index = 0; index < reply.answered; ++index) {
    std::vector<Address> named;
    bool has_raised = false;
    for (const wire::Whereabouts& item : reply.items) {
      if (item.index == index) named.push_back(item.holder);
      has_raised = has_raised || item.index == index + wire::Whereabouts::kMissing;
    }
    const Call::Item& item = call.items.at(index);
    if (named.empty() && !has_raised && item.object.owner.job != nullptr)
      jobs_.judge_no_holder(call, item);
    const Failure freed{ErrorCode::kObjectFreed, Cause::kNone, item.object.ref.owner_node};
    std::ranges::count(named, Address{}) > 0
        ? verdicts_.judge(call, item, freed)
        : durability_.judge_locations(call, item.object, named);
  }
}

void Calls::on_outcomes(const Call& call, std::span<const wire::Outcome> outcomes) {
  if (call.kind == Call::Kind::kAllocate)
    return verdicts_.judge_allocation(call, outcomes[0].failure);
  const bool may_be_declined = call.kind == Call::Kind::kSeal || call.is_of_range;
  if (may_be_declined && outcomes.empty()) return;
  const bool frees_of_job =
      call.kind == Call::Kind::kFree && call.items[0].object.owner.job != nullptr;
  if (frees_of_job && !outcomes[0].failure) news_.on_freed(call);
  for (std::size_t i = 0; i < call.items.size(); ++i) {
    const Call::Item& item = call.items[i];
    const bool is_for_all = call.kind == Call::Kind::kFree || call.kind == Call::Kind::kLocate;
    const Failure& failure = outcomes[is_for_all ? 0 : i].failure;
    if (call.asks_itself() && failure.code == ErrorCode::kOwnerDied &&
        item.object.owner.ended == kNever) {
      run_.violate("2b no false error", "{} was told that it had died", call.name);
    }
    if (call.kind == Call::Kind::kReplicate) {
      if (!verdicts_.lacks_members(call, failure))
        primaries_.judge_replication(call, item.object, failure);
      spread_.judge(item.object);
    } else if (failure.cause == Cause::kLate) {
      judge_passing_over(call, item);
    } else if (failure.cause == Cause::kDraining && !must_be_passed_on(call, item)) {
      primaries_.judge_refusal(call, failure);
    } else if (failure.cause == Cause::kOverQuota) {
      if (!primaries_.is_over_quota(call, item.object.ref.id.owner, node_at(failure.node), 0)) {
        run_.violate("9d quota", "{} gave {}, without cause", call.name, describe(failure));
      }
    } else {
      verdicts_.judge(call, item, failure);
    }
    ++answers_;
    errors_ += failure ? 1 : 0;
    if (failure) continue;
    if (call.must_be_refused)
      run_.violate("8b draining", "{} succeeded on a draining node", call.name);
    if (call.kind == Call::Kind::kFree) item.object.freed = std::min(item.object.freed, run_.now());
    if (call.kind == Call::Kind::kPush) push_order_.on_stored(call, item);
  }
}

// News of a return may take a timeout. A removal counts as a break.
void Calls::judge_passing_over(const Call& call, const Call::Item& item) {
  const Time since = call.scatter_start - run_.scenario.timeout;
  const bool has_cause = primaries_.was_draining(item.reader, since) ||
                         outages_.last_broken({call.node, item.reader}, run_.now()) >= since ||
                         outages_.longest_break({call.node, item.reader}, since) > Duration() ||
                         outages_.was_hindered(item.reader, since, run_.now()) ||
                         outages_.was_hindered(call.node, since, run_.now());
  if (item.object.owner.job != nullptr && has_cause) return;
  run_.violate("6a named home", "{} passed over n{}, without cause", call.name, item.reader);
}

void Calls::on_throttle_ended(const Call& call, OwnerId worker, bool is_rejected) {
  const bool has_waited = run_.now() - call.start >= run_.scenario.full_timeout;
  if (is_rejected ? has_waited : !is_backlogged(worker)) return;
  run_.violate("throttle", "{} ended too soon", call.name);
}

bool Calls::is_backlogged(OwnerId worker) const {
  std::uint64_t backlog = 0;
  for (auto call = pending_.lower_bound({worker, 0});
       call != pending_.end() && call->first.first == worker; ++call) {
    backlog += call->second.backlog;
  }
  return backlog >= Scenario::kThrottleBytes;
}

void Calls::on_worker_ended(OwnerId worker) {
  pending_.erase(pending_.lower_bound({worker, 0}), pending_.upper_bound({worker, ~wire::Tag{0}}));
}

void Calls::on_step(NodeId node, bool is_crowded) {
  crowding_[node] = is_crowded ? kNever : std::min(crowding_[node], run_.now());
}

void Calls::watch_deadlines() {
  for (auto& [key, call] : pending_) {
    if (call.kind != Call::Kind::kThrottle) {
      deadlines_.check(call);
    } else if (!is_backlogged(key.first)) {
      run_.violate("throttle", "{} waits for nothing", call.name);
    }
  }
  is_watching_ = !pending_.empty();
  if (is_watching_) run_.after(run_.scenario.tick(), [this] { watch_deadlines(); });
}

const Call* Calls::unanswered() const {
  for (const auto& [key, call] : pending_) {
    if (outages_.broken_since(call.own_path()) != kNever) continue;
    if (call.kind == Call::Kind::kPush && crowding_[call.items.front().reader] == kNever) continue;
    return &call;
  }
  return nullptr;
}

}  // namespace plasmid::sim
