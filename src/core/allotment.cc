#include "core/allotment.h"

#include <algorithm>

namespace plasmid {
namespace {

constexpr std::uint64_t kLargest = 4 * kMiB;
// Shares of the store.
constexpr std::uint64_t kShareOfOne = 64;
constexpr std::uint64_t kShareOfAll = 8;
constexpr std::uint64_t kShareLeft = 16;

}  // namespace

Allotment::Allotment(Allotments& all, OwnerId owner, MutableBytes ledger)
    : all_(all), transfer_(all.transfer_), owner_(owner) {
  if (!ledger.empty()) ledger_.emplace(ledger);
}

Extent Allotment::renew(std::uint64_t bytes) {
  end();
  std::optional<Space> room = ledger_ ? all_.take_room(owner_, bytes) : std::nullopt;
  if (!room) return {};
  room_.emplace(std::move(*room));
  collected_ = collected_bytes_ = 0;
  opened_ = transfer_.context.now;
  ledger_->exchange({.is_open = 1});
  all_.open_.push_back(*this);
  return room_->extent();
}

void Allotment::close() {
  if (!is_linked()) return;
  unlink();
  const wire::Ledger::State last = ledger_->exchange({});
  collect(last);
  const std::uint64_t unsealed =
      std::max<std::uint64_t>(last.claimed_bytes, collected_bytes_) - collected_bytes_;
  Space being_written = room_->split_off(std::min(round_up(unsealed, kGranule), unfilled()));
  room_.emplace(std::move(being_written));
}

void Allotment::end() {
  close();
  room_.reset();
}

// False at an entry that no honest worker makes. What it loses by that is its own.
bool Allotment::collect(wire::Ledger::State state) {
  for (; collected_ < state.entries; ++collected_) {
    if (collected_ == wire::Ledger::kMostEntries) return false;
    const wire::Ledger::Entry entry = ledger_->entry(collected_);
    const Layout layout(entry.size);
    if (!layout.is_small() || layout.footprint() > unfilled()) return false;
    collected_bytes_ += layout.footprint();
    save(entry, room_->split_off(layout.footprint()));
  }
  return true;
}

void Allotment::save(const wire::Ledger::Entry& entry, Space space) {
  const Ref ref{.id = {owner_, entry.number}, .size = entry.size, .checksum = entry.checksum};
  if (transfer_.store.find(ref.id) != nullptr) return;
  const Pin copy = transfer_.store.add(ref, std::move(space));
  copy->stage = Copy::Stage::kWhole;
  copy->vouched = opened_;  // The worker may have been frozen ever since it sealed this.
  transfer_.store.make_primary(copy);
  transfer_.leases.publish(copy, transfer_.context.settings.self);
}

void Allotments::collect() {
  for_each_member(open_, [](Allotment& allotment) {
    if (!allotment.collect(allotment.ledger_->state())) allotment.close();
  });
}

bool Allotments::flush() {
  if (open_.empty()) return false;
  collect();
  const Time opened_by =
      transfer_.context.now - wire::allotment_life(transfer_.context.settings.timeout);
  bool any = false;
  for_each_member(open_, [&](Allotment& allotment) {
    if (allotment.opened_ > opened_by && is_room_to_spare() &&
        transfer_.store.is_within_quota(allotment.owner_, allotment.unfilled())) {
      return;
    }
    allotment.close();
    any = true;
  });
  return any;
}

Time Allotments::deadline() const {
  if (open_.empty()) return kNever;
  return open_.front().opened_ + wire::allotment_life(transfer_.context.settings.timeout);
}

std::uint64_t Allotments::unfilled_bytes() const {
  std::uint64_t bytes = 0;
  for (const Allotment& allotment : open_) bytes += allotment.unfilled();
  return bytes;
}

bool Allotments::is_room_to_spare() const {
  return transfer_.admission.idle() && !transfer_.context.draining;
}

std::optional<Space> Allotments::take_room(OwnerId owner, std::uint64_t bytes) {
  Store& store = transfer_.store;
  bytes = std::min({bytes, kLargest, store.capacity() / kShareOfOne}) / kGranule * kGranule;
  const std::uint64_t needed = bytes + (store.capacity() / kShareLeft);
  if (bytes == 0 || !is_room_to_spare() || !store.is_within_quota(owner, bytes) ||
      unfilled_bytes() + bytes > store.capacity() / kShareOfAll ||
      transfer_.admission.with_headroom(needed) > store.obtainable()) {
    return std::nullopt;
  }
  return store.reserve_if_cheap(bytes);
}

}  // namespace plasmid
