// The connections that carry heartbeats and gossip. An observer dials each of its subjects, so two
// nodes that observe each other have two, and dials never cross.
#pragma once

#include <compare>

#include "base/bytes.h"
#include "plasmid/address.h"

namespace plasmid::membership {

struct ViewLink {
  Address peer;
  bool is_dialed;  // By this node.

  auto operator<=>(const ViewLink&) const = default;
};

// All that is sent on a link arrives in order, up to a reset. Neither call calls back.
class ViewLinks {
 public:
  // Where to append messages. Dials if there is no connection.
  // REQUIRES: a link that the peer dials has been heard from, and has not been reset since.
  virtual Buffer& outbox(const ViewLink& link) = 0;
  // Forgets the link and all that waits on it, without reporting a reset.
  virtual void close(const ViewLink& link) = 0;

 protected:
  ~ViewLinks() = default;
};

}  // namespace plasmid::membership
