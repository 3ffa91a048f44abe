# A cgroup of the documented size refused the last eighth of its objects
Status: fixed.
Reproducer: none; an independent review of the heap's budget found it.

**How it showed.** With 170 bytes for each of 2 million arguments, as docs/memory.md asks, 268,416 of them got `StoreFull`.

**Cause.** An object takes 151 bytes, and new primaries left a quarter of the heap unused. That quarter also covered, by luck, the holes that frees leave and the lists of a drain.

**Fix.** Primaries leave 4 MiB and a thirty-second, and 80 bytes for each detached object. Cache is evicted while a quarter is left, and also for its slabs when the heap is out. Holes are recorded in half the space, and have a share of their own that no call can take. A drain names at most 131,072 primaries at a poll, and sizes its list of copies once.

**Test.** `test_the_documented_size_holds_its_objects_and_the_holes_between_them`, `Heap.CacheLeavesAQuarterForCallsAndGoesWhenTheHeapIsOut`, `Heap.ADrainListsOnlySomeOfItsPrimariesAtOnce`.

**Cost.** A node that is filled with objects until it refuses has less left for calls, so only smaller ones fit then. The kernel's figures are read for each 8 MiB that is taken, instead of 64.

**Wrong guesses.** With the smaller share alone, the drain of a node that was full of 1.3 million objects got it killed, and cache took the heap that arriving pushes needed, so that they stood still.

**Review.** An independent review saw both unit tests fail with their fixes taken out. It gave full nodes 24 large gets at once, 12 remote readers, and pushes and scatters from 8 nodes, and none was killed. [A large free](store-large-free-gets-its-node-killed.md) did kill one.
