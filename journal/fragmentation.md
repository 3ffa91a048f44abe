# Large objects are paged, and only small ones move

2027-01-04, revisited on 2027-01-05 and 2027-01-08. **Stands.**

## The problem
After churn, a large object finds enough bytes free but no hole. Version 1 evicted all cache, and then slid unpinned objects together. Nothing moved past a pin, so views of 2% of a store kept out an index of 5%.
Local reads were held up while holes were joined: a small get waited 640 ms behind the move of a 3 GB object. Datasets needed a mover of their own, and three known issues remained.

## The options
### Page large objects, or keep small ones apart
*Paging* maps the whole pages of several holes side by side. *Apart* puts small objects in slabs of 2 MiB, and gives a large one a run of unpinned slabs. A new slab is the least recently used, or else the lowest that is unpinned.

`bench/placement_model.cc` (4ef3508c, removed in fc817d76) races them on generated traffic, not a recording. A store of 16 GiB runs 4,000 tasks, 64 at a time, each with an index of 4.7% and 1,000 arguments of the main job's sizes.
Some of the arguments come from a common pool, by Zipf's law. The first two rows are the real store without its compactor, and the last two are models. Cells are the tasks that could not have their index, and the GB fetched.

| Design | No argument shared | A tenth | Half |
|---|---|---|---|
| One extent | 1,484; 182 | 1,459; 174 | 1,511; 129 |
| **Paged** | 0; 185 | 0; 176 | 4; 131 |
| Apart, least recently used slab | 139; 185 | 429; 176 | 903; 128 |
| Apart, lowest slab | 0; 185 | 0; 177 | 0; 134 |

An index took up to 517, 1,361 and 3,814 extents. The four refusals met a limit of 4,096, which is now 12,288.
The lowest slab comes close, and needs no mappings. But it works by evicting small objects whatever their age. The model also has no primaries, and no time at which small objects fill the store. Either leaves them all over it, which paging does not mind.

### How the rest of the code sees a paged object
- **A list of extents** in grants, frames, hashing, spilling and datasets. Not built. This cost is why version 1 decided against paging.
- **A sparse file,** with holes punched here and new pages committed there. Not built. Workers would need no change, but each large object would wait for the kernel to zero its pages.
- **An alias:** one extent whose offset is beyond the end of the file, where the node has mapped the real ones. Chosen. Transfers and spilling did not change. Only what names the file itself translates: `sendfile`, `pwrite`, locks and punched holes.

## The decision
An object that finds no hole is paged. `plasmid bench memory --cases pins --store 8GiB` gets an index of 403 MB into a store full of cached arguments, 2% of them in use. These are single runs on ten cores of a busy machine. Version 1's design raises `StoreFull` in such a store.

| The store | The get | Evicted, over the index's size | Longest small local get |
|---|---|---|---|
| Empty | 56 ms | 0 | 1.5 ms |
| Arguments last read in order of arrival | 80 ms | 0.84 | 3.4 ms |
| In a random order | 180 ms | 0.90 | 18 ms |

The get that waited 640 ms now waits 5 ms, since nothing moves.

What it costs:
- For 1 GB in 3,700 extents, a reader's first view takes 19 ms, and its first reading 95 ms where the second takes 40.
- A paged draft is private memory, but for its huge pages. Among pins, 1.5 GB took 670 ms to fill instead of 110.
- Each extent that cannot move can waste two pages, which [breaks promise 9c](bugs/store-paged-objects-waste-the-ends-of-pages.md) for the last few percent of a store.
- A 30 GB index among 128,000 evenly scattered pins would need about 8,000 extents, by calculation. A second one beside it would be near the limit.

**The compactor could not go.** Half a store of 1 KB survivors leaves few whole pages, and 9c promises that room. But it now moves only objects of up to 8 MiB, each at a stroke. So no object is ever on its way, nobody waits for one, and the survey, the index by region and the datasets' mover are gone.
It evacuates a copy if a smaller hole fits, and otherwise slides it, which joins the two designs below. For 136,013 small survivors it moved 12, 27 and 144 MiB to give a fifth, a half and all of the free room. For 164 mixed ones it moved 0, 0 and 110.

## The first compactor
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

## Wrong guesses
- **That each copy could afford a second list hook,** for its region. It took a node from about 151 to 172 bytes an object, and failed the test of the memory formula.
- **That mapping is too quick to need steps.** 3,700 extents paused the node for 19 to 31 ms, and to unmap their gigabyte for 17 to 22. In steps, that free takes 3 ms.
- **That a copy may always be evacuated forward.** A pass over the whole store then met it again, and moved three times the survivors' bytes.
- **That the slowest local get measured the node.** It was 50 ms even in an empty store, from [a lost wakeup in the client](bugs/client-spin-misses-its-reply.md).
