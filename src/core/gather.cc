#include "core/gather.h"

#include <algorithm>

#include "core/long_calls.h"
#include "core/store_full.h"

namespace plasmid {

// The gather counts as unsettled itself until every read has begun.
Gather::Gather(Worker& worker, wire::Tag tag, const wire::In<wire::Get>& get)
    : Request(worker, tag), reads_(get.items.size()), unsettled_(reads_.size() + 1) {
  const auto* verify = get.verify != 0 ? worker.find_request<Verify>(get.verify) : nullptr;
  for (std::size_t i = 0; i < reads_.size(); ++i) {
    reads_[i].ref = get.items[i];
    reads_[i].since = verify != nullptr ? verify->since() : context_.now;
  }
}

WorkerTools& Gather::tools() { return worker_.tools(); }

void Gather::start() {
  const bool has_room = std::ranges::all_of(reads_, [&](const Read& read) {
    const Copy* copy = store_.find(read.ref.id);
    return copy != nullptr && copy->storage().has_room() && !store_.is_moving(*copy);
  });
  if (has_room) {
    try_allocate();  // It waits for nobody.
  } else if (const auto needed = bytes_without_room(store_.capacity());
             needed > store_.capacity()) {
    reject(no_room(worker_.tools(), needed));
  } else {
    admission_.submit_for_worker(*this, needed);
    waits_for_room_ = AllocationRequest::is_linked();
    look_out();
  }
}

void Gather::look_out() {
  if (!waits_for_room_) return;
  for (Read& read : reads_) read.look_out(*this);
}

void Gather::on_settled(Read& /*read*/) {
  count_settled();
  if (!waits_for_room_ || unsettled_ > 1) return;
  AllocationRequest::unlink();  // Each has failed.
  count_settled();
}

// Looking for refs that are named twice is worth its cost only if it could change the answer.
std::uint64_t Gather::bytes_without_room(std::uint64_t exact_above) const {
  const auto total = [&](auto counts) {
    std::uint64_t bytes = 0;
    for (const Read& read : reads_) {
      if (read.needs_room() && counts(read)) bytes = Store::add_footprint(bytes, read.ref.size);
    }
    return bytes;
  };
  const std::uint64_t at_most = total([](const Read&) { return true; });
  if (at_most <= exact_above) return at_most;
  Set<ObjectId> seen;
  return total([&](const Read& read) { return seen.insert(read.ref.id).second; });
}

Allocated Gather::try_allocate() {
  const auto is_moving = [&](const Read& read) { return store_.is_moving(read.ref.id); };
  if (std::ranges::any_of(reads_, is_moving)) return behind_a_move();
  // What is here is pinned first, so that making room for the rest cannot evict it.
  for (Read& read : reads_) {
    if (!read.failure) read.copy = store_.pin(read.ref.id);
  }
  if (Allocated taken = take_room(); !taken) {
    for (Read& read : reads_) read.copy = {};
    look_out();
    return taken;
  }
  waits_for_room_ = false;
  for (Read& read : reads_) {
    if (!read.failure) read.begin(*this);
  }
  transfer_.fetcher().start_together();
  count_settled();
  return {};
}

Allocated Gather::take_room() {
  const std::uint64_t needed = bytes_without_room(store_.obtainable());
  is_lone_ = needed <= kLargestLoneRead;
  if (needed > store_.obtainable()) return short_of_bytes(needed - store_.obtainable());
  for (Read& read : reads_) {
    if (read.failure || read.take_room(store_)) continue;
    return short_of_holes(needed, Layout(read.ref.size).footprint());
  }
  return {};
}

bool Gather::give_up() {
  waits_for_room_ = false;
  reject_as_full(bytes_without_room(0));
  return true;
}

void Gather::count_settled() {
  if (--unsettled_ > 0) return;
  std::vector<wire::Outcome> outcomes;
  outcomes.reserve(reads_.size());
  worker_.views().expect(reads_.size());
  for (Read& read : reads_) {
    outcomes.push_back({read.copy ? worker_.views().add(std::move(read.copy)) : 0, read.failure});
  }
  reply<wire::Got>(outcomes);
}

}  // namespace plasmid
