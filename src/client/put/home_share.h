// What a put or a scatter tells its node of the room that it will need.
#pragma once

#include <algorithm>
#include <span>

#include "client/put/sources.h"
#include "client/session.h"

namespace plasmid {

// Sums the buffers that go to `home`, and raises the largest object and batch in `scatter`. Objects
// that can never fit in this node's store ask for no room.
inline wire::HomeShare share_of(const Session& session, const Address& home, const Sources& sources,
                                std::span<const std::size_t> indexes, std::uint64_t largest_batch,
                                wire::Scatter& scatter) {
  wire::HomeShare share{home};
  const bool stays = home == session.address();
  const std::uint64_t most = stays ? session.capacity() + session.spill_bytes() : UINT64_MAX;
  for (const std::size_t index : indexes) {
    const std::uint64_t more = sources.footprint(index);
    if (more > session.capacity() || share.bytes + more > most) continue;
    share.bytes += more;
    scatter.largest = std::max(scatter.largest, more);
    std::uint64_t& staged = scatter.staged_bytes;
    if (!stays) staged = std::max({staged, more, std::min(staged + more, largest_batch)});
  }
  return share;
}

}  // namespace plasmid
