#include "node/drafts.h"

#include <algorithm>

namespace plasmid {

Drafts::Drafts(Worker& worker, wire::Tag tag, std::span<const std::uint64_t> sizes,
               std::uint64_t page_size)
    : Request(worker, tag),
      sizes_(sizes.begin(), sizes.end()),
      alignment_(std::max(page_size, kGranule)) {
  for (const std::uint64_t size : sizes) needed_ = Store::add_footprint(needed_, size, alignment_);
}

void Drafts::start() {
  if (needed_ > transfer_.store.capacity()) return reject_as_full(needed_);
  transfer_.admission.submit(*this, Admission::Rank::kWorker, transfer_.context.now);
}

bool Drafts::try_take() {
  if (needed_ > transfer_.store.obtainable()) return false;
  std::vector<Space> spaces;
  std::vector<wire::Outcome> offsets;
  spaces.reserve(sizes_.size());
  offsets.reserve(sizes_.size());
  for (const std::uint64_t size : sizes_) {
    std::optional<Space> space = transfer_.store.reserve(size, alignment_);
    if (!space) return false;
    offsets.push_back({space->extent().offset});
    spaces.push_back(std::move(*space));
  }
  spaces_ = std::move(spaces);
  wire::append(worker_.outbox(), wire::Done{tag_}, offsets);
  return true;
}

bool Drafts::give_up() {
  reject_as_full(needed_);
  return true;
}

std::optional<std::vector<Pin>> Drafts::seal(std::span<const Ref> refs) {
  if (refs.empty() || refs.size() != spaces_.size()) return std::nullopt;
  std::vector<Pin> copies;
  copies.reserve(refs.size());
  for (const Ref& ref : refs) {
    const std::size_t index = copies.size();
    const bool detached = ref.id.owner == worker_.tools().resident.id();
    if ((ref.id.owner != worker_.id() && !detached) ||
        ref.owner_node != transfer_.context.settings.self || ref.size != sizes_[index] ||
        transfer_.store.find(ref.id) != nullptr) {
      return std::nullopt;
    }
    const Pin& copy = copies.emplace_back(transfer_.store.add(ref, std::move(spaces_[index])));
    copy->stage = Copy::Stage::kWhole;
    copy->vouched = transfer_.context.now;
  }
  return copies;
}

}  // namespace plasmid
