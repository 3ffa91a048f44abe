#include "node/gather.h"

#include <algorithm>

namespace plasmid {

// The gather counts as unsettled itself until every entry has begun.
Gather::Gather(Worker& worker, wire::Tag tag, std::span<const Ref> refs)
    : Request(worker, tag), entries_(refs.size()), unsettled_(refs.size() + 1) {
  for (std::size_t i = 0; i < refs.size(); ++i) {
    entries_[i].gather = this;
    entries_[i].ref = refs[i];
  }
}

void Gather::start() {
  const Store& store = transfer_.store;
  const std::uint64_t needed = bytes_not_pinned(store.capacity());
  if (needed > store.capacity()) return reject_as_full(needed);
  if (std::ranges::all_of(entries_, [&](const Entry& entry) { return store.find(entry.ref.id); })) {
    try_take();  // It needs no room, so it waits for nobody.
  } else {
    transfer_.admission.submit(*this, Admission::Rank::kWorker, transfer_.context.now);
  }
}

// Looking for refs that are named twice is worth its cost only if it could change the answer.
std::uint64_t Gather::bytes_not_pinned(std::uint64_t exact_above) const {
  const auto total = [&](auto counts) {
    std::uint64_t bytes = 0;
    for (const Entry& entry : entries_) {
      if (!entry.copy && counts(entry)) bytes = Store::add_footprint(bytes, entry.ref.size);
    }
    return bytes;
  };
  const std::uint64_t at_most = total([](const Entry&) { return true; });
  if (at_most <= exact_above) return at_most;
  Set<ObjectId> seen;
  return total([&](const Entry& entry) { return seen.insert(entry.ref.id).second; });
}

bool Gather::try_take() {
  // What is here is pinned first, so that making room for the rest cannot evict it.
  for (Entry& entry : entries_) entry.copy = transfer_.store.pin(entry.ref.id);
  if (!reserve_missing()) {
    for (Entry& entry : entries_) entry.copy = {};
    return false;
  }
  admitted_ = transfer_.context.ticks;
  for (Entry& entry : entries_) entry.begin();
  count_settled();
  return true;
}

bool Gather::reserve_missing() {
  Store& store = transfer_.store;
  if (bytes_not_pinned(store.obtainable()) > store.obtainable()) return false;
  for (Entry& entry : entries_) {
    if (!entry.copy) entry.copy = store.pin_or_add(entry.ref);
    if (!entry.copy) return false;
  }
  return true;
}

bool Gather::give_up() {
  reject_as_full(bytes_not_pinned(0));
  return true;
}

void Gather::Entry::begin() {
  Transfer& transfer = gather->transfer_;
  if (!copy->matches(ref)) {
    settle({ErrorCode::kInvalidArgument, Cause::kWrongRef, transfer.context.settings.self});
  } else if (copy->is_whole()) {
    on_fetched({});
  } else {
    const Lane lane = copy->layout().is_small() ? Lane::kSmallReads : Lane::kLargeReads;
    transfer.fetcher.fetch(ref, copy, ref.home, lane, *this);
  }
}

void Gather::Entry::on_fetched(const Failure& result) {
  Transfer& transfer = gather->transfer_;
  if (result) return settle(result);
  if (copy->is_dropped()) return settle(why_dropped(*copy, ref, transfer.context.settings.self));
  transfer.leases.publish(copy, ref.owner_node);
  if (transfer.leases.is_fresh(*copy)) return settle({});
  transfer.leases.await_renewal(*this, ref.id.owner, ref.owner_node, gather->admitted_);
}

void Gather::Entry::settle(const Failure& result) {
  failure = result;
  if (failure) copy = {};
  gather->count_settled();
}

void Gather::count_settled() {
  if (--unsettled_ > 0) return;
  std::vector<wire::Outcome> outcomes;
  outcomes.reserve(entries_.size());
  for (Entry& entry : entries_) {
    outcomes.push_back({entry.copy ? worker_.lend(std::move(entry.copy)) : 0, entry.failure});
  }
  reply<wire::Got>(outcomes);
}

}  // namespace plasmid
