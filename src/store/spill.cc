#include "store/spill.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace plasmid {
namespace {

// The file is sparse, and only the blocks in use count toward its limit. So an object that fits no
// hole goes at the end, and the file need never be compacted.
constexpr std::uint64_t kLongestFile = std::uint64_t{1} << 62;

// A file system frees whole blocks, so the free parts of those at either end are erased too.
constexpr std::uint64_t kUsualBlock = 4 * kKiB;
constexpr std::uint64_t kLargestBlock = 64 * kKiB;

// One job of erasing, which should take milliseconds.
constexpr std::size_t kMostErased = 32;
constexpr std::uint64_t kMostBytesErased = 256 * kMiB;
constexpr std::size_t kMostReleased = 4096;

// Jobs are short, because a read may have to wait for one write, and the node's thread hashes what
// one read brings. But each write ends in a sync, so on a fast disk that nobody reads they grow.
constexpr std::uint64_t kBytesInJob = 8 * kMiB;
constexpr std::uint64_t kMostBytesInWrite = 128 * kMiB;
constexpr Duration kLongestWrite = std::chrono::milliseconds(200);
// Small objects are spilled at least this much at a time, or a sixteenth of a small store.
constexpr std::uint64_t kLeastBatch = 16 * kMiB;
// A queued object takes a third as much heap again, and the heap may be full.
constexpr std::size_t kMostQueued = 16'384;
constexpr Duration kRestAfterFailure = std::chrono::seconds(1);
constexpr Duration kWriteAheadFor = std::chrono::milliseconds(500);
constexpr Duration kLookForFreedEvery = std::chrono::milliseconds(20);

std::uint64_t batch_for(const Store& store, std::uint64_t bytes) {
  return std::max(bytes, std::min(store.capacity() / 16, kLeastBatch));
}

// The whole blocks of `hole` that `range` touches: those that no other object keeps.
Extent own_blocks(Extent range, Extent hole, std::uint64_t block) {
  const std::uint64_t from = std::max(round_up(hole.offset, block), range.offset / block * block);
  const std::uint64_t to = std::min(hole.end() / block * block, round_up(range.end(), block));
  return {from, std::max(from, to) - from};
}

void tell(List<RestoreWaiter>& waiters, Restored result) {
  while (!waiters.empty()) take_front(waiters).on_restored(result);
}

}  // namespace

SpillFile::SpillFile(Disk* disk, std::uint64_t limit, Duration patience, const Time& now)
    : disk_(disk),
      limit_(disk == nullptr ? 0 : limit),
      patience_(patience),
      now_(now),
      ranges_(kLongestFile) {}

std::optional<std::uint64_t> SpillFile::allocate(std::uint64_t length) {
  const std::optional<Extent> hole = ranges_.best_fit(length);
  if (!hole) return std::nullopt;
  const Extent range{hole->offset, length};
  const std::uint64_t more = own_blocks(range, *hole, kUsualBlock).length;
  const bool fits =
      ranges_.used() + length <= limit_ && in_blocks_ + more <= round_up(limit_, kUsualBlock);
  if (!fits) return std::nullopt;
  ranges_.take(*hole, range);
  in_blocks_ += more;
  return range.offset;
}

void SpillFile::release(std::vector<Extent> ranges) {
  std::ranges::sort(ranges, {}, &Extent::offset);
  for (const Extent& range : ranges) {
    unerased_ += range.length;
    if (!to_erase_.empty() && to_erase_.back().end() == range.offset) {
      to_erase_.back().length += range.length;
    } else {
      to_erase_.push_back(range);
    }
  }
  if (!is_erasing_) erase_some();
}

