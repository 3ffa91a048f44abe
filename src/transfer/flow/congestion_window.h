// Bounds what a receiver grants while its own link delays or drops the answers to its probes.
//
// TCP cannot do that. Each of many senders starts with a burst of its own, so a switch port with a
// small buffer stays full, and a slow one gets a long queue. Late pongs from several peers at once
// show either, and are what would end in a false error. So they halve the limit, which grows again
// while pongs are prompt. A pong that is late only because an owner, a peer or this node is busy
// does not count: a smaller window would then just make the peers take turns at being slow.
#pragma once

#include <cstdint>
#include <optional>

#include "base/containers.h"
#include "cluster/peers.h"

namespace plasmid {

class CongestionWindow {
 public:
  CongestionWindow(const Context& context, Links& links) : context_(context), links_(links) {}

  // In bytes. Nothing unless the link has been congested within three timeouts.
  std::optional<std::uint64_t> limit() const;

  // REQUIRES: the pong did not wait behind its own connection's payload.
  void on_pong(PeerId link, Duration latency);
  // `granted` is the payload that is on its way to this node.
  void tick(std::uint64_t granted);

 private:
  const Context& context_;
  Links& links_;
  Map<PeerId, Duration> quickest_;  // A pong is late if it takes a tick more than this.
  // Of the present sample, which lasts for one round of probes.
  Set<PeerId> answered_;
  Set<PeerId> late_;
  std::uint64_t limit_ = 0;
  Time congested_at_ = Time::min();
};

}  // namespace plasmid
