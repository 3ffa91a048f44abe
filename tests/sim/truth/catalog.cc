#include "sim/truth/catalog.h"

#include <algorithm>

#include "base/bytes.h"

namespace plasmid::sim {
namespace {

constexpr std::uint64_t kStarts = 2 * kMiB;

// Each object is a slice of this, so that making one costs nothing.
Bytes noise() {
  static const std::vector<std::uint64_t> words = [] {
    std::vector<std::uint64_t> all((Scenario::kLargestObject + kStarts) / sizeof(std::uint64_t));
    std::ranges::generate(all, std::mt19937_64());
    return all;
  }();
  return std::as_bytes(std::span(words));
}

}  // namespace

Content::Content(std::uint64_t size, Dice& dice)
    : data_(noise().subspan(dice.below(kStarts), size)) {
  const Layout layout(size);
  if (layout.is_small()) return;
  for (std::uint32_t i = 0; i < layout.data_blocks(); ++i) sums_.push_back(checksum_of(block(i)));
}

std::uint64_t Content::checksum() const { return checksum_of(block(Layout(size()).root())); }

Bytes Content::block(std::uint32_t block) const {
  const Layout layout(size());
  return block == layout.data_blocks() ? std::as_bytes(std::span(sums_))
                                       : layout.extent(block).of(data_);
}

void Content::write_to(MutableBytes stored) const {
  const Layout layout(size());
  for (std::uint32_t i = 0; i < layout.all_blocks(); ++i) {
    std::ranges::copy(block(i), layout.extent(i).of(stored).begin());
  }
}

bool Content::is_at(Bytes stored) const {
  return size() == 0 || std::memcmp(stored.data(), data_.data(), size()) == 0;
}

bool Object::is_home_unharmed() const {
  if (!is_live()) return false;
  const Presence& home = presences.at(node_at(ref.home));
  return !home.was_damaged && !home.was_let_go && home.node_died == kNever;
}

Object& Catalog::add(const Ref& ref, Content content) {
  objects_.push_back({ref, std::move(content), owners_.at(ref.id.owner)});
  Object& object = objects_.back();
  if (JobRecord* job = object.owner.job) {
    object.copies = object.owner.copies;
    object.is_free_asked = job->may_have_ended;
    object.free_news = job->ended;
    job->objects.push_back(&object);
  }
  return *(by_id_[ref.id] = &object);
}

Presence& Catalog::presence(Object& object, NodeId node) {
  const auto [entry, is_new] = object.presences.try_emplace(node, Presence{object, node});
  if (is_new) by_node_[node].push_back(&entry->second);
  return entry->second;
}

}  // namespace plasmid::sim
