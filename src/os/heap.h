// A node's private memory. While it is busy that lies in huge pages, since a node among hundreds
// finds none of its tables in cache, and on a virtual machine a miss in a small page costs twice as
// much. When it is idle it keeps only the pages that it uses. See journal/cold-memory.md.
#pragma once

#include <cstddef>

namespace plasmid::os {

class Heap {
 public:
  // REQUIRES: there is no other, and no thread but the caller's.
  Heap();

  // Costs next to nothing unless the heap has grown, or was trimmed.
  void use_huge_pages();
  // Gives the free pages back to the system.
  void trim();

 private:
  std::byte* start_;
  std::byte* huge_end_ = nullptr;  // Null while its pages are small.
};

}  // namespace plasmid::os
