# Many small datasets got their node killed for lack of memory

Status: fixed.

**How it showed.** An independent tester of the commands found it. A node's cgroup had 16 MiB more than the documents ask for. Jobs each opened one small file, and at about 26,500 datasets the kernel killed the node, with its store half empty.

**Cause.** Each dataset takes 3.5 to 4.3 KB of heap, and nothing asked the heap's budget for that.

**Fix.** An image asks the budget for 5 KiB when it takes its room: as a cached copy does if it is a path's, and otherwise as a new primary does. Any call that waits for heap now has unused datasets evicted, the oldest first.

**Test.** `DatasetHeap.CachedDatasetsGiveWayToNewOnes`, `DatasetHeap.APutIsRefusedAndTheOthersCanStillBeOpened`.

**Cost.** A node whose heap is full evicts even a large dataset for the sake of its few records, and refuses new datasets with `StoreFull`.
A keeper's record of another node's dataset, and the 150 bytes that each free leaves for `--orphan-time`, were still taken without asking, which was [a bug of its own](datasets-frees-and-keepers-exhausted-the-heap.md).
