# A healthy disk was taken for hung while it erased freed objects, or after its node was frozen
Status: fixed.
Reproducer: `store_freeing_spilled_objects_makes_others_lost`

**How it showed.** After many spilled objects were freed, gets of the others raised `ObjectLost`.

**Cause.** All the holes were punched ahead of any later read, and that time was charged to the read. So was the time for which the node itself stood still.

**Fix.** An erasure is a job of at most 32 ranges, with its own answer, and one is queued at a time. A range is given out again only once its erasure is queued. A job is timed by the ticks that the node has lived through.

**Test.** `SpillFiles.AReadWaitsForOnlyAFewErasures`, `SpillFiles.ANodeThatWasFrozenDoesNotBlameItsDisk`.

**Cost.** At the spill limit, a put waits for the erasures that make room for it.

**Review.** An independent review read only parts of the fix. It spilled 170,000 small objects in a tight cgroup, read them from two nodes and freed every second, and found nothing.