// Jobs are done in order, so a range can be given out again as soon as its erasure is queued.
void SpillFile::erase_some() {
  is_erasing_ = !to_erase_.empty();
  if (!is_erasing_) return;
  std::vector<Extent> erased;
  std::uint64_t left = kMostBytesErased;
  for (std::size_t count = 0;
       count < kMostReleased && erased.size() < kMostErased && left > 0 && !to_erase_.empty();
       ++count) {
    Extent& next = to_erase_.front();
    const Extent range{next.offset, std::min(next.length, left)};
    next = {range.end(), next.length - range.length};
    if (next.length == 0) to_erase_.pop_front();
    left -= range.length;
    unerased_ -= range.length;
    const Extent hole = ranges_.release(range);
    const std::uint64_t freed = own_blocks(range, hole, kUsualBlock).length;
    in_blocks_ -= freed;
    const std::uint64_t from = std::max(hole.offset, range.offset / kLargestBlock * kLargestBlock);
    const std::uint64_t to = std::min(hole.end(), round_up(range.end(), kLargestBlock));
    if (freed > 0) erased.push_back({from, to - from});
  }
  expect([this](bool /*succeeded*/) { erase_some(); });
  disk_->erase(std::move(erased));
}

void SpillFile::tick(Duration lived) {
  if (!jobs_.empty()) busy_for_ += std::min(now_ - std::exchange(counted_to_, now_), lived);
}

void SpillFile::write(Disk::Spans spans, Done done) {
  expect(std::move(done));
  disk_->write(std::move(spans));
}

void SpillFile::write_zeros(Extent range, Done done) {
  expect(std::move(done));
  disk_->write_zeros(range);
}

void SpillFile::read(Disk::Spans spans, Done done) {
  expect(std::move(done));
  disk_->read(std::move(spans));
}

void SpillFile::expect(Done done) {
  if (jobs_.empty()) counted_to_ = now_;
  jobs_.push_back(std::move(done));
}

void SpillFile::on_done(bool succeeded) {
  const Done done = std::move(jobs_.front());
  jobs_.pop_front();
  counted_to_ = now_;
  busy_for_ = {};
  if (!succeeded) ++failures_;
  done(succeeded);
}

Spiller::Spiller(Store& store, SpillFile& file, const Time& now)
    : store_(store), file_(file), now_(now), bytes_in_job_(kBytesInJob) {}

bool Spiller::make_room(std::uint64_t bytes) {
  writes_ahead_until_ = now_ + kWriteAheadFor;
  return write(bytes);
}

// Otherwise the disk would rest while the room that it has made is filled, and the writers while it
// makes more. Only a large store with a roomy file can spare that.
void Spiller::write_ahead() {
  if (now_ >= writes_ahead_until_ || failed_ || store_.capacity() < 8 * kLeastBatch) return;
  if (file_.room() < 2 * store_.capacity()) return;
  const std::uint64_t wanted =
      std::min(store_.capacity() / 8, std::max(4 * kLeastBatch, 3 * bytes_in_job_));
  const std::uint64_t lacking =
      std::min(wanted - std::min(wanted, store_.obtainable()), spillable());
  if (lacking >= queued_ + kBytesInJob) write(lacking);
}

bool Spiller::write(std::uint64_t bytes) {
  if (now_ < rested_at_ || file_.is_stuck()) return false;
  if (bytes > spillable()) {
    if (failed_ && entries_.empty()) try_disk_again(bytes - spillable());
    return false;
  }
  if (queued_ >= bytes) return !failed_;
  const bool was_idle = entries_.empty();
  unqueued_ = std::max(unqueued_, batch_for(store_, bytes) - queued_);
  queue_some();
  if (was_idle) write_next();
  return (!entries_.empty() || file_.is_erasing()) && !failed_;  // Erasing makes room in the file.
}

bool Spiller::write_image(const Pin& copy) {
  const bool was_idle = entries_.empty();
  if (room_to_try() == 0 || !queue(copy)) return false;
  images_.insert(&*copy);
  if (was_idle) write_next();
  return true;
}

void Spiller::end_write(const Copy& copy) {
  queued_ -= copy.storage().extent.length;
  if (!images_.empty() && images_.erase(&copy) > 0) store_.note_change(copy);
}

