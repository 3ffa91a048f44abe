#include "requests/put/open_puts.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "wire/job_messages.h"

namespace plasmid {

void OpenPuts::begin(std::span<const Ref> refs) {
  for (const Ref& ref : refs) {
    if (ref.is_of_job()) numbers_[ref.id.owner].insert(ref.id.number);
  }
}

void OpenPuts::end(const ObjectId& id) {
  const auto share = numbers_.find(id.owner);
  if (share == numbers_.end()) return;
  share->second.erase(id.number);
  if (share->second.empty()) numbers_.erase(share);
}

// This node is their steward and one of their recorders, so it passes the news on.
void OpenPuts::free_all(Peers& peers, const Shares& shares) {
  for (const auto& [id, open] : std::exchange(numbers_, {})) {
    const Share* share = shares.find(id);
    if (share == nullptr) continue;
    std::vector<std::uint64_t> numbers(open.begin(), open.end());
    std::ranges::sort(numbers);
    for_each_part(numbers, wire::kMostQuestions, [&](auto part) {
      peers.send(kSelf, wire::RecordFrees{share->route(), 0, 1}, NumberSet::of(part).runs());
    });
  }
}

}  // namespace plasmid
