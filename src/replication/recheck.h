// Hashes a whole copy again, in steps, wherever it lies. A copy may have gone bad since it landed,
// and another may be given up on its strength. A spilled copy is read through the SpillBuffers, so
// the check takes no room in the store.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "base/fifo.h"
#include "ownership/holder/leases.h"
#include "store/store.h"
#include "transfer/flow/spill_buffers.h"

namespace plasmid {

class Recheck final : private RestoreWaiter {
 public:
  // `wake` is called when the disk has answered, and advance() is worth calling again.
  Recheck(Store& store, Leases& leases, SpillBuffers& spill_buffers, Restorer& restorer,
          const std::function<void()>& wake)
      : store_(store),
        leases_(leases),
        restorer_(restorer),
        wake_(wake),
        reader_(spill_buffers, wake, SpillBuffers::Reader::Reads::kEvenIfInMemory) {}

  // Hashes up to `allowance` bytes in memory, and subtracts them. True once the check is over. By
  // then a damaged copy has been dropped, and one is marked as unreadable only if the disk
  // withholds it. REQUIRES: it is the same copy at each call, and stays pinned between them.
  bool advance(Copy& copy, std::uint64_t& allowance);
  // The same for a copy whose bytes in memory are known to be sound. Its bytes on disk, if it has
  // any, are given up unless they are sound too.
  bool advance_behind_memory(Copy& copy);
  std::uint32_t checked_blocks() const { return in_memory_ + on_disk_; }

 private:
  bool advance_in_memory(Copy& copy, std::uint64_t& allowance);
  bool advance_on_disk(Copy& copy);
  bool await_restorer(Copy& copy);
  void on_restored(Restored result) override;

  Store& store_;
  Leases& leases_;
  Restorer& restorer_;
  std::function<void()> wake_;
  std::optional<Restored> restored_;
  SpillBuffers::Reader reader_;
  Fifo<wire::Grant, 1> wanted_;  // The blocks from `on_disk_` on, for the reader.
  std::uint32_t in_memory_ = 0;
  std::uint32_t on_disk_ = 0;
  bool has_failed_ = false;  // A read of the disk.
};

}  // namespace plasmid
