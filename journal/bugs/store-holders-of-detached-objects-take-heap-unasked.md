# The records of detached objects grew with their readers, whatever heap was left
Status: fixed.
Reproducer: none; an independent review of the heap's budget found it.

**How it showed.** A node was filled with 140,000 small detached objects until it refused more. Thirteen other nodes read most of them, and its heap grew from 30 to 44 MiB, which left 4 MiB of its cgroup. More readers would get it killed.

**Cause.** A node is the owner of its detached objects, and listed each node that had a copy. A holder's report could not be refused, since the holder's lease rests on the answer.

**Fix.** The owner may now answer that an object is live and that the copy is *declined*. The reads that wait are served on that word, and the holder evicts the copy as soon as nothing pins it. Cache may be evicted at any time, so no free has to reach it.
No renewal of the lease covers a declined copy, so a later get asks the owner again, and 3b holds. A primary, and what may be an object's last copy, are always recorded. After a loss the owner asks the holders that it has declined to report again.
A node declines when half its heap is used, or for large objects when it would refuse new cache itself. It also refuses new detached objects that it scatters to other nodes, once their records do not fit.

**Test.** `test_readers_of_detached_objects_do_not_make_a_full_node_grow` and `Declined.*`. In the simulator, a third of the owners decline most copies.

**Cost.** While their owner is short of heap, small detached objects are fetched anew at each get. A pushed copy did not stay either, [which is fixed](store-declined-pushes-vanished.md).
A declined copy that a view still pins is unknown to searches until its owner has heard of the loss of another. Protocol: `Confirm` lists declined copies, and `Report` tells cache from primaries.

**Wrong guesses.** The first attempt left 80 bytes for each object's holders, which was enough for only those thirteen. To leave holders unlisted and send each free to every node would take more heap still.
Part of the growth was not the records at all, but [what serving readers takes](store-readers-take-heap-unasked.md).

**Review.** An independent review had eight nodes read, push and pin a full owner's objects, drained one, and freed the objects. No get or adoption gave a freed object, and all stores returned to zero.
[`contains` stayed true](store-declined-copy-is-said-to-be-here.md), which is fixed. The simulator excused the eviction of a copy for ever once it had been declined; now only until it is recorded.
