// Tells the operator why a node stays after SIGTERM, and what it leaves behind.
#pragma once

#include "replication/departure.h"

namespace plasmid {

// For whoever has asked the node to stop. An error if something may be lost.
Result<> outcome_of(const Departure& departure, Transfer& transfer);

class DepartureLog {
 public:
  // After each flush of the Departure, up to the one that gives it an outcome.
  void note(const Departure& departure, Core& core);

 private:
  Time next_at_ = kNever;
};

}  // namespace plasmid
