// Holds a worker back while it has many pushes queued.
#pragma once

#include "core/worker.h"

namespace plasmid {

class Throttle final : public Request, public Deferred {
 public:
  using Request::Request;

  void start() override;
  // Answers if enough have gone, or if none has for --full-timeout.
  void flush() override;

 private:
  std::uint64_t queued_ = 0;
  Time queued_since_;
};

}  // namespace plasmid