// A put may take the headroom while the disk has room. What is in the way is then written at once,
// and not only when a reader needs it, since others may fill the disk meanwhile.
void Spiller::flush() {
  if (file_.is_stuck() && now_ >= look_for_freed_at_) abandon_if_any_is_freed();
  release(store_.take_freed_spill_ranges());
  write_ahead();
  const std::uint64_t staying =
      store_.idle_bytes() - std::min(store_.idle_bytes(), store_.staged_bytes());
  const std::uint64_t left = store_.capacity() - staying;
  if (largest() <= left || !entries_.empty() || failed_ || now_ < clear_headroom_at_) return;
  if (file_.room() < 2 * store_.capacity()) return;  // Near its limit, later puts need the file.
  if (!write(largest() - left)) clear_headroom_at_ = now_ + kRestAfterFailure;
}

// A hung write must not keep a freed object's room. It only reads that memory, and what it writes
// goes to ranges that are erased after it. The other objects stay in memory, as after a failure.
void Spiller::abandon_if_any_is_freed() {
  look_for_freed_at_ = now_ + kLookForFreedEvery;
  const auto is_freed = [](const Entry& entry) {
    return entry.copy && !entry.copy->must_be_kept();
  };
  if (std::ranges::none_of(entries_, is_freed)) return;
  std::vector<Extent> ranges;
  for (; !entries_.empty() && entries_.back().copy; entries_.pop_back()) {  // A trial stays.
    ranges.push_back(entries_.back().in_file);
    end_write(*entries_.back().copy);
  }
  unqueued_ = 0;
  ++series_;
  release(std::move(ranges));
}

// A request may lack only the room that is kept because the disk has failed, and no spill will show
// that it has recovered. So as many zeros are written as the disk would later have to take. Fewer
// might fit on a disk that is nearly full.
void Spiller::try_disk_again(std::uint64_t lacking) {
  const std::uint64_t wanted = lacking + store_.obtainable() + spillable();
  if (lacking > largest() || wanted <= largest()) return;
  const std::uint64_t length = round_up(std::max(largest(), wanted - largest()), kGranule);
  const std::optional<std::uint64_t> in_file = file_.allocate(length);
  if (!in_file) return;
  entries_.push_back({{}, {*in_file, length}});
  write_next();
}

// Beyond a quarter of the store, pinned memory counts toward it. Otherwise each put beside a view
// of a large spilled object would wait for the disk.
std::uint64_t Spiller::headroom() const {
  const std::uint64_t in_use = store_.pinned_bytes() - std::min(store_.pinned_bytes(), queued_);
  return std::max(std::min(largest(), store_.capacity() / 4),
                  largest() - std::min(largest(), in_use));
}

// A primary that is larger than all in the file may be what has to make way. The file must still
// take it after the spilling that these bytes cause.
std::uint64_t Spiller::least_headroom(std::uint64_t bytes, std::uint64_t largest_new) const {
  const std::uint64_t in_the_way = store_.largest_primary();
  const std::uint64_t needed =
      in_the_way > largest() ? in_the_way + batch_for(store_, bytes) : std::max(largest(), bytes);
  const std::uint64_t least =
      !failed_ && file_.room() >= needed ? headroom_for_waste(bytes, largest_new) : largest();
  return least == 0 ? 0 : least + store_.slivers();
}

// Unless the file can take all that is in memory, spilling may end at an object that does not fit,
// and leave nearly as much of the file unused. An object that is spilled later needs no headroom,
// since it leaves its own room.
std::uint64_t Spiller::headroom_for_waste(std::uint64_t bytes, std::uint64_t largest_new) const {
  const std::uint64_t room = file_.room() + queued_;
  if (largest() == 0 || room >= store_.capacity() - store_.obtainable() + bytes) return 0;
  const std::uint64_t sure = room - std::min(room, std::max(largest_new, largest_unspilled()));
  return largest() - std::min(largest(), sure);
}

std::uint64_t Spiller::largest_unspilled() const {
  for (const auto& [footprint, count] : store_.large_primaries() | std::views::reverse) {
    const auto spilled = lengths_.find(footprint);
    if (spilled == lengths_.end() || std::cmp_less(spilled->second, count)) return footprint;
  }
  return store_.small_primaries_bound();
}

void Spiller::count_room_to_read(std::uint64_t bytes, int change) {
  if ((lengths_[bytes] += change) == 0) lengths_.erase(bytes);
}

