# A spill disk that hung held up objects that were in memory

Status: fixed.

**How it showed.** An independent review saw it by reading, and a second reproduced it. A node's disk hangs while it pushes a spilled object to a peer. That peer then gets an object of 2 MiB that the node has in memory, and has not got it after twice `--timeout`. Promise 9g says of a copy that cannot be read that other objects are not affected.

**Cause.** A peer's grants are answered in order, and the sender waited while the first one's block was read from disk. The reader then took the peer for stalled, and granted it nothing more. That lasted until the disk was taken to have failed, after the longer of `--timeout` and `--full-timeout`.

**Fix.** Once one job of the disk has lasted a tick, the sender gives back each grant that needs the disk, as `kDelayed`. The reader looks for another holder, and asks again after two ticks. A swarm that only waits gives up its place among the 128 for its holder, if another needs it. A stall wastes the reads that were under way, so the next stall takes twice as long to declare as the last one lasted, until the disk has been quick for a timeout. A slow disk therefore gets its reads through.

**Test.** `test_a_disk_that_hangs_delays_no_object_that_is_in_memory`, `test_reads_that_wait_for_a_hung_disk_hold_up_no_other_and_end_when_it_recovers`, and the unit tests `StalledDisk.*` and `DelayedRead.*`.

**Cost.** One new answer to a grant. Objects in memory still wait for up to three ticks when a hang begins, and longer if it comes within a timeout of another. After a stall, a read of a spilled object resumes up to two ticks late.

**Wrong guesses.** That pieces from memory need only overtake the waiting grants. Those grants would keep the reader's credit, and enough of them would take it all.

**Review.** An independent review gave a disk jobs of 2 to 60 ticks, under gathers, single gets, pushes and scatters at once. No read failed with an error of the store. At 1.5 s a job, a gather of 60 objects passed its own limit of 100 s; with 12 objects the run took 31 s, against 30 s without this fix. A disk that is [slow, or hangs again](transfer-slow-disk-holds-up-memory.md), still delays objects in memory.
