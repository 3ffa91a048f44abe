# A steward that was short of heap kept every drain from evicting its job's cache

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** With a steward's heap 54% full, SIGTERM on another node lost 23 of 24 results, though the others had 357 MiB of cache.

**Cause.** A steward that has declined to record a holder's copy does not answer that holder's `CheckHolders`, so its cache stayed in doubt.

**Fix.** The other holders now answer in a silent steward's place. That alone failed: each new offer of the drain told of a loss again, which voided their answers. A drain now tells each taker once.

**Test.** `test_a_steward_that_is_short_of_heap_blocks_no_drain`.

**Cost.** Such a drain waits until the takers have passed over the steward.
