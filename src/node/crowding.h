// How short of processor time a node is, from 0 to 1. The kernel counts how long a thread has
// waited for a core while it was ready to run, and the level follows that.
//
// A crowded node rests between rounds: see Rests. The level falls far more slowly than it rises,
// since resting itself shortens the waits.
#pragma once

#include "base/time.h"

namespace plasmid {

class Crowding {
 public:
  double level() const { return level_; }

  bool is_sample_due(Time now) const;
  // `waited` is the total since the thread began.
  void sample(Duration waited, Time now);

 private:
  double level_ = 0;
  Duration waited_{};
  Time sampled_at_;
};

}  // namespace plasmid
