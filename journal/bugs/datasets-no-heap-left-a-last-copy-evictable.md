# A dataset's last copy stayed evictable on a node that had no heap for its keeper

Status: fixed.

**How it showed.** It was suspected by reading, and then shown in a test. A node without heap had cached 24 datasets, and was the only one left to be their keeper. Their primaries were lost, and all 24 stayed evictable.

**Cause.** A node without heap [declines to be a keeper](datasets-frees-and-keepers-exhausted-the-heap.md), even its own. Nobody then counted the primaries, so nobody retained or promoted the copy. Its [doubt](datasets-repair-evicts-a-last-copy.md) was dropped too, since nobody could clear it.

**Fix.** Such a node lends itself 16 keepers beyond its heap, and its datasets take turns at them. A doubt lasts until a keeper clears it.

**Test.** `HeaplessReader.KeepsItsLastCopies` and `HeaplessReader.HasItsDoubtsClearedByPrimariesThatAnswer`.

**Cost.** Each turn takes a census and a beat, so such a node checks at most 320 datasets in a timeout. Until its turn a reader can still evict a last copy, but a repair cannot.

**Wrong guess.** That a turn could end with the advice that all primaries exist. The holder's reply then asked for another turn, for ever.
