#include "replication/damaged_primaries.h"

#include <ranges>
#include <vector>

#include "wire/repair_messages.h"

namespace plasmid {

void DamagedPrimaries::add(const ObjectId& id, PeerId owner_node) {
  if (!added_.insert(id).second) return;
  Awaited& awaited =
      awaited_.try_emplace(id.owner, Awaited{owner_node, context_.now}).first->second;
  awaited.found_at[id.number] = context_.now;
}

// An object that has no primary is lost, unless a cached copy is promoted within moments.
void DamagedPrimaries::on_demote(OwnerId owner, std::span<const std::uint64_t> numbers,
                                 std::size_t witnesses, std::uint64_t copies) {
  const auto found = awaited_.find(owner);
  if (found == awaited_.end()) return;
  Awaited& awaited = found->second;
  awaited.heard_at = context_.now;
  for (const std::uint64_t number : numbers) {
    const auto object = awaited.found_at.find(number);
    if (object == awaited.found_at.end()) continue;
    const bool is_lost =
        witnesses == 0 && context_.now - object->second >= context_.length_of(kAskAfter);
    if (is_lost || witnesses >= copies) awaited.found_at.erase(object);
  }
}

// An owner that has been silent for a timeout is not waited for.
void DamagedPrimaries::ask_owners() {
  if (awaited_.empty() || ask_at_ > context_.now) return;
  ask_at_ =
      context_.now + std::min<Duration>(context_.length_of(1), std::chrono::milliseconds(125));
  std::erase_if(awaited_, [this](const auto& entry) {
    return entry.second.found_at.empty() ||
           context_.now - entry.second.heard_at >= context_.settings.timeout;
  });
  for (const auto& [owner, awaited] : awaited_) {
    const Share* share = shares_.find(owner);
    const PeerId node = share != nullptr ? shares_.steward_of(owner) : awaited.node;
    const wire::Leaving question{.route = share != nullptr ? share->route() : wire::Route{owner},
                                 .has_no_primaries = 1,
                                 .has_no_copies = 1};
    const auto keys = std::views::keys(awaited.found_at);
    const std::vector<std::uint64_t> numbers(keys.begin(), keys.end());
    for_each_part(numbers, wire::kMostItems, [&](auto part) { peers_.send(node, question, part); });
  }
}

std::uint64_t DamagedPrimaries::count() const {
  std::uint64_t count = 0;
  for (const Awaited& awaited : std::views::values(awaited_)) count += awaited.found_at.size();
  return count;
}

void DamagedPrimaries::clear() {
  awaited_.clear();
  added_.clear();
}

}  // namespace plasmid
