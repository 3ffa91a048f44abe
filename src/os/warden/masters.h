// Answers for the master copy when a program looks at a covered file, opens it or locks it.
#pragma once

#include "os/warden/trapped_call.h"

namespace plasmid::os {

void answer_for_master(const TrappedCall& call);

}  // namespace plasmid::os
