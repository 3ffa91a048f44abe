// Breaks deadlocks among puts and scatters that each hold room and wait for another's.
//
// A worker can free nothing until its call has returned, but it still has the call's buffers. So
// one call is preempted: it frees what it holds on this node, and is written again. Nobody sees a
// whole cycle, so a long stall is taken for one. A mistake costs only the writing.
#pragma once

#include "core/worker.h"

namespace plasmid {

// If two calls hold room here and wait for more, and none is being served, preempts the youngest.
void break_local_deadlock(WorkerTools& tools);

// If a put holds room here and waits for more, and so do the primaries of a call on another node,
// preempts the put. The other call keeps what it has saved here, so only the put can give way.
// True if it has, and its room is therefore about to be released.
// REQUIRES: such primaries are waiting.
bool yield_to_senders(WorkerTools& tools);

// These offers wait for room at `peer`. Preempts their call, if offers to this node wait for the
// room that calls here hold. Any cycle of nodes has one whose address is higher than the next
// one's, and that one goes first.
void break_deadlock_with(WorkerTools& tools, PeerId peer, const PushQueues::Origin& offers);

}  // namespace plasmid
