// A worker's scatter reaches its node one batch at a time, and a batch may have to wait for room.
// This request watches all the destinations from the start, so that they share one deadline. When a
// destination is given up on, the worker is told once, by the refusal of an Allocate.
#pragma once

#include <span>
#include <vector>

#include "core/drafts.h"
#include "core/watchlist.h"

namespace plasmid {

class Scatter final : public Request, public Ticking {
 public:
  Scatter(Worker& worker, wire::Tag tag, std::span<const Address> destinations);

  void start() override { worker_.tools().ticking.push_back(*this); }
  void tick() override;

  Ticks since() const { return watchlist_.since(); }
  // For drafts that may have to wait for room. False if it has refused them.
  bool add(Drafts& drafts);

 private:
  void refuse(Drafts& drafts);

  Watchlist watchlist_{transfer_};
  std::vector<PeerId> failed_;  // And not named yet.
  List<Drafts> drafts_;
};

}  // namespace plasmid
