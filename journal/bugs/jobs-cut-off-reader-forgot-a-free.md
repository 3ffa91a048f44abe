# A node that was cut off went from `ObjectFreed` back to `ObjectLost`

Status: fixed.

**How it showed.** [In the fault test](../runs/soak-2.0.md), three gets of freed, detached objects raised `ObjectLost` on nodes that could reach no other. Two of those had said `ObjectFreed` before, and the third was the object's home.

**Cause.** A search learnt of a free only from other nodes, or from a freed set, which only recorders keep.

**Fix.** A search for a job's object ends if the store has its tombstone. A fetch that hears of the free leaves one too.
Tombstones never enter a freed set, so a wrong one could not drop a copy. They make way for newer ones, so a node that is cut off can still call an old free a loss, as promise 7a allows.

**Test.** `CutOffReaders.GoOnCallingFreedWhatTheyHaveHeldOrHeardOf`.
