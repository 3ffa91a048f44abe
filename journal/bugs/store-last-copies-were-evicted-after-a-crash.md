# Just after a crash, readers and second copies evicted last copies

Status: fixed.

**Found by** an independent tester (a model). [An earlier review](owners-repair-outwaited-an-owner.md) had seen the second copies do so.

**How it showed.** The only primaries of 20 detached objects died with their steward. Two seconds later a reader, or another job's second copies, evicted all the cached survivors, before any heir could promote them (6c).

**Cause.** A node doubted its cache only when an offer said that it followed a loss, and the other job had lost nothing. Readers heeded no doubt at all.

**Fix.** A broken link, or a member that becomes suspect, absent or restarted, begins a doubt. Every eviction of objects or datasets takes copies in doubt last. A paused worker's own node is now asked for its primaries, and one that was draining is not assumed to have them.

**Test.** `test_a_reader_spares_last_copies_before_their_holder_is_down`, `test_a_second_copy_spares_the_last_copies_of_a_frozen_owner` and `GatedBySilence.AReaderEvictsItsCacheLast`.

**Cost.** After each sign of a loss, a node whose store is over a quarter full asks each owner of its cache, and those probe their holders. On a full store, a put's second copy waits for their answers.

**What it does not cover.** A node that had no link to the dead one hears of the loss only when that is suspect, after `0.15 T`.
