#include "jobs/detours.h"

#include <algorithm>

namespace plasmid::jobs {
namespace {

// Two of these must end well within the timeout in which a free takes effect.
constexpr Ticks kLookEvery = 7;
constexpr std::size_t kMostDetours = 8;  // For so many holders, and through so many members each.

}  // namespace

void Detours::watch() {
  if (share_.freed.empty()) return;
  due_ = std::min(due_, cluster_.context.now + cluster_.context.length_of(kLookEvery));
}

// An heir does not know what an uncounted member holds.
void Detours::on_time() {
  if (due_ > cluster_.context.now) return;
  due_ = kNever;
  std::map<Address, std::uint64_t> owing = drops_.oldest_by_holder();
  for (const PeerId node : roll_.uncounted()) owing.try_emplace(cluster_.peers.address(node));
  std::erase_if(owing, [this](const auto& entry) {
    return cluster_.roster.view().find(entry.first) == nullptr ||
           cluster_.roster.is_absent(entry.first);
  });
  std::size_t left = cluster_.membership().is_overloaded() ? 0 : kMostDetours;
  for (const auto& [holder, oldest] : owing) {
    const auto before = owing_.find(holder);
    if (left == 0 || before == owing_.end() || before->second != oldest) continue;
    --left;
    pass_on_to(holder);
  }
  ++turn_;
  owing_ = std::move(owing);
  if (!owing_.empty()) watch();
}

// The parts of a large set take turns, and so do the members of a large cluster.
void Detours::pass_on_to(const Address& holder) {
  std::vector<PeerId> members = cluster_.everyone();
  std::erase_if(members, [&](PeerId node) {
    return node == kSelf || cluster_.peers.address(node) == holder;
  });
  const std::size_t count = std::min(members.size(), kMostDetours);
  const std::vector<NumberSet::Run> all = share_.freed.runs();
  const std::size_t parts =
      std::max<std::size_t>((all.size() + wire::kMostItems - 1) / wire::kMostItems, 1);
  const auto rest = std::span(all).subspan(turn_ % parts * wire::kMostItems);
  const auto runs = rest.first(std::min(rest.size(), wire::kMostItems));
  for (std::size_t i = 0; i < count; ++i) {
    const PeerId node = members[((turn_ / parts) + (i * members.size() / count)) % members.size()];
    cluster_.peers.send(node, wire::PassOnFrees{share_.route(), holder}, runs);
  }
}

}  // namespace plasmid::jobs
