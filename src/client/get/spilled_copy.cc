#include "client/get/spilled_copy.h"

#include <cstdlib>

#include "base/layout.h"
#include "client/get/getter.h"

namespace plasmid {

Pinned SpilledCopy::wait(Deadline& deadline) {
  if (session_->spill_bytes() == 0 || ref_.size > session_->capacity()) return nullptr;
  const Layout layout(ref_.size);
  for (; copied_ < layout.all_blocks(); ++copied_, call_.reset()) {
    const std::uint32_t block = copied_ == 0 ? layout.root() : copied_ - 1;
    if (!call_) call_.emplace(*session_).send(wire::ReadSpilled{0, watch_, ref_, block});
    const auto read = call_->wait_for<wire::SpilledBlock>(deadline, std::nullopt);
    if (!read) return fail(read.error());
    if (read->empty() || read->size() != layout.extent(block).length) return nullptr;
    if (!bytes_) {
      bytes_.reset(static_cast<std::byte*>(std::aligned_alloc(kGranule, layout.footprint())),
                   [](std::byte* bytes) { std::free(bytes); });
    }
    if (!bytes_) return nullptr;
    const MutableBytes stored(bytes_.get(), layout.stored_size());
    copy_bytes(*read, layout.extent(block).of(stored));
    const bool is_data = block < layout.data_blocks();
    if (is_data && layout.find_damage(stored, ref_.checksum, block, block + 1)) return nullptr;
  }
  const Bytes stored(bytes_.get(), layout.stored_size());
  auto view = std::make_unique<View::State>(session_, 0, stored, ref_.size);
  view->private_bytes = bytes_;
  return view;
}

}  // namespace plasmid