void Spiller::release(std::vector<Extent> ranges) {
  for (const Extent& range : ranges) count_room_to_read(range.length, -1);
  file_.release(std::move(ranges));
}

void Spiller::queue_some() {
  while (unqueued_ > 0 && entries_.size() < kMostQueued) {
    if (!queue_next()) unqueued_ = 0;
  }
}

// A copy that the file has no room for goes to the back, so that a smaller one is tried next time.
// With nothing queued, the next time may be a whole turn of Admission away, so that one is sought.
bool Spiller::queue_next() {
  Pin copy = store_.pin_idlest(entries_.empty() ? file_.room() : UINT64_MAX);
  const std::uint64_t bytes = copy ? copy->own.extent.length : 0;
  if (!copy || !queue(std::move(copy))) return false;
  unqueued_ -= std::min(unqueued_, bytes);
  return true;
}

bool Spiller::queue(Pin copy) {
  const std::uint64_t length = copy->layout().footprint();
  const std::optional<std::uint64_t> in_file = file_.allocate(length);
  if (!in_file) return false;
  count_room_to_read(length, 1);
  queued_ += copy->storage().extent.length;
  entries_.push_back({std::move(copy), {*in_file, length}});
  return true;
}

void Spiller::write_next() {
  if (entries_.empty()) return;
  if (Entry& trial = entries_.front(); !trial.copy) {
    const Extent part{trial.in_file.offset + trial.written,
                      std::min(trial.in_file.length - trial.written, kBytesInJob)};
    trial.written += part.length;
    return file_.write_zeros(part, [this](bool succeeded) { on_tried(succeeded); });
  }
  DiskJob job;
  std::uint64_t left = bytes_in_job_;
  for (auto entry = entries_.begin(); entry != entries_.end() && left > 0 && !job.is_full();
       ++entry) {
    const std::uint64_t from = entry->written;
    const std::uint64_t length = std::min(entry->in_file.length - from, left);
    job.add({entry->in_file.offset + from, {entry->copy->storage().extent.offset + from, length}});
    entry->written += length;
    left -= length;
  }
  file_.write(job.take(), [this, series = series_, began = now_, left](bool succeeded) {
    if (left == 0 || !file_.idle()) adapt_job_size(now_ - began);
    if (series == series_) on_written(succeeded);
  });
}

void Spiller::adapt_job_size(Duration took) {
  if (took > kLongestWrite || !file_.idle()) {
    bytes_in_job_ = std::max(bytes_in_job_ / 2, kBytesInJob);
  } else if (took < kLongestWrite / 2 &&
             bytes_in_job_ * 2 <= std::min(kMostBytesInWrite, store_.capacity() / 16)) {
    bytes_in_job_ *= 2;
  }
}

void Spiller::on_tried(bool succeeded) {
  const Entry& trial = entries_.front();
  if (succeeded && trial.written < trial.in_file.length) return write_next();
  file_.release({trial.in_file});
  entries_.pop_front();
  on_written(succeeded);
}

void Spiller::on_written(bool succeeded) {
  failed_ = !succeeded;
  if (failed_) rested_at_ = now_ + kRestAfterFailure;
  std::vector<Extent> unused;
  for (; !entries_.empty(); entries_.pop_front()) {
    const auto& [copy, in_file, written] = entries_.front();
    if (succeeded && written < in_file.length) break;
    end_write(*copy);
    if (succeeded) {
      copy->host().own.spilled_at = in_file.offset;
    } else {
      unused.push_back(in_file);
    }
  }
  release(std::move(unused));
  if (failed_) unqueued_ = 0;
  queue_some();
  write_next();
}

void Restorer::restore(const Pin& copy, RestoreWaiter& waiter) { read_into(copy, copy, waiter); }

void Restorer::read_into(const Pin& room, const Pin& copy, RestoreWaiter& waiter) {
  entry_for(room, copy).waiters.push_back(waiter);
}

void Restorer::try_again(const ObjectId& id) {
  const Pin copy = store_.pin(id);
  if (!copy || !copy->is_unreadable() || copy->is_in_dataset() || file_.is_stuck()) return;
  if (store_.find_room_for(copy)) entry_for(copy, copy).is_retry = true;
}

