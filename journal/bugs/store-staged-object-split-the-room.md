# Two nodes with cache could not scatter a third of a store to each other

Status: fixed.

**How it showed.** An independent tester of the nodes found it. Each node had 32 MiB of cache in 100 MiB, and scattered 36 MiB to the other. Both raised `StoreFull`.

**Cause.** A staged object is pinned. It lay behind the cache, in the middle of the store, and left two holes that were each too small.

**Fix.** Before an object of an eighth of the store or more is staged, cache is evicted until one stretch would hold two such objects. So the smaller of the two always arrives.

**Test.** `test_nodes_that_have_cache_can_scatter_to_each_other`.

**Cost.** Such a scatter evicts more cache. [Larger objects need a preemption](store-two-large-scatters-deadlock.md).
