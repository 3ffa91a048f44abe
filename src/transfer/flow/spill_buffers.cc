#include "transfer/flow/spill_buffers.h"

#include <algorithm>

#include "base/bytes.h"

namespace plasmid {
namespace {

constexpr std::uint64_t kSlots = 16;
constexpr std::size_t kSlotsForPeer = 3;  // So that a few stalled peers cannot hold them all.
constexpr std::size_t kMostInBatch = 512;

}  // namespace

std::uint64_t SpillBuffers::bytes_for(std::uint64_t store_bytes) {
  return kSlots * (std::max(Layout(store_bytes).block_size(), 512 * kKiB) + 4 * kKiB);
}

SpillBuffers::SpillBuffers(const Context& context, Bytes memory, Store& store, SpillFile& file,
                           Leases& leases)
    : context_(context),
      memory_(memory),
      slot_bytes_(context.settings.spill_buffer_bytes / kSlots),
      store_(store),
      file_(file),
      leases_(leases) {
  for (std::uint64_t slot = 1; slot <= kSlots; ++slot) {
    free_slots_.push_back(memory.size() - slot * slot_bytes_);
  }
}

SpillBuffers::Batch::Batch(SpillBuffers& of) : spill_buffers(of), slot(of.free_slots_.back()) {
  of.free_slots_.pop_back();
}

SpillBuffers::Batch::~Batch() {
  spill_buffers.free_slots_.push_back(slot);
  spill_buffers.changed_ = true;
}

std::optional<SpillBuffers::Block> SpillBuffers::Reader::find(std::span<const wire::Grant> grants) {
  if (batch_ && batch_->has_failed && batch_->items.size() > 1) {
    one_at_a_time_ = batch_->items.size();
    batch_.reset();
  }
  if (batch_ && !batch_->items[next_].included) batch_.reset();  // It has left memory since.
  if (batch_ && batch_->is_read) return Block{batch_->items[next_].offset, batch_};
  if (spill_buffers_.file_.is_stuck()) {
    spill_buffers_.leases_.report_unreadable(*spill_buffers_.store_.find(grants.front().object));
    return Block{};
  }

  std::erase_if(begun_, [](const auto& batch) { return batch.expired(); });
  if (!batch_ && begun_.size() < kSlotsForPeer && !spill_buffers_.free_slots_.empty()) {
    batch_ = spill_buffers_.begin(grants, one_at_a_time_ > 0 ? 1 : kMostInBatch, reads_);
    if (one_at_a_time_ > 0) --one_at_a_time_;
    begun_.push_back(batch_);
    next_ = 0;
  }
  enlist(spill_buffers_.waiting_, *this);
  return std::nullopt;
}

void SpillBuffers::Reader::advance() {
  if (batch_ && ++next_ == batch_->items.size()) batch_.reset();
}

std::shared_ptr<SpillBuffers::Batch> SpillBuffers::begin(std::span<const wire::Grant> grants,
                                                         std::size_t most, Reader::Reads reads) {
  const auto& batch = reading_.emplace_back(std::make_shared<Batch>(*this));
  DiskJob job;
  std::uint64_t filled = 0;
  for (std::size_t i = 0; i < std::min(grants.size(), most) && !job.is_full(); ++i) {
    Copy* copy = store_.find(grants[i].object);
    const std::uint32_t block = grants[i].block;
    if (copy == nullptr || !copy->storage().is_spilled() || !copy->has(block) ||
        (copy->is_in_memory() && reads == Reader::Reads::kUnlessInMemory)) {
      batch->items.emplace_back();
      continue;
    }
    if (const Item* last = i > 0 ? &batch->items.back() : nullptr;
        last != nullptr && last->included && &*last->copy == copy && last->block == block) {
      batch->items.push_back(*last);  // Slices of one block share its read.
      continue;
    }
    const Layout layout = copy->layout();
    const Extent part = layout.extent(block);
    const std::uint64_t at = batch->slot + filled + kSumBytes;
    filled += kSumBytes + round_up(part.length, kSumBytes);
    if (filled > slot_bytes_) break;
    const std::uint64_t in_file = copy->storage().spilled_at;
    if (block != layout.root()) {
      job.add({in_file + layout.extent_of_sum(block).offset, {at - kSumBytes, kSumBytes}});
    }
    job.add({in_file + part.offset, {at, part.length}});
    batch->items.push_back({Pin(store_, *copy), block, true, at});
  }
  file_.read(job.take(), [this](bool succeeded) { on_read(succeeded); });
  return batch;
}

void SpillBuffers::on_read(bool succeeded) {
  const std::shared_ptr<Batch> batch = std::move(reading_.front());
  reading_.pop_front();
  batch->is_read = changed_ = true;
  batch->has_failed = !succeeded;
  for (Item& item : batch->items) {
    if (!item.included) continue;
    const bool damaged = succeeded && !is_intact(item);
    if (damaged) {
      item.copy->is_in_memory() ? store_.unspill(*item.copy) : leases_.drop_as_corrupt(*item.copy);
    }
    if (!succeeded && batch->items.size() == 1) leases_.report_unreadable(*item.copy);
    if (damaged || !succeeded) item.offset.reset();
    item.copy = {};
  }
}

bool SpillBuffers::is_intact(const Item& item) const {
  const Layout layout = item.copy->layout();
  const std::uint64_t at = item.offset.value();
  const std::uint64_t expected = item.block == layout.root()
                                     ? item.copy->checksum
                                     : load<std::uint64_t>(memory_.subspan(at - kSumBytes));
  return checksum_of(memory_.subspan(at, layout.extent(item.block).length)) == expected;
}

// A stall wastes the reads that were under way. So each takes twice as long to declare as the last
// one lasted, and a disk that is merely slow gets its reads through.
void SpillBuffers::tick() {
  const Duration busy = file_.busy_for();
  const Duration tick = context_.length_of(1);
  if (stalled_for_ && !is_in_same_stall()) patience_ = 2 * (*stalled_for_ + tick);
  if (busy >= tick) slow_at_ = context_.now;
  if (context_.now - slow_at_ > context_.settings.timeout) patience_ = {};
  stalled_for_ = busy >= std::max(tick, patience_) ? std::optional(busy) : std::nullopt;
  changed_ = changed_ || has_stalled() || file_.is_stuck();
}

void SpillBuffers::flush() {
  if (!std::exchange(changed_, false)) return;
  while (!waiting_.empty()) take_front(waiting_).wake_();
}

}  // namespace plasmid
