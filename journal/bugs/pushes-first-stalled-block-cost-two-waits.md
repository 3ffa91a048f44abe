# A destination that stalled with a node's first block delayed the others twice

Status: fixed.
Reproducer: none; the simulator showed it at seed 330911, at commit c1cf56c.

**How it showed.** With `--inflight 1MiB`, the first block that a node ever sent went to a destination that had just frozen. The other two got nothing for 200 ms, and their pushes took three times as long as the link needed.

**Cause.** The block filled the sender's window until it was overdue, after 100 ms. Only then did the sender notice that it also filled the shared queue, which a pong from any other peer would clear. The pause before such pings is the time since the last piece, so the sender waited for another 100 ms.

**Fix.** The first pings are due 10 ms after the last piece, however late the sender finds the queue full.

**Test.** `SmallestBudget.AFirstBlockThatStallsHoldsAnotherOnlyUntilItIsOverdue`. The seed passes.

**Cost.** None.
