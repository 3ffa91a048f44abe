// A get with `verify` may ask for an object more than once, because the worker finds damage only
// after a Gather has ended. This request watches the objects' owners and homes for the whole of
// that call, so that a second Gather does not start a new clock.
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
