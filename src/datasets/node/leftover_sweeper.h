// Removes the datasets of earlier nodes that jobs were still using when this one started. A job
// removes them itself as it ends, but only if it is the node's user and they are not immutable.
#pragma once

#include <thread>

namespace plasmid {

// The thread ends when none is left. A node that can have no thread goes without, until its next
// dataset.
std::jthread start_leftover_sweeper();

}  // namespace plasmid
