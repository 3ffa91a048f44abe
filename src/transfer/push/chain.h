// What Arrivals does with an offer that is part of a forwarded put. jobs/forwarder.h has the rules.
#pragma once

#include "cluster/peers.h"

namespace plasmid {

class Chain {
 public:
  // A home's copy for a partner is about to become a primary here. False to refuse it.
  virtual bool take_forwarded(const Ref& ref) = 0;
  // A scatter's object has become a primary here, at its home.
  virtual void forward(PeerId founder, wire::QueueId queue, const Ref& ref) = 0;
  // Where that queue's next answer must wait for further copies. Null if it need not.
  virtual Buffer* held_answers(PeerId founder, wire::QueueId queue) = 0;

 protected:
  ~Chain() = default;
};

}  // namespace plasmid
