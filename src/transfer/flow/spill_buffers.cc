#include "transfer/flow/spill_buffers.h"

#include <algorithm>

#include "base/bytes.h"

namespace plasmid {
namespace {

constexpr std::uint64_t kSlots = 16;
constexpr std::size_t kSlotsForPeer = 3;  // So that a few stalled peers cannot hold them all.
constexpr std::size_t kMostInBatch = 512;
constexpr std::uint8_t kWrongReadsOfDamage = 2;

// No object of at most `size` has a longer one. Blocks grow in steps, so a list is at its longest
// just before each.
std::uint64_t longest_list_within(std::uint64_t size) {
  const std::uint64_t smallest_block = Layout(Layout::kLargestSmallObject + 1).block_size();
  const std::uint64_t most_blocks = Layout(Layout::kLargestObject).data_blocks() + 1;
  return std::min((size / smallest_block) + 1, most_blocks) * kSumBytes;
}

}  // namespace

// A slot takes an object's list, and at least as many bytes of its blocks.
std::uint64_t SpillBuffers::bytes_for(std::uint64_t store_bytes) {
  const std::uint64_t list = longest_list_within(store_bytes);
  const std::uint64_t slot = list + std::max(list, Layout(store_bytes).block_size());
  return kSlots * (round_up(std::max(slot, 512 * kKiB), kPage) + kPage);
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
  if (batch_ && batch_->is_read)
    return Block{batch_->items[next_].offset, batch_, batch_->items[next_].sum};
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
  auto batch = std::make_shared<Batch>(*this);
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
    const Layout layout = copy->layout();
    const bool needs_list = grants[i].slice.block_length != 0 && block != layout.root();
    const Item* last = i > 0 ? &batch->items.back() : nullptr;
    const bool goes_on = last != nullptr && last->included && &*last->copy == copy;
    std::optional<std::uint64_t> list = goes_on ? last->list : std::nullopt;
    if (goes_on && last->block == block && (list || !needs_list)) {
      batch->items.push_back(*last);  // Slices of one block share its read.
      continue;
    }
    const bool reads_list = needs_list && !list;
    const Extent part = layout.extent(block);
    const Extent sums = reads_list                       ? layout.extent(layout.root())
                        : list || block == layout.root() ? Extent{}
                                                         : layout.extent_of_sum(block);
    const std::uint64_t sums_at = batch->slot + filled;
    filled += sums.length + round_up(part.length, kSumBytes);
    if (filled > slot_bytes_) break;
    const std::uint64_t at = sums_at + sums.length;
    const std::uint64_t in_file = copy->storage().spilled_at;
    if (reads_list) list = sums_at;
    if (sums.length > 0) job.add({in_file + sums.offset, {sums_at, sums.length}});
    job.add({in_file + part.offset, {at, part.length}});
    batch->items.push_back({Pin(store_, *copy), block, true, at, list});
  }
  batch->spans = job.take();
  read(batch);
  return batch;
}

void SpillBuffers::read(std::shared_ptr<Batch> batch) {
  const Batch& added = *reading_.emplace_back(std::move(batch));
  file_.read(added.spans, [this](bool succeeded) { on_read(succeeded); });
}

void SpillBuffers::on_read(bool succeeded) {
  std::shared_ptr<Batch> batch = std::move(reading_.front());
  reading_.pop_front();
  if (succeeded && !check_blocks(*batch)) return read(std::move(batch));
  batch->is_read = changed_ = true;
  batch->has_failed = !succeeded;
  batch->spans = {};
  for (Item& item : batch->items) {
    if (!item.included) continue;
    const bool damaged = item.wrong_reads >= kWrongReadsOfDamage;
    if (damaged) {
      item.copy->is_in_memory() ? store_.unspill(*item.copy) : leases_.drop_as_corrupt(*item.copy);
    }
    if (!succeeded && batch->items.size() == 1) leases_.report_unreadable(*item.copy);
    if (damaged || !succeeded) item.offset.reset();
    item.copy = {};
  }
}

// False if the batch must be read again, since a block has been wrong for the first time.
bool SpillBuffers::check_blocks(Batch& batch) const {
  bool is_settled = true;
  bool has_sound_list = true;
  for (const Item* last = nullptr; Item & item : batch.items) {
    if (!item.included) continue;
    const Layout layout = item.copy->layout();
    const std::uint64_t at = item.offset.value();
    if (last == nullptr || last->list != item.list) {
      has_sound_list =
          !item.list || checksum_of(bytes_at({*item.list, layout.extent(layout.root()).length})) ==
                            item.copy->checksum;
    }
    const Bytes block = bytes_at({at, layout.extent(item.block).length});
    const bool is_repeat = last != nullptr && last->offset == at && &*last->copy == &*item.copy;
    item.sum = is_repeat ? last->sum : checksum_of(block);
    const std::uint64_t entry = item.list ? *item.list + (item.block * kSumBytes) : at - kSumBytes;
    const std::uint64_t expected = item.block == layout.root()
                                       ? item.copy->checksum
                                       : load<std::uint64_t>(memory_.subspan(entry));
    if ((!has_sound_list || item.sum != expected) && item.wrong_reads < kWrongReadsOfDamage)
      is_settled = ++item.wrong_reads == kWrongReadsOfDamage && is_settled;
    last = &item;
  }
  return is_settled;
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
