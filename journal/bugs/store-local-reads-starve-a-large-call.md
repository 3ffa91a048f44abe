# Brief local reads passed a closed gate, so their pins never drained
Status: fixed.
Reproducer: `store_small_local_reads_starve_a_large_get`

**How it showed.** A large get raised `StoreFull` in a store that was three quarters empty.

**Cause.** A get of objects that were all in memory never queued, and its pins cut the store into stretches that were too short.

**Fix.** Such a get takes its turn, unless all its objects are pinned already and no holes are being joined. When the pins have drained, the gate stays closed for a new survey.

**Test.** `test_brief_local_reads_do_not_starve_a_large_put`.

**Cost.** Speed: a local get can wait while room is being made for an earlier call.

**Review.** An independent review starved a put with readers of one object, whose pins overlap: see store-hot-object-blocks-compaction.md.
