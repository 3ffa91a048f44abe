# A slow reader that loses sixteen cached sources reads the master copy, though a node has it open

Status: open.

**How it shows.** An independent tester had 48 nodes run jobs of 0.6 s on two paths in turn, each with room for one. One more node kept both open throughout, and a reader needed 3 s to fetch either.
With no fault at all, the reader read a master copy again in 4 of 4 runs, after exactly 16 failed fetches in 3.1 to 5.9 s. 22 nodes are enough. That breaks promise 10b. The bytes are right, so the cost is time and load on the filesystem.
It did not show with room for both paths, nor in 300 opens on a fast link. It is not a regression.

**Cause.** A peer's fetch does not keep a cached copy from being evicted, and the keeper names sources in the order in which it heard of them. `FailedSources` has sixteen places, and once they are full it bars every source, tried or not. The keeper then tells the reader to load the path.
[The fix for puts](datasets-evicted-sources-gave-object-lost.md) sends such a reader to a primary or a retained copy, and a path has neither.

**What was tried.** No fix was built. These were considered:
- To forget the failures and start again would leave nothing to end the search when more than sixteen sources answer polls but cannot deliver. An extra read would become a hang.
- To forget only the sources that were evicted would end, but among 48 it finds the open copy by chance, and most likely after more futile fetches than a read of the master costs.
- To prefer a copy that a job has open needs that fact in `DatasetStatus`, and the copies of short jobs are open too. The keeper would have to prefer the one that has been open longest. This is the most promising.
- To count a peer's fetch as a use would let one slow reader keep the room from the jobs of every node that it reads from.

**Test.** `test_a_reader_that_loses_many_sources_does_not_read_a_master_that_is_open`, expected to fail. Its holder opens the path only during the sixteenth fetch. When it opened halfway, the reader often found it in time.
In 3 of 14 runs the reader turned to the master sooner, in the one that was examined after twelve failures. By reading, its census then named only some of the cached copies, and served until the next tick, which that test makes 30 s long.
