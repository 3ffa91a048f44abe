// A fetch that has no copy to fill, because all its readers are still waiting for room.
//
// A scout grants nothing. It watches a holder and searches as any fetch does, so that its readers
// hear of a failure no later than they would with room.
#pragma once

#include <cstdint>

#include "base/pool.h"
#include "transfer/fetch.h"

namespace plasmid {

class Scout final : public Fetch, public Pooled<Scout> {
 public:
  Scout(FetchTools& tools, const Ref& ref) : Fetch(tools, ref, Lane::kSmallReads) {
    start_ticking();
  }

 private:
  std::optional<Range> choose(Source& /*source*/) override { return std::nullopt; }
  void on_tick() override;

  std::uint8_t ticks_unsearched_ = 0;  // It may wrap.
};

}  // namespace plasmid
