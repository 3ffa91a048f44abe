# A last copy was evicted while the owner waited for a silent holder

Status: fixed.

**How it showed.** An independent tester of the nodes found it. Two nodes had an object cached, and the first had long been frozen. Its home was killed. The second node read other objects 0.7 of a timeout later, and the object was lost.

**Cause.** An owner promotes one copy at a time, and does not probe nodes for their cache. It waited a whole timeout for the frozen holder, while the other copy stayed evictable.

**Fix.** An owner that has no primary and several holders to choose from probes up to 16 of them as it asks the first. Those that have not answered within a tick are *late*, and a copy on any other is promoted at once.

**Test.** `Refusals.ALastCopyWaitsOnlyATickBehindAnyNumberOfSilentHolders`. The tester's program passes.

**Cost.** Those probes, and a second promotion if the first holder was only slow. A copy can still be evicted in that tick.
