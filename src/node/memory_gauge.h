// The real HeapGauge. It asks the kernel each time, since limits can be changed while a node runs.
#pragma once

#include <cstdint>

#include "os/owed_memory.h"
#include "store/heap_budget.h"
#include "transfer/context.h"

namespace plasmid {

class MemoryGauge final : public HeapGauge {
 public:
  MemoryGauge(const Settings& settings, std::uint64_t store_bytes, os::OwedMemory& owed);

  Reading read() override;
  void trim() override;

 private:
  os::OwedMemory& owed_;
  std::uint64_t for_buffers_;      // What the kernel may take at any moment for sockets and disk.
  std::uint64_t for_page_tables_;  // At the most. A store with huge pages has not taken them yet.
  Reading last_;
};

}  // namespace plasmid
