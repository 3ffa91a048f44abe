# A node forgot a free as soon as another share had one

Status: fixed.

**How it showed.** The fault test once got `ObjectLost` on a node that was cut off, for an object that it had cached, and that had been freed 1.7 s before. The checker was [loosened](../runs/loosened-checks.md#a-freed-object-on-a-node-that-is-cut-off) for it.

**Cause.** The store [keeps tombstones](jobs-cut-off-reader-forgot-a-free.md) in 2,048 places, and chose the place by the owner's id times 1,265. That suits workers, whose ids count up by ones. The ids of shares count up by 256, so the first 64 objects of all shares with the same `copies` had eight places between them.
The run that failed cannot be replayed, so this is its likely cause. With 32 jobs, real nodes show the same error every time.

**Wrong guess.** We first thought that a holder keeps nothing of a free, and meant to add each `Drop` to the share's freed set. A holder sees only some of a share's numbers, so its set would never join into runs, and would grow for as long as the share lives.

**Fix.** The place comes from the top byte of a product, and each of 256 places keeps its eight newest runs. The table has the same size, and keeps at least the last 200 of 100,000 shares' runs. The checker's excuse is gone.

**What remains.** A node that is cut off still says `ObjectLost` if it never had a copy and never heard of the free, or if about 2,000 runs have been freed there since. Nothing on that node could tell.

**Tests.** `Tombstones.OfHundredsOfSharesAreAllKept`, `Tombstones.TheOldestMakeWay` and `test_a_cut_off_reader_remembers_the_frees_of_many_jobs`.
