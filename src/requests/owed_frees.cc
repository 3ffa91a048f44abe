#include "requests/owed_frees.h"

namespace plasmid {
namespace {

// Nearly all such nodes are dead, so the oldest frees give way.
constexpr std::size_t kMostOwedBytes = 512 * kKiB;
constexpr std::size_t kBytesOfOwed = 128;

}  // namespace

void OwedFrees::add(std::uint64_t tag, const wire::Route& owner,
                    std::span<const std::uint64_t> numbers) {
  if (!transfer_.roster().view().has_ended(owner.node, owner.owner)) return;
  if (!owed_.try_emplace(tag, Owed{owner, {numbers.begin(), numbers.end()}}).second) return;
  bytes_ += kBytesOfOwed + numbers.size_bytes();
  while (bytes_ > kMostOwedBytes) on_freed(owed_.begin()->first);
}

void OwedFrees::deliver() {
  const membership::View& view = transfer_.roster().view();
  for (auto next = owed_.begin(); next != owed_.end();) {
    const auto& [tag, owed] = *next++;
    const membership::Member* member = view.find(owed.owner.node);
    if (member == nullptr || member->is_absent()) continue;
    if (!membership::could_own(member->record.incarnation, owed.owner.owner)) {
      on_freed(tag);  // Another life has the name.
      continue;
    }
    Peers& peers = transfer_.peers();
    peers.send(peers.id_of(owed.owner.node), wire::Free{{owed.owner.owner}, tag}, owed.numbers);
  }
}

void OwedFrees::on_freed(std::uint64_t tag) {
  if (const auto done = owed_.extract(tag))
    bytes_ -= kBytesOfOwed + std::span(done.mapped().numbers).size_bytes();
}

}  // namespace plasmid
