#include "store/restorer.h"

#include <algorithm>

namespace plasmid {
namespace {

// The node's thread hashes this much when a job is done.
constexpr std::uint64_t kBytesInJob = 8 * kMiB;

void tell(List<RestoreWaiter>& waiters, Restored result) {
  while (!waiters.empty()) take_front(waiters).on_restored(result);
}

}  // namespace

void Restorer::restore(const Pin& copy, RestoreWaiter& waiter) {
  entry_for(copy).waiters.push_back(waiter);
}

void Restorer::try_again(const ObjectId& id) {
  const Pin copy = store_.pin(id);
  if (!copy || !copy->is_unreadable() || file_.is_stuck()) return;
  if (store_.find_room_for(copy) && store_.prepare(*copy)) entry_for(copy).is_retry = true;
}

Restorer::Entry& Restorer::entry_for(const Pin& copy) {
  Entry& entry = find_or_make(entries_, &std::as_const(*copy).host());
  if (entry.copy) return entry;
  entry.copy = Pin(store_, copy->host());
  queued_.push_back(entry);
  return entry;
}

void Restorer::flush() {
  if (!reading_.empty()) return;
  Disk::Spans spans;
  for (std::uint64_t bytes = 0; !queued_.empty() && bytes < kBytesInJob;) {
    Entry& entry = take_front(queued_);
    if (entry.waiters.empty() && !entry.is_retry) {
      finish(entry, Restored::kUnreadable);
      continue;
    }
    reading_.push_back(entry);
    bytes += ask(entry, kBytesInJob - bytes, spans);
    if (one_at_a_time_ == 0) continue;
    --one_at_a_time_;
    break;
  }
  if (!spans.empty()) file_.read(std::move(spans), [this](bool succeeded) { on_read(succeeded); });
}

// The list of checksums comes with the first blocks, since they are checked against it.
std::uint64_t Restorer::ask(Entry& entry, std::uint64_t bytes, Disk::Spans& spans) {
  const Storage& storage = entry.copy->own;
  const auto add = [&](Extent part) {
    spans.push_back(
        {storage.spilled_at + part.offset, {storage.extent.offset + part.offset, part.length}});
    return part.length;
  };
  const Layout layout = entry.copy->layout();
  if (layout.is_small()) {
    entry.asked = 1;
    return add({0, layout.footprint()});
  }
  if (entry.checked == 0) add(layout.extent(layout.root()));
  const auto blocks = static_cast<std::uint32_t>(bytes / layout.block_size()) + 1;
  entry.asked = std::min(entry.checked + blocks, layout.data_blocks());
  const std::uint64_t from = layout.extent(entry.checked).offset;
  return add({from, layout.extent(entry.asked - 1).end() - from});
}

void Restorer::on_read(bool succeeded) {
  if (const std::size_t count = succeeded ? 0 : reading_.size(); count > 1) {
    one_at_a_time_ = count;
    return queued_.splice(queued_.begin(), reading_);
  }
  while (!reading_.empty()) {
    Entry& entry = take_front(reading_);
    if (!succeeded) {
      finish(entry, Restored::kUnreadable);
    } else if (!check(entry)) {
      finish(entry, Restored::kDamaged);
    } else if (entry.checked == entry.copy->layout().data_blocks()) {
      finish(entry, Restored::kIntact);
    } else {
      store_.note_progress(*entry.copy);
      queued_.push_back(entry);
    }
  }
}

bool Restorer::check(Entry& entry) {
  const Copy& copy = *entry.copy;
  const std::uint32_t first = std::exchange(entry.checked, entry.asked);
  return !copy.layout().find_damage(store_.bytes(copy), copy.checksum, first, entry.asked);
}

void Restorer::finish(Entry& entry, Restored result) {
  Pin copy = std::move(entry.copy);
  List<RestoreWaiter> waiters;
  waiters.swap(entry.waiters);
  entries_.erase(&*copy);
  if (result == Restored::kIntact) copy->unloaded = copy->unreadable = false;
  copy = {};
  tell(waiters, result);
}

void Restorer::tick() {
  if (!file_.is_stuck()) return;
  for (Entry& entry : reading_) tell(entry.waiters, Restored::kUnreadable);
  while (!queued_.empty()) finish(take_front(queued_), Restored::kUnreadable);
}

}  // namespace plasmid
