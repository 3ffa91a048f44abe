# Fragmentation

## The problem
After churn, a few long-lived primaries are spread over the store, and a large object finds its bytes free but no hole. Cache
could already be evicted out of the way. Primaries could not.

## The choice
| | Moving unpinned objects | Mapping scattered pages |
|---|---|---|
| Costs when all is well | nothing | an object is a list of ranges, in the allocator, grants, frames and drafts |
| Costs when it is needed | a survey, and a copy of what is in the way | an `mmap` a range in each reader, of 65,530 allowed; huge pages lost |
| Pinned objects in the way | block it | do not matter |
| Survivors smaller than a page | do not matter | each wastes the rest of its page |

Mapping was not built, so the right-hand column is reasoning, not measurement. Two ways of moving were, and are raced below.
Mapping would be the better answer if many long-lived views were scattered over a store.

An index of copies by offset would spare the survey, but every put and free would pay for it. So there is none.

## The first compactor
A store of 1 GiB was filled, nine objects in ten were freed, and one `create` asked for all the rest. Load average near 100.

| Survivors | Moved | The call took | Longest pause of the node |
|---|---|---|---|
| 100 of 1 MiB | 99 MiB | 37 ms | 17 ms |
| 100,000 of 1 KiB | 97 MiB | 227 ms | 227 ms |

The pause grew with the number of unpinned objects, and one object was moved in one go, however large.

## In steps
A survey that is spread over many steps needs to find copies by address. I first gave each copy a second hook, for a list in
each region of the store. That took a node from about 151 to 172 bytes an object, and failed the test of the formula. Now the
hook that an unpinned copy has anyway is moved to such a list when compaction begins, which loses only their order of age.

## Sliding against evacuation
The rival (25f412a, removed in f4d96e7) fences off the window with the fewest bytes in use, and copies those out to holes
elsewhere. `plasmid bench memory --cases fragments`: uneven churn leaves half of 256 MiB to survivors, and then objects
ask, one after another, for a share of the rest. One run each, side by side on 14 cores.

| Survivors | Share | Sliding: MiB moved, ms, longest pause | Evacuation |
|---|---|---|---|
| 136,013 of about 1 KB | a fifth | 15, 171, 11 | 11, 123, 53 |
| | half | 67, 244, 15 | 34, 195, 96 |
| | all | 144, 371, 15 | **StoreFull**, after moving 150 |
| 164 of 1 KiB to 8 MiB | a fifth | 8, 4, 2 | 8, 4, 2 |
| | half | 53, 21, 4 | 36, 10, 9 |
| | all | 134, 54, 5 | 93, 25, 17 |

Evacuation moves as little as half as much, and is up to twice as quick. But it needs holes that take what it moves, so it cannot keep the promise that an object
fits whenever the bytes are there, and sliding would have to stay behind it. One mechanism won over two. Its pauses are not
its fault: it fenced its window in one go.

In steps of 32 MiB, sliding's longest pauses were 31 and 15 ms, and 94 and 22 at a load average near 60. So the steps are 8 MiB.

## What is left
Nothing is moved past a pin, even where a hole beyond it would take it. So a few long-held views, well spread, can keep out an
object of a fifth of the store; the fault test has seen that. Only mapping would cure it.

## Revisited on 2027-01-05: a read waits for a move
**The problem.** Pinning an object in mid-move finished the move at once. For 3 GB that stalled the whole node for 488 ms.

A move cannot be called off, since its source and its target overlap. Reading each block from wherever it lies would pin both places, and hold
the move up for as long as readers kept coming. So a worker's read, a peer's grant or a push now waits, and the move goes on in its steps of 8 MiB whether or not the request that
began it is still there. The longest pause in the same probe is 3 ms. Freeing a moving object ends its move without copying the rest.
