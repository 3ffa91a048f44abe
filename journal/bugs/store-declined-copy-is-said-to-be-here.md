# `contains` stayed true of a freed object whose copy had been declined
Status: fixed.
Reproducer: none; an independent review of [declined copies](store-holders-of-detached-objects-take-heap-unasked.md) found it.

**How it showed.** A worker kept a view of a detached object whose owner was short of heap. Long after the free, `contains` on its node was still true. A get raised `ObjectFreed`, as it should.

**Cause.** No free reaches a declined copy, and `contains` asks no owner.

**Fix.** Once the owner's last word on it has run out, a declined copy counts as evicted.

**Test.** `Declined.APinnedCopyIsSaidToBeHereOnlyOnTheOwnersWord`.

**Cost.** `contains` can be false of a live object that a view pins, until the next get.
