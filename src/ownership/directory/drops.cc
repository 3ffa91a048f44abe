#include "ownership/directory/drops.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "base/timeouts.h"

namespace plasmid {
namespace {

constexpr int kMostResends = 30;
// By then a holder that has heard nothing has dropped the copies as orphans.
constexpr int kMostProbes = 1000;
constexpr std::size_t kMostBatchesForSilent = 1024;
// In objects that are sent and not acknowledged: what all holders share, and what each may have.
constexpr std::size_t kSharedWindow = 65'536;
constexpr std::size_t kLeastWindow = 256;

}  // namespace

void Drops::Batch::add_to(Numbers& list) const {
  for (const std::uint16_t place : places) list.push_back((*numbers)[place]);
}

Drops::Drops(const wire::Route& self, Duration timeout, Buffer& outbox)
    : self_(self),
      resend_after_(timeout),
      answer_within_(ticks_length(timeout, kBriefly)),
      outbox_(outbox) {}

Drops::Holder& Drops::holder_at(const Address& address, Time now) {
  const auto [entry, is_new] = holders_.try_emplace(address);
  Holder& holder = entry->second;
  if (is_new) resend_at(address, holder, now + resend_after_);
  if (is_new) holder.quiet_since = now;
  return holder;
}

void Drops::send(std::span<const std::uint64_t> numbers, const Map<Address, Places>& by_holder,
                 std::optional<wire::Freed> answer, Time now) {
  const std::uint64_t free = next_id_++;
  const auto shared = std::make_shared<const Numbers>(numbers.begin(), numbers.end());
  std::size_t batches = 0;
  bool awaits_all = true;
  if (holders_.empty()) most_holders_ = 1;
  most_holders_ = std::max({most_holders_, holders_.size(), by_holder.size()});
  for (const auto& [address, places] : by_holder) {
    Holder& holder = holder_at(address, now);
    // A large free comes in many full parts, which do not each wait for the same silent holder.
    const bool is_awaited =
        numbers.size() < wire::kMostItems || now < holder.quiet_since + answer_within_;
    awaits_all = awaits_all && is_awaited;
    const auto add = [&](Batch batch) {
      batch.free = is_awaited ? free : 0;
      holder.batches.emplace(next_id_++, std::move(batch));
      batches += is_awaited ? 1 : 0;
    };
    // A batch with no numbers stands for all that are forgotten. See wire::Drop.
    if (holder.resends > 0 && holder.batches.size() >= kMostBatchesForSilent) {
      holder.batches.clear();
      holder.posted = 0;
      add({});
    }
    for_each_part(places, window(address, by_holder.size()), [&](auto part) {
      add({.numbers = shared, .places = {part.begin(), part.end()}});
    });
    fill_window(address, holder);
  }
  if (!answer) return;
  if (by_holder.empty()) return wire::append(outbox_, *answer, {});
  if (batches == 0) return answer_with_silent(free, *answer);
  frees_.emplace(free, Waiting{*answer, batches, now + answer_within_, awaits_all});
}

// A free's batches have the ids that follow its own. One that no free awaits, or that stands for
// forgotten ones, may be of any.
void Drops::answer_with_silent(std::uint64_t free, const wire::Freed& answer) {
  std::vector<Address> silent;
  for (const auto& [address, holder] : holders_) {
    const auto next = holder.batches.upper_bound(free);
    if (next == holder.batches.end() || silent.size() == wire::kMostItems) continue;
    const Batch& batch = next->second;
    if (batch.free == free || batch.free == 0 || batch.places.empty()) silent.push_back(address);
  }
  wire::append(outbox_, answer, silent);
}

// A request that is still open will do, since its answer comes ahead of the reports that it causes.
void Drops::ask_to_report_all(const Address& address, Time now) {
  Holder& holder = holder_at(address, now);
  if (!holder.batches.empty() && holder.batches.rbegin()->second.places.empty()) return;
  holder.batches.emplace(next_id_++, Batch{});
  fill_window(address, holder);
}

void Drops::on_dropped(const wire::Dropped& message) {
  Holder* holder = find_in(holders_, message.route.node);
  if (holder == nullptr) return;
  const auto batch = holder->batches.extract(message.batch);
  if (batch.empty()) return;
  if (message.batch <= holder->last_posted) holder->posted -= batch.mapped().places.size();
  fill_window(message.route.node, *holder);
  if (holder->batches.empty()) {
    resends_.erase({holder->resend_at, message.route.node});
    holders_.erase(message.route.node);
  }
  const auto free = frees_.find(batch.mapped().free);
  if (free == frees_.end() || --free->second.batches > 0) return;
  if (free->second.awaits_all) {
    wire::append(outbox_, free->second.answer, {});
  } else {
    answer_with_silent(free->first, free->second.answer);
  }
  frees_.erase(free);
}

void Drops::on_heard(const Address& holder, Time now) {
  Holder* behind = find_in(holders_, holder);
  if (behind == nullptr) return;
  behind->quiet_since = now;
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
    if (batch.places.empty() || numbers.size() + batch.places.size() > limit) {
      resend(holder, *behind);
      return false;
    }
    batch.add_to(numbers);
  }
  return true;
}

void Drops::on_time(Time now) {
  while (!frees_.empty() && frees_.begin()->second.until <= now) {
    answer_with_silent(frees_.begin()->first, frees_.begin()->second.answer);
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
      wire::append(outbox_, wire::Probe{{self_.owner, address}});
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

// The owner's own node keeps no drop waiting, and a worker counts on its getting them in order with
// the worker's calls.
std::size_t Drops::window(const Address& address, std::size_t holders) const {
  if (address == self_.node) return std::numeric_limits<std::uint32_t>::max();
  return std::max(kSharedWindow / holders, kLeastWindow);
}

void Drops::fill_window(const Address& address, Holder& holder) {
  const std::size_t most = window(address, most_holders_);
  for (auto next = holder.batches.upper_bound(holder.last_posted);
       next != holder.batches.end() && holder.posted < most; ++next) {
    post(address, holder.last_posted = next->first, next->second);
    holder.posted += next->second.places.size();
  }
}

void Drops::post(const Address& holder, std::uint64_t id, const Batch& batch) {
  Numbers numbers;
  batch.add_to(numbers);
  wire::append(outbox_, wire::Drop{{self_.owner, holder}, id}, numbers);
}

void Drops::resend(const Address& address, const Holder& holder) {
  for (const auto& [id, batch] : holder.batches) {
    if (id > holder.last_posted) return;
    post(address, id, batch);
  }
}

}  // namespace plasmid
