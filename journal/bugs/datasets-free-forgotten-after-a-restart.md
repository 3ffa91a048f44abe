# A holder that missed a free kept its copy if the free's node restarted and the others were short of heap

Status: fixed.

**How it showed.** It followed from [the bound on remembered frees](datasets-frees-and-keepers-exhausted-the-heap.md), and a unit test confirmed it. A holder was cut off while its dataset was freed. The node that was asked for the free restarted.
The other nodes had forgotten the free, since they were short of heap and at least 256 later frees had come. The holder then kept its copy, and the name could be opened again, against promise 10d.

**Cause.** Only the node that was asked for a free knew who had missed it, and only in memory. The others could not tell that free from those that everybody had heard, and forgot the oldest.
Reading showed a second way to the same end. A keeper that has no heap declines a holder, which then asked only its own successors in the key's ranking, and not the first four.

**Fix.** The first four in the key's ranking are a free's *recorders*. The free's node asks them to pin their tombstones, and releases the pins once every member has confirmed. A pinned tombstone never makes way.
Pins have the same bound as tombstones, and at least 256 are always taken, so the heap stays bounded. A recorder declines any more.
No bounded heap can remember any number of frees. So a free that a recorder has declined waits `0.7 T` for the missing members, and then raises `StoreFull` instead of succeeding. A holder whose keeper declines asks the recorders itself.

**Test.** `MissedFree.OutlastsItsNodesRestartOnShortHeaps`, `MissedFree.OutlastsItsNodesRestartOnFullHeaps`, `MissedFree.IsNoSuccessOnceARecorderHasNoHeapToPinIt`, `MissedFree.IsHeardOfThoughTheKeeperHasRestartedAndDeclines`.
`MissedFree.PinsThatFillAHeapFailNoFreeThatAllHearInTime` guards against false errors.
`ShortHeap.TheOldestFreesAreForgottenButNotOneThatAHolderHasMissed` used to keep all its 2,001 frees from one member, and so demanded that missed frees be forgotten. Now that member misses only the first.
On three real nodes, one of them in a tight cgroup, a dataset came back after 100,000 later frees without the fix, and did not with it. That node's heap was 4.5 MiB, against 3.9 MiB before.

**Cost.** `ForgetDataset` has a new field. `DatasetForgotten` answers it, and `FreeSettled` is new: up to four more messages for each free. One worker on four nodes still frees 15,000 to 18,000 names a second.
While a member is away and a recorder's pins are used up, a free takes `0.7 T` and raises `StoreFull`, though every node that is there drops its copy. That takes 7,000 such frees within `--orphan-time` on a recorder that has no heap for new primaries, or 256 on one that has none for reads.
If the free's node restarts or `FreeSettled` is lost, a pin stays until `--orphan-time`. A recorder that is itself away during a free cannot decline in time, and so counts as one that has not heard of it.

**Options that were not built.** A Bloom filter of frees is smaller, but a false positive would destroy a dataset. A denser list only moves the bound.
