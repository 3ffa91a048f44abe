// Tells the operator of objects that are lost, or that stay short of copies.
#pragma once

#include "core/core.h"

namespace plasmid {

class CopiesLog {
 public:
  // After each flush of the Core.
  void note(const Core& core);
  Time deadline() const { return next_at_; }

 private:
  wire::Lacking logged_;
  Time next_at_ = kNever;
};

}  // namespace plasmid
