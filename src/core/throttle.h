// Holds a worker back while it has many pushes queued, or may not push to a node.
#pragma once

#include "core/worker.h"

namespace plasmid {

class Throttle final : public Request, public Deferred {
 public:
  Throttle(Worker& worker, wire::Tag tag, PeerId to) : Request(worker, tag), to_(to) {}

  void start() override;
  // Answers if enough have gone, or if none has for --full-timeout.
  void flush() override;

 private:
  PeerId to_;
  Time began_ = transfer_.context.now;
};

}  // namespace plasmid
