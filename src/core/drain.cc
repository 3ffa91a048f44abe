#include "core/drain.h"

#include <vector>

namespace plasmid {

Remaining ask_to_leave(Transfer& transfer) {
  Remaining remaining;
  Map<OwnerId, std::vector<std::uint64_t>> by_owner;
  transfer.store.for_each_primary([&](const Copy& copy) {
    if (transfer.leases.node_of(copy.id.owner) == kSelf) return;
    by_owner[copy.id.owner].push_back(copy.id.number);
    ++remaining.objects;
    remaining.bytes += copy.size;
  });
  for (const auto& [owner, numbers] : by_owner) {
    wire::append_in_parts(transfer.peers.links().outbox(transfer.leases.node_of(owner)),
                          wire::Leaving{{owner}}, numbers);
  }
  return remaining;
}

}  // namespace plasmid
