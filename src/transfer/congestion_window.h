// Bounds what a receiver grants while its own link delays or drops the answers to its probes.
//
// TCP cannot do that. Each of many senders starts with a burst of its own, so a switch port with a
// small buffer stays full, and a slow one gets a long queue. Late pongs from several peers at once
// show either, and are what would end in a false error. So they halve the limit, which grows again
// while pongs are prompt.
#pragma once

#include <cstdint>
#include <optional>

#include "base/containers.h"
#include "transfer/peers.h"

namespace plasmid {

class CongestionWindow {
 public:
  explicit CongestionWindow(const Context& context) : context_(context) {}

  // In bytes. Nothing unless the link has been congested within the last timeout.
  std::optional<std::uint64_t> limit() const;

  // REQUIRES: the pong did not wait behind its own connection's payload.
  void on_pong(PeerId peer, Duration latency);
  // `granted` is the payload that is on its way to this node.
  void tick(std::uint64_t granted);

 private:
  const Context& context_;
  Map<PeerId, Duration> quickest_;  // A pong is late if it takes a tick more than this.
  // Of the present sample, which lasts for one round of probes.
  Set<PeerId> answered_;
  Set<PeerId> late_;
  std::uint64_t limit_ = 0;
  Time congested_at_ = Time::min();
};

}  // namespace plasmid
