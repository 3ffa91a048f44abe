# Records of frees, and of other nodes' datasets, got a node killed for lack of memory

Status: fixed.

**How it showed.** By reading the cost of [an earlier fix](datasets-small-ones-exhausted-the-heap.md), and then in two trials with a node in a tight cgroup.
A worker on another node freed 130,000 names in 5 s, and the kernel killed the node. It did so too when the node's heap was full of objects, and two other nodes put some 25,000 datasets.

**Cause.** Neither a free's tombstone nor a keeper asked the heap's budget, and other nodes decide how many there are of each.

**Fix.** Tombstones ask the budget, as reads do for their first MiB and then as new primaries do, and take at most a quarter of the heap. Beyond that the oldest make way.
The node that was asked for a free never forgets it while a member has missed it, and refuses further frees if its heap is used up by those. A free that all have confirmed leaves the schedule at once.
A node without heap declines to become the keeper for a holder at rest, which is then its own keeper. A keeper that a call waits for is never declined.

**Test.** `test_frees_of_datasets_leave_the_heap_to_other_calls`, `ShortHeap.TheOldestFreesAreForgottenButNotOneThatAHolderHasMissed`, `ShortHeap.ANodeWithNoneDeclinesToBeAKeeperAndLostPrimariesAreStillMade`.

**Cost.** A node that is short of heap remembers a free for less than `--orphan-time`, though always the latest 256. That let a holder that was away [keep its copy](datasets-free-forgotten-after-a-restart.md), which has since been fixed.
A dataset's free can raise `StoreFull`, and has then done nothing.
Holders that are their own keepers take more censuses. One that has no heap even to read keeps no count of the primaries meanwhile. `DatasetAdvice` has a new field.

**Wrong guesses.** That the tombstones were all. The node that was asked to free also kept each key in its schedule for ten beats, which took 15 MiB at 30,000 frees a second.

**Review.** Another tester broke the first fix. On nodes whose heaps were full of objects, 256 later frees erased one that a holder had missed, and the dataset came back.
Tombstones had asked only as new primaries do, and a missed one went last, but went. `ShortHeap.FreesAreRememberedThoughNewPrimariesFindNoHeap` and `ShortHeap.AFreeIsRefusedRatherThanOneForgottenThatAHolderHasMissed` show both.
