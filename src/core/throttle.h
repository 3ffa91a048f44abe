// Holds a worker back while it has too many pushes queued, or while a push to its chosen node would
// be rejected.
#pragma once

#include "core/worker.h"

namespace plasmid {

class Throttle final : public Request, public Deferred {
 public:
  Throttle(Worker& worker, wire::Tag tag, PeerId to) : Request(worker, tag), to_(to) {}

  void start() override;
  // Answers once enough pushes have ended. Fails if none has ended for a whole --full-timeout.
  void flush() override;

 private:
  PeerId to_;
};

}  // namespace plasmid
