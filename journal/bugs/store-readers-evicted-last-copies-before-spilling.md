# A reader evicted possible last copies though it could have spilled

Status: fixed.

**Who found it.** It was suspected by reading, and then shown by a test.

**How it showed.** The home of 20 detached objects was killed. Before an heir could promote their cached copies, a get evicted some, though the node had an empty disk or an unused dataset (6c).

**Cause.** Copies in doubt went last only among cached objects. Datasets and the disk were turned to only when all of those were not enough.

**Fix.** While either has room to give, an eviction [shelters a copy in doubt](../durability.md#room-for-both) instead.

**Test.** `test_a_reader_evicts_last_copies_only_if_there_is_no_other_way`.

**Cost.** After a loss, a reader can wait for the disk where it used to evict. Sheltered copies take up to twice the store's size of the spill file, until their owner answers or ends.

**What it does not cover.** A node that had no link to the dead holder begins to doubt only when that is suspect, after `0.15 T`.
And a get right after the kill still evicted copies in 4 of 48 runs of a new cluster on busy cores, against none of 24 with a pause of 0.7 s. That is not traced. Probably a round of questions had just begun, which puts off the next for up to half a second.
