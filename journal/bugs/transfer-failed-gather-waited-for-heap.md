# A gather whose objects had all failed waited for heap

Status: fixed.

**How it showed.** At the simulator's seed 6000000190, at commit 9210b348, a get waited on a node with no heap to spare. Its owner was paused, and no `OwnerDied` came within the timeout.

**Cause.** The reads had failed in time. But the call could leave the line only by claiming heap for its views, though it had none to give.

**Fix.** A claim whose objects have all failed asks for no heap.

**Test.** The `scarce-heap` seeds.

**Cost.** None.
