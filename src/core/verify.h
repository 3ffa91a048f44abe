// Watches the owners and homes of objects that a worker may get more than once in one call. It
// finds damage only after a Gather has ended, and the next must not start a new clock.
#pragma once

#include <span>

#include "core/request.h"
#include "core/watchlist.h"

namespace plasmid {

class Verify final : public Request {
 public:
  Verify(Worker& worker, wire::Tag tag, std::span<const Ref> refs) : Request(worker, tag) {
    if (object_to_nodes_of(refs)) return;  // The Get that follows is rejected.
    for (const Ref& ref : refs) watchlist_.add_object(ref);
  }

  void start() override {}
  Ticks since() const { return watchlist_.since(); }

 private:
  Watchlist watchlist_{transfer_};
};

}  // namespace plasmid
