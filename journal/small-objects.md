# Millions of small objects get segmented tables and fewer, fuller exchanges

2027-01-04, revisited twice. **Stands.** The goal of 6 s for `crumbs` was never met. [Runs](runs-of-objects.md) came later, and so did [a denser table and larger batches](runs-of-objects.md#a-second-pass-the-table-the-batches-and-the-helpers).

## The problem
`crumbs` scatters and gathers 2 million objects among 600 nodes on one machine, and took 8 s. One driver scattered 205,000 objects a second, against a goal of 500,000.

Large tables also stalled. With 8 million objects on three nodes, one call paused for 617 ms while the owner's hash table doubled, and an object took 275 bytes. The owner's exit then
stopped the nodes for **12 s**, because they freed its copies in hash order, which leaves a hole for nearly every one.

## The options
[The runs](runs/small-objects.md) have the profiles and every variant.

### Tables
`NumberMap` keeps a small table for each run of 26,000 object numbers, and a dead owner's copies go in order, 8,192 at a step. The longest call fell to 28 ms, and a bystander's wait at the owner's exit to 27 ms.
An orphan's copies still went all at once. With 16 million objects, one call took 141 ms on a busy machine, for no cause that we found, and the longest took 13 ms on an idle one.

### `crumbs`
The cost is packets. A run at two thirds of the size sent 2.3 million with data, and as many bare TCP acknowledgements. Three in four belonged to gathers, at about 1.4 objects an exchange.
Tasks gather whatever refs have arrived, so the slower the scatters are, the more and thinner the gathers become: twenty for each task. A reader's window held 80 objects, so it asked 50 peers at once, while a producer's held the objects for 15.

| Option | Result | Kept |
|---|---|---|
| Acknowledgements wait for the next message (56d4263, removed in ad34daa) | 8.25 and 8.82 s, against 7.84 and 8.58 | no |
| Larger windows, longer sleeps, prefetching, another allocator | Within the noise, or worse | no |
| **An exchange with a slow peer takes 64 KiB of the reader's window** | From 7.43 to 7.00 s, and from 5.9 to 4.8 million frames | yes |
| **Scatters go in batches of 1 MiB**, not 4 | 6.61 s, in one run | yes |
| A busy node's heap moves to huge pages | 1 to 2% less CPU time, and no gain on the clock | [removed](removals.md) in c407403 |
| No acknowledgement for small objects | Not built. They are a fifth of the frames, but pins and budget must come back, so a timer would still send over half. We estimate a gain of 2% | |
| A cheaper handshake | Not built. Opening connections is under a tenth of the time | |

### One driver's scatter
The worker and its node took turns. Asking for the next batch's room while writing this one gave 245,000 objects a second. Asking for all batches at once gave 4% more, and can deadlock.
[Send threads](io-threads.md) helped, and were removed.

## The decision
Tables grow and shrink in small steps, and a reader asks fewer peers at once while their answers take over 3 ms. Without that condition, a reader of prompt peers would ask only twelve at a time until it had measured its rate,
which a short gather never does.

These are three interleaved runs on an idle 32-core EPYC. Other changes lie between the two commits.

| | Before (a844a6d) | After (on top of 3592786) | Goal |
|---|---|---|---|
| `plasmid bench job --profile crumbs --mode cold --runs 1 --seed 1`, s | 8.93, 7.86, 8.35 | 7.50, 7.13, 7.82 | 6 |
| its CPU s | 272, 233, 252 | 236, 226, 246 | |
| `plasmid bench objects --cases scatter`, thousands a second | 292, 313, 310 | 321, 316, 312 | 500 |

**Both goals are missed,** and neither of the best single runs recurred. The scatter's gain is within the noise. What remains is a long list of cache misses of under 1% each, and we know of no step that could be removed.
`crumbs` has since become [24% slower](runs/2027-01-05.md), with the removals and the new failure detector.

## Wrong guesses
- **That a third fewer packets in an exchange would be a third fewer in the job.** 400,000 acknowledgements did ride on other messages, and the packets did not fall. Cheaper gathers seem only to become more gathers.
- **That handshakes were the cost.** They were 7 of 157 CPU seconds.
- **That a profile full of cache misses would yield to better use of the cache.** Three such changes gained nothing that we could measure.
- **That whole runs can show a gain of 1%.** Three runs of one binary took 4.30, 4.70 and 4.98 s. Giving different builds to the nodes of *one* run does show it: two halves with the same build differed by 0.2%.
- **That a pool saves memory by finding its slab from an address.** glibc leaves a gap beside every aligned block, so an object took 240 bytes in the nodes, against 162 before. The pool now keeps a pointer.
