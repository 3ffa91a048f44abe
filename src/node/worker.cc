#include "node/worker.h"

#include <algorithm>

#include "node/drafts.h"
#include "node/drain.h"
#include "node/errand.h"
#include "node/gather.h"
#include "node/push_request.h"

namespace plasmid {

Request::Request(Worker& worker, wire::Tag tag)
    : worker_(worker), transfer_(worker.tools().transfer), tag_(tag) {}

void Request::reject(const Error& error) {
  wire::append(worker_.outbox(), wire::Rejected{tag_, static_cast<std::uint64_t>(error.code)},
               error.message);
  worker_.on_answered(tag_);
}

void Request::reject_as_full(std::uint64_t needed) {
  reject(transfer_.admission.refusal(needed, transfer_.context.settings.self.to_string()));
}

bool Worker::on_message(const wire::Message& message) {
  if (!is_owner_ && message.kind != wire::Release::kKind) return false;
  if (wire::RepairRequestKinds::include(message)) return on_repair_request(message);
  return wire::FromOwnerKinds::include(message) ? forward_from_owner(message) : on_request(message);
}

template <class Kind, class... Arguments>
bool Worker::start(wire::Tag tag, Arguments&&... arguments) {
  auto [entry, is_new] = requests_.try_emplace(tag);
  if (!is_new) return false;
  entry->second = std::make_unique<Kind>(*this, tag, std::forward<Arguments>(arguments)...);
  entry->second->start();
  return true;
}

bool Worker::on_request(const wire::Message& message) {
  Transfer& transfer = tools_.transfer;
  return wire::RequestKinds::dispatch(
      message,
      wire::Cases{
          [&](const wire::Ping&) { wire::append(outbox(), wire::Pong{}); },
          [&](const wire::In<wire::Allocate>& allocate) {
            return Drafts::is_page_size(allocate.page_size) &&
                   start<Drafts>(allocate.tag, allocate.items, allocate.page_size);
          },
          [&](const wire::In<wire::Seal>& seal) { return on_seal(seal); },
          [&](const wire::In<wire::Get>& get) { return start<Gather>(get.tag, get.items); },
          [&](const wire::In<wire::Release>& release) { return on_release(release.items); },
          [&](const wire::In<wire::Push>& push) {
            return start_push(push.tag, push.items, transfer.peers.id_of(push.to),
                              wire::Keep::kCache);
          },
          [&](const wire::Cancel& cancel) { on_cancel(cancel.tag); },
          [&](const wire::Contains& contains) { on_contains(contains); },
          [&](const wire::AskProgress& ask) {
            const Copy* copy = transfer.store.find(ask.object);
            answer(ask.tag, copy != nullptr ? copy->arrived_bytes() : 0);
          },
          [&](const wire::Close&) { end_owner(); },
          [&](const wire::Doubt& doubt) { transfer.audit(doubt); },
          [&](const wire::Locate& locate) {
            return start<LocateErrand>(locate.tag, locate.route, locate.number);
          },
          [&](const wire::In<wire::Free>& free) {
            return free.items.size() <= wire::kMostItems &&
                   start<FreeErrand>(free.tag, free.route, free.items);
          },
      });
}

bool Worker::on_repair_request(const wire::Message& message) {
  return wire::RepairRequestKinds::dispatch(
      message,
      wire::Cases{
          [&](const wire::In<wire::Place>& place) {
            const PeerId to = tools_.transfer.peers.id_of(place.to);
            add_holder(to);
            return wire::is_placement(place.keep) &&
                   start_push(place.tag, place.items, to, place.keep);
          },
          [&](const wire::In<wire::Replicate>& request) {
            return request.items.size() <= wire::kMostItems &&
                   start<ReplicateErrand>(request.tag, request);
          },
          [&](const wire::AskCensus& ask) { return start<CensusErrand>(ask.tag, ask.route); },
          [&](const wire::Drain& drain) { on_drain(drain); },
          [&](const wire::AskNumbers& ask) {
            if (ask.count > wire::kMostObjects) return false;
            answer(ask.tag, tools_.resident.reserve(ask.count));
            return true;
          },
      });
}

bool Worker::start_push(wire::Tag tag, std::span<const Ref> refs, PeerId to, wire::Keep keep) {
  std::vector<PushOrder::Item> items;
  items.reserve(refs.size());
  for (const Ref& ref : refs) items.push_back({ref, to});
  return !items.empty() && start<PushRequest>(tag, std::move(items), keep);
}

void Worker::on_drain(const wire::Drain& drain) {
  Transfer& transfer = tools_.transfer;
  transfer.context.draining = drain.draining != 0;
  const Remaining remaining = transfer.context.draining ? ask_to_leave(transfer) : Remaining{};
  const std::array<wire::Outcome, 2> outcomes{{{remaining.objects}, {remaining.bytes}}};
  wire::append(outbox(), wire::Done{drain.tag}, outcomes);
}

void Worker::send_roster_once() {
  if (std::exchange(has_roster_, true)) return;
  wire::append(outbox(), wire::Roster{}, tools_.transfer.context.settings.roster);
}

bool Worker::forward_from_owner(const wire::Message& message) {
  if (sizeof(wire::Prefix) + message.body.size() > wire::kMostMessageBytesInFrame) return false;
  return wire::FromOwnerKinds::dispatch(message, [&](const auto& decoded) {
    if (decoded.route.owner != id_) return false;
    const PeerId to = tools_.transfer.peers.id_of(decoded.route.node);
    tools_.transfer.peers.send(to, decoded);
    return true;
  });
}

bool Worker::on_seal(const wire::In<wire::Seal>& seal) {
  Transfer& transfer = tools_.transfer;
  auto* drafts = dynamic_cast<Drafts*>(find_stable(requests_, seal.tag));
  std::optional<std::vector<Pin>> copies = drafts ? drafts->seal(seal.items) : std::nullopt;
  if (!copies) return false;
  requests_.erase(seal.tag);

  const Address& self = transfer.context.settings.self;
  if (transfer.context.draining) {
    const wire::Outcome refused{0, {ErrorCode::kNodeUnreachable, Cause::kDraining, self}};
    wire::append(outbox(), wire::Done{seal.tag}, std::vector(copies->size(), refused));
    return true;
  }
  for (const Ref& ref : seal.items) {
    if (ref.id.owner != id_) tools_.resident.record(ref);
  }
  if (std::ranges::all_of(seal.items, [&](const Ref& ref) { return ref.home == self; })) {
    for (const Pin& copy : *copies) {
      transfer.store.make_primary(copy);
      transfer.leases.publish(copy, self);
    }
    wire::append(outbox(), wire::Done{seal.tag}, std::vector<wire::Outcome>(copies->size()));
    return true;
  }
  std::vector<PushOrder::Item> items;
  items.reserve(copies->size());
  for (Pin& copy : *copies) {
    const Ref& ref = seal.items[items.size()];
    items.push_back({ref, transfer.peers.id_of(ref.home), std::move(copy)});
    holders_.insert(items.back().to);
  }
  return start<PushRequest>(seal.tag, std::move(items), wire::Keep::kScattered);
}

std::uint64_t Worker::lend(Pin copy) {
  const std::uint64_t offset = copy->extent.offset;
  Lent& lent = lent_[offset];
  lent.copy = std::move(copy);
  ++lent.views;
  return offset;
}

bool Worker::on_release(std::span<const std::uint64_t> offsets) {
  for (const std::uint64_t offset : offsets) {
    const auto lent = lent_.find(offset);
    if (lent == lent_.end()) return false;
    if (--lent->second.views == 0) lent_.erase(lent);
  }
  if (lent_.empty() && lent_.bucket_count() > wire::kMostItems) lent_ = decltype(lent_)();
  return true;
}

void Worker::on_cancel(wire::Tag tag) {
  if (Request* request = find_stable(requests_, tag)) request->cancel();
  requests_.erase(tag);
}

void Worker::on_contains(const wire::Contains& contains) {
  const Copy* copy = tools_.transfer.store.find(contains.object);
  answer(contains.tag, copy != nullptr && copy->is_visible() ? 1U : 0U);
}

void Worker::answer(wire::Tag tag, std::uint64_t value) {
  const wire::Outcome outcome{value};
  wire::append(outbox(), wire::Done{tag}, std::span(&outcome, 1));
}

void Worker::on_answered(wire::Tag tag) {
  answered_.push_back(std::move(requests_.at(tag)));
  requests_.erase(tag);
}

void Worker::end_owner() {
  if (!std::exchange(is_owner_, false)) return;
  requests_.clear();
  for (const PeerId holder : std::exchange(holders_, {})) {
    tools_.transfer.peers.send(holder, wire::OwnerGone{id_});
  }
}

}  // namespace plasmid
