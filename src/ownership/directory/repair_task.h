// Where the repair of one object stands, and what its refusals have shown.
#pragma once

#include <algorithm>
#include <cstdint>
#include <tuple>
#include <vector>

#include "ownership/directory/holders.h"

namespace plasmid {

struct RepairTask {
  wire::Tag placement = 0;  // Zero while it is in the queue, is parked, or waits for a probe.
  std::vector<HolderIndex> refused_by{};
  Failure last_refusal{};
  Holders::Beat looked_at = 0;  // When it began to insist, or last waited for room in vain.
  bool is_swept = false;
  bool is_parked = false;
  bool insists = false;          // No node had room to spare, so any node with room will do.
  bool lacks_primary = false;    // No primary was live at its last step.
  bool has_passed_over = false;  // A node was late, and has not been waited for.
  bool is_overtaken = false;     // The destination of the placement has since begun to drain.
  // Refusals by kind. Nodes that are dead or draining say nothing about the others.
  std::uint8_t declined = 0;  // By nodes in line, before it insisted or since `looked_at`.
  std::uint8_t full = 0;
  std::uint8_t unfetched = 0;

  void look_for_room(Holders::Beat now) {
    looked_at = now;
    declined = 0;
  }
  auto history() const {
    return std::tie(refused_by, last_refusal.code, last_refusal.cause, last_refusal.node, insists,
                    declined, full, unfetched, lacks_primary, has_passed_over, looked_at);
  }
  bool has_history() const { return insists || !refused_by.empty(); }
  bool was_refused_by(HolderIndex holder) const {
    return std::ranges::count(refused_by, holder) > 0;
  }
};

}  // namespace plasmid
