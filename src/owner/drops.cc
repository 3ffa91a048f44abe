#include "owner/drops.h"

#include <algorithm>
#include <utility>

#include "base/timeouts.h"

namespace plasmid {
namespace {

constexpr int kMostResends = 30;
// By then a holder that has heard nothing has dropped the copies as orphans.
constexpr int kMostProbes = 1000;
constexpr std::size_t kMostBatchesForSilent = 1024;

}  // namespace

Drops::Drops(OwnerId self, Duration timeout, Buffer& outbox)
    : self_(self),
      resend_after_(timeout),
      answer_within_(ticks_length(timeout, kBriefly)),
      outbox_(outbox) {}

void Drops::send(const Map<Address, Numbers>& by_holder, std::optional<wire::Freed> answer,
                 Time now) {
  const std::uint64_t free = next_id_++;
  std::size_t batches = 0;
  for (const auto& [address, numbers] : by_holder) {
    const auto [entry, is_new] = holders_.try_emplace(address);
    Holder& holder = entry->second;
    if (is_new) resend_at(address, holder, now + resend_after_);
    // A batch with no numbers stands for all that are forgotten. See wire::Drop.
    if (holder.resends > 0 && holder.batches.size() >= kMostBatchesForSilent) {
      holder.batches = {{next_id_++, {free, {}}}};
      ++batches;
    }
    for_each_part(numbers, wire::kMostItems, [&](auto part) {
      const std::uint64_t id = next_id_++;
      post(address, id, holder.batches[id] = {free, {part.begin(), part.end()}});
      ++batches;
    });
  }
  if (!answer) return;
  if (batches == 0) return wire::append(outbox_, *answer);
  frees_.emplace(free, Waiting{*answer, batches, now + answer_within_});
}

void Drops::on_dropped(const wire::Dropped& message) {
  Holder* holder = find_in(holders_, message.route.node);
  if (holder == nullptr) return;
  const auto batch = holder->batches.extract(message.batch);
  if (batch.empty()) return;
  if (holder->batches.empty()) {
    resends_.erase({holder->resend_at, message.route.node});
    holders_.erase(message.route.node);
  }
  const auto free = frees_.find(batch.mapped().free);
  if (free == frees_.end() || --free->second.batches > 0) return;
  wire::append(outbox_, free->second.answer);
  frees_.erase(free);
}

void Drops::on_heard(const Address& holder, Time now) {
  Holder* behind = find_in(holders_, holder);
  if (behind == nullptr) return;
  if (std::exchange(behind->resends, 0) >= kMostResends) resend_at(holder, *behind, now);
}

void Drops::on_silent(const Address& holder, Time now) {
  Holder* behind = find_in(holders_, holder);
  if (behind == nullptr || behind->resend_at != kNever || behind->resends > kMostProbes) return;
  resend_at(holder, *behind, now + resend_after_);
}

bool Drops::collect_unacknowledged(const Address& holder, Numbers& numbers) {
  const Holder* behind = find_in(holders_, holder);
  if (behind == nullptr) return true;
  const std::size_t limit = numbers.size() + wire::kMostItems;
  for (const auto& [id, batch] : behind->batches) {
    if (batch.numbers.empty() || numbers.size() + batch.numbers.size() > limit) {
      resend(holder, *behind);
      return false;
    }
    numbers.insert(numbers.end(), batch.numbers.begin(), batch.numbers.end());
  }
  return true;
}

void Drops::on_time(Time now) {
  while (!frees_.empty() && frees_.begin()->second.until <= now) {
    wire::append(outbox_, frees_.begin()->second.answer);
    frees_.erase(frees_.begin());
  }
  while (!resends_.empty() && resends_.begin()->first <= now) {
    const Address address = resends_.extract(resends_.begin()).value().second;
    Holder& holder = holders_.at(address);
    holder.resend_at = kNever;
    if (holder.resends++ < kMostResends) {
      resend(address, holder);
      resend_at(address, holder, now + resend_after_);
    } else {
      wire::append(outbox_, wire::Probe{{self_, address}});
    }
  }
}

Time Drops::deadline() const {
  return std::min(frees_.empty() ? kNever : frees_.begin()->second.until,
                  resends_.empty() ? kNever : resends_.begin()->first);
}

void Drops::resend_at(const Address& address, Holder& holder, Time time) {
  resends_.erase({holder.resend_at, address});
  resends_.emplace(holder.resend_at = time, address);
}

void Drops::post(const Address& holder, std::uint64_t id, const Batch& batch) {
  wire::append(outbox_, wire::Drop{{self_, holder}, id}, batch.numbers);
}

void Drops::resend(const Address& address, const Holder& holder) {
  for (const auto& [id, batch] : holder.batches) post(address, id, batch);
}

}  // namespace plasmid
