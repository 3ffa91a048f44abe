# Unpinned objects are slid together, in steps of 8 MiB

2027-01-04, revisited on 2027-01-05. **Stands.**

## The problem
After churn, a few long-lived primaries are spread over the store, and a large object finds enough bytes free but no hole. Cache can be evicted out of the way, but primaries cannot.

## The options
### Move objects, or map scattered pages
Mapping was not built, so its column is reasoning. It would be the better answer if many long-lived views were scattered over a store.

| | Moving unpinned objects | Mapping scattered pages |
|---|---|---|
| Costs when all is well | nothing | an object is a list of ranges, in the allocator, grants, frames and drafts |
| Costs when it is needed | a survey, and a copy of what is in the way | an `mmap` a range in each reader, of 65,530 allowed; huge pages lost |
| Pinned objects in the way | block it | do not matter |
| Survivors smaller than a page | do not matter | each wastes the rest of its page |

### In one go, or in steps
The first compactor's pause grew with the number of unpinned objects, and it moved each object whole. We filled a store of 1 GiB, freed nine objects in ten, and asked for all the rest, at a load average near 100:

| Survivors | Moved | The call took | Longest pause of the node |
|---|---|---|---|
| 100 of 1 MiB | 99 MiB | 37 ms | 17 ms |
| 100,000 of 1 KiB | 97 MiB | 227 ms | 227 ms |

With steps of 32 MiB, the longest pauses were 31 and 15 ms, and 94 and 22 ms at a load average near 60. So the steps are 8 MiB.

### Slide, or evacuate
Evacuation (25f412a, removed in f4d96e7) fences off the range with the fewest bytes in use, and copies those to holes elsewhere. In `plasmid bench memory --cases fragments`, uneven churn leaves half of 256 MiB to survivors,
and objects then ask, one after another, for a share of the rest. These are single runs, side by side on 14 cores.

| Survivors | Share asked for | Sliding: MiB moved, ms in all, longest pause in ms | Evacuation: the same |
|---|---|---|---|
| 136,013 of about 1 KB | a fifth | 15, 171, 11 | 11, 123, 53 |
| | half | 67, 244, 15 | 34, 195, 96 |
| | all | 144, 371, 15 | **StoreFull**, after moving 150 |
| 164 of 1 KiB to 8 MiB | a fifth | 8, 4, 2 | 8, 4, 2 |
| | half | 53, 21, 4 | 36, 10, 9 |
| | all | 134, 54, 5 | 93, 25, 17 |

Evacuation moves as little as half as much, and is up to twice as quick. Its long pauses come only from fencing its range in one go. But it needs holes for what it moves, so it cannot promise that an object fits whenever the bytes are free.

## The decision
Sliding alone, since it would have had to stay behind evacuation anyway. There is no index of copies by offset, for which every put and free would pay. Instead, compaction begins by moving each unpinned copy to a list for its region,
which loses only their order of age.

Nothing is moved past a pin, even where a hole beyond it would do. So a few long-held views, well spread, can keep out an object of a fifth of the store, and the fault test has seen that. Only mapping would cure it.

## Revisited: a read waits for a move
Pinning an object in mid-move finished the move at once, which for 3 GB stalled the node for 488 ms. A move cannot be called off, since its source and target overlap. Reading each block from wherever it lies would pin both places,
and hold up the move for as long as readers kept coming.

So a read, a grant or a push now waits, and the move goes on in its steps even if the request that began it has gone. The longest pause in the same test is 3 ms. Freeing a moving object ends its move without copying the rest.

## Wrong guesses
- **That each copy could afford a second list hook,** for its region. It took a node from about 151 to 172 bytes an object, and failed the test of the memory formula.
