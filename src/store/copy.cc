#include "store/copy.h"

namespace plasmid {

LruList::~LruList() {
  while (Copy* copy = oldest()) {
    copy->unlink();
    if (copy->is_dropped()) Pool<Copy>::Deleter()(copy);
  }
}

Copy* LruList::oldest_within(std::uint64_t bytes, std::size_t most) {
  for (Copy& copy : copies_) {
    if (most-- == 0) return nullptr;
    if (copy.layout().footprint() <= bytes) return &copy;
  }
  return nullptr;
}

}  // namespace plasmid
