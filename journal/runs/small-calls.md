# Runs: small calls

These belong to [the record on small calls](../small-calls.md). Allotments, their mapping and hatches have since been [removed](../removals.md).

## Spinning, in whole jobs
| `plasmid bench job` | Spinning | None |
|---|---|---|
| `--profile wide --nodes 100 --jobs 8 --scale 0.4 --mode cold`, CPU s | 21.3, 21.5 | 23.9, 22.7 |
| `--profile crumbs --nodes 120 --mode cold`, s | 3.24 | 3.32 |
| `--profile rack --nodes 8 --scale 0.6 --mode warm`, over the limit | 1.14 | 1.17 |

## How allotments worked
- The node read its ledgers whenever a message came, since nobody can see an object without one. So there was no ring and no doorbell, and a full ledger ended the allotment.
- It took 16 puts in 100 ms to ask for one. The put that asked went the long way, as did any that failed.
- Messages alone could not take room back from a frozen worker. That needs a word which both sides can swap.
- Bytes went by `pwritev`, so that no writable mapping covered a sealed object. 64 workers spent 40% of their time on the file's lock, and put more than one worker but less than four.
- A dead node was noticed at once, for the price of one `poll`.

The simulator let time pass between claim, write and seal, and caught three planted bugs within 62 seeds.

## Batches
nanobind's table of instances was a quarter of a reader's time, so `Ref` and a view's `Pin` became plain Python types. The garbage collector is paused while a list of views is made, `bytes` need no `Py_buffer`,
and small objects are prefetched ahead of hashing. `crumbs` on 120 nodes went from 3.64 s to 3.24 (medians of three; the worst run got worse). A free of objects that are only on their owner's node became one trip instead of three: 9 µs instead of 21.

The rest waits on memory, and varies with the machine's load. Medians of `put_many` ran from 25 to 54 ms, and of `get_many` from 62 to 140, where the old code gave 41 to 63 and 74 to 191. Neither goal was safely met on that machine.

## Against Ray 2.61, with allotments
`plasmid bench calls --runs 3 --threads 1 16 --workers 4 --against ray`, at one of the machine's slower times:

| | Plasmid | Ray | Times faster | Goal |
|---|---|---|---|---|
| put | 3.1 µs | 687 µs | 220 | 30 |
| local get | 9.2 µs | 103 µs | 11 | 5 |
| remote get | 42 µs | 5.7 ms | 136 | 20 |
| the same three, after a pause | 30, 156, 475 µs | 954, 491, 6,509 µs | 31, 3.1, 14 | |
| `put_many` | 39 ms | 14.3 s | 371 | 200 |
| remote `get_many` | 90 ms | 16.7 s | 185 | 200 |
| releasing those views | 9.7 ms | 3.4 ms | 0.35 | |

## Sixty-four workers on one node
On 14 cores of a noisy machine, 4, 12 and 64 workers put 329,000, 172,000 and 73,000 objects a second. That was a convoy on the lock that each `pwritev` takes on the store's file. Every get also cost the node's one
thread two system calls, and a share of a third.

| Option for puts | Verdict |
|---|---|
| The bytes go in the ledger, and the node copies them | Not built: a second copy, on the one thread, and megabytes a worker outside the store |
| A writable mapping of the whole store | Not built: any stray pointer in any worker could reach any object |
| A writable mapping of the allotment's own pages | Built in d4cf8cd |

A file for each worker would also have avoided the lock. No caller was given an address in the mapping, and a forked child did not inherit it, so promise 1d held. But for 50 ms, a stray write could land in up to 4 MiB of the store.
So only a fast run of puts had a mapping.

A hatch needed no doorbell, since its reader closed it before sleeping. With the first version, 64 workers made 144,000, 288,000, 610,000 and 468,000 gets a second, and 4 made 451,000 and 712,000.
Two fifths of the node's time was cache misses on lines that workers had written, so it then prefetched them all.

These are interleaved runs of `plasmid bench calls --runs 1 --calls 1000000 --threads 1 16 --workers 4 64` on an idle 32-core Xeon virtual machine. Other changes lie between the two commits.

| Thousands a second | Before (906410b) | With the mapping and hatches |
|---|---|---|
| puts, 1 thread | 316, 221, 141 | 261, 318, 339 |
| 16 threads | 154, 188, 161 | 249, 253, 209 |
| 4 workers | 560, 571, 294 | 847, 905, 820 |
| 64 workers | 354, 350, 202 | 1,149, 1,494, 825 |
| gets, 1 thread | 39, 81, 22 | 220, 305, 174 |
| 16 threads | 43, 76, 40 | 230, 194, 198 |
| 4 workers | 73, 223, 131 | 758, 612, 554 |
| 64 workers | 171, 169, 38 | 798, 732, 658 |

| µs | Before (906410b) | With the mapping and hatches |
|---|---|---|
| local get | 9.4, 10.8, 14.6 | 4.2, 6.0, 4.1 |
| put after a pause | 43, 43, 64 | 62, 49, 44 |
| local get after a pause | 193, 205, 360 | 258, 150, 241 |
| remote get after a pause | 484, 351, 538 | 477, 482, 479 |
| `put_many` of 20,000, ms | 37, 50, 39 | 54, 57, 41 |
| remote `get_many`, ms | 175, 110, 121 | 116, 157, 180 |

A later run of 6b074dc had 1,005,000 and 1,838,000 puts a second, and 729,000 and 675,000 gets, for 4 and 64 workers. In three more pairs with `--runs 5`, `put_many` took 37, 47 and 36 ms before and 41, 37 and 35 after.
`get_many` took 100, 126 and 151 ms before, and 104, 90 and 92 after.

The convoy was gone, but 64 workers got no more than 4 did, since one thread still answered every get. Python threads gained nothing from each other, because these calls keep the GIL.
A call after a pause was no faster: it wakes one to three processors, and nothing may spin while idle.