Restorer::Entry& Restorer::entry_for(const Pin& room, const Pin& copy) {
  Entry& entry = find_or_make(entries_, &std::as_const(*room).host());
  if (entry.copy) return entry;
  entry.copy = Pin(store_, copy->host());
  entry.room = Pin(store_, room->host());
  queued_.push_back(entry);
  return entry;
}

// The disk is on the second job while the first one's bytes are checked.
void Restorer::flush() {
  while (reading_.size() < 2 && !queued_.empty()) read_some();
}

void Restorer::read_some() {
  DiskJob job;
  List<Entry> entries;
  for (std::uint64_t bytes = 0; !queued_.empty() && bytes < kBytesInJob && !job.is_full();) {
    Entry& entry = take_front(queued_);
    if (entry.waiters.empty() && !entry.is_retry) {
      finish(entry, Restored::kUnreadable);
      continue;
    }
    entries.push_back(entry);
    bytes += ask(entry, kBytesInJob - bytes, job);
    if (one_at_a_time_ == 0) continue;
    --one_at_a_time_;
    break;
  }
  if (job.empty()) return;
  reading_.push_back(std::move(entries));
  file_.read(job.take(), [this](bool succeeded) { on_read(succeeded); });
}

// The list of checksums comes with the first blocks, since they are checked against it.
std::uint64_t Restorer::ask(Entry& entry, std::uint64_t bytes, DiskJob& job) {
  const std::uint64_t in_file = entry.copy->own.spilled_at;
  const std::uint64_t in_memory = entry.room->own.extent.offset;
  const auto add = [&](Extent part) {
    job.add({in_file + part.offset, {in_memory + part.offset, part.length}});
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
  List<Entry> entries = std::move(reading_.front());
  reading_.pop_front();
  if (const std::size_t count = succeeded ? 0 : entries.size(); count > 1) {
    one_at_a_time_ += count;
    return queued_.splice(queued_.begin(), entries);
  }
  while (!entries.empty()) {
    Entry& entry = take_front(entries);
    if (succeeded) store_.note_progress(*entry.room);
    if (!succeeded) {
      finish(entry, Restored::kUnreadable);
    } else if (const std::optional<std::uint32_t> wrong = find_damage(entry)) {
      on_wrong_read(entry, *wrong);
    } else if (entry.checked == entry.copy->layout().data_blocks()) {
      finish(entry, Restored::kIntact);
    } else {
      queued_.push_back(entry);
    }
  }
}

std::optional<std::uint32_t> Restorer::find_damage(Entry& entry) {
  const Copy& copy = *entry.copy;
  const std::uint32_t first = std::exchange(entry.checked, entry.asked);
  return copy.layout().find_damage(store_.bytes(*entry.room), copy.checksum, first, entry.asked);
}

// A disk can give wrong bytes for right ones. So the copy is damaged only if the same block is
// wrong again, and a disk that errs here and there counts as failing.
void Restorer::on_wrong_read(Entry& entry, std::uint32_t block) {
  if (std::exchange(entry.wrong_block, block) == block) return finish(entry, Restored::kDamaged);
  if (++entry.wrong_reads == 4) return finish(entry, Restored::kUnreadable);
  entry.checked = 0;
  queued_.push_back(entry);
}

void Restorer::finish(Entry& entry, Restored result) {
  Pin copy = std::move(entry.copy);
  Pin room = std::move(entry.room);
  List<RestoreWaiter> waiters;
  waiters.swap(entry.waiters);
  entries_.erase(&*room);
  if (result == Restored::kIntact) {
    room->unloaded = false;
    copy->set_unreadable(false);
  }
  copy = room = {};
  tell(waiters, result);
}

void Restorer::tick() {
  if (!file_.is_stuck()) return;
  // The room of a copy that was being read may be all that there is for fetching it again.
  if (!std::ranges::all_of(reading_, &List<Entry>::empty)) file_.abandon_reads();
  for (List<Entry>& entries : reading_) queued_.splice(queued_.begin(), entries);
  while (!queued_.empty()) finish(take_front(queued_), Restored::kUnreadable);
}

}  // namespace plasmid
