#include "replication/recheck.h"

#include <algorithm>

namespace plasmid {
namespace {

constexpr std::uint32_t kBlocksAhead = 16;

}  // namespace

bool Recheck::advance(Copy& copy, std::uint64_t& allowance) {
  if (copy.is_in_memory()) return advance_in_memory(copy, allowance) && advance_behind_memory(copy);
  const bool is_read_back = copy.is_unreadable() && copy.storage().has_room();
  return is_read_back ? await_restorer(copy) : advance_on_disk(copy);
}

// An unreadable copy is read back into the store if there is room, and that is check enough.
bool Recheck::await_restorer(Copy& copy) {
  if (restored_ == Restored::kDamaged) leases_.drop_as_corrupt(copy);
  if (!restored_ && !is_linked()) restorer_.restore(Pin(store_, copy), *this);
  return restored_.has_value();
}

void Recheck::on_restored(Restored result) {
  restored_ = result;
  wake_();
}

bool Recheck::advance_in_memory(Copy& copy, std::uint64_t& allowance) {
  const Layout layout = copy.layout();
  while (in_memory_ < layout.data_blocks() && !copy.is_dropped()) {
    if (allowance == 0) return false;
    const std::uint32_t block = in_memory_++;
    allowance -= std::min(allowance, layout.extent(block).length);
    if (!layout.find_damage(store_.bytes(copy), copy.checksum, block, block + 1)) continue;
    copy.storage().is_spilled() ? store_.fall_back_on_disk(copy) : leases_.drop_as_corrupt(copy);
  }
  return true;
}

// A spilled copy leaves memory without being written again, so its bytes on disk must be sound too.
// They are not simply given up, since the disk may have no room to write them anew.
bool Recheck::advance_behind_memory(Copy& copy) {
  if (copy.is_dropped() || !copy.storage().is_spilled() || restored_ == Restored::kIntact)
    return true;
  if (!advance_on_disk(copy)) return false;
  if (has_failed_) store_.unspill(copy);
  return true;
}

// The SpillBuffers check each block that they read, and deal with a copy that fails.
bool Recheck::advance_on_disk(Copy& copy) {
  const std::uint32_t blocks = copy.layout().all_blocks();
  for (; on_disk_ < blocks && !has_failed_ && !copy.is_dropped(); ++on_disk_) {
    while (wanted_.size() < std::min(blocks - on_disk_, kBlocksAhead)) {
      wanted_.push_back({copy.id, on_disk_ + static_cast<std::uint32_t>(wanted_.size()), 0});
    }
    const std::optional<SpillBuffers::Block> block = reader_.find(wanted_);
    if (!block) return false;
    has_failed_ = !block->offset;
    reader_.advance();
    wanted_.pop_front();
    if (!has_failed_ && on_disk_ + 1 == blocks) copy.set_unreadable(false);
  }
  return true;
}

}  // namespace plasmid
