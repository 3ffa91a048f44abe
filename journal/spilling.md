# Primaries spill to one nameless sparse file, and peers are served from it without using the store

2027-01-04. **Stands.**

## The problem
A primary copy may never be evicted, so a store that fills with primaries must refuse puts or use the disk. Ray's users report spill files that fill their disks, and objects that were spilled while cache could have been evicted.
A full node must also go on serving its peers.

## The options
Each choice was made by reasoning, and only the winner was built.

| Chosen | Rejected | Why |
|---|---|---|
| One nameless sparse file, with ranges from the store's allocator and holes punched as objects go | A file for each batch | Such a file lives until its last object goes, and named files need cleaning up after `kill -9` |
| Peers are served through 16 buffers past the end of the store | `sendfile` from the spill file | It would save a copy, but the node's thread would wait for the disk, and nothing would check the bytes. The buffers are in the store's mapping, so links and frames did not change |
| Each write is waited for, and its page cache dropped | Buffered writes | A failing disk would report its error after the memory had been reused, and the page cache still counts against a cgroup |
| A spilled primary keeps its memory, as cache | Freeing it at once | Spilling only has to make bytes evictable, and an object that was read back is never written again |
| An adopted copy points at the copy that has the storage, which outlives its own id if it must | A separate record of storage for every object | That is plainer, but a second allocation for each of millions, for the few that are adopted |

## The decision
We built the first column. These are single runs of 640 MiB through a store of 128 MiB, from Python, onto ext4 on a virtual disk, at a load average near 100:

| Objects | `put_many` | `stream` on the node | `stream` on a peer | p99 of `stats()` meanwhile |
|---|---|---|---|---|
| 4 KiB | 301 MiB/s | 345 MiB/s | 186 MiB/s | 10 ms |
| 4 MiB | 525 MiB/s | 583 MiB/s | 522 MiB/s | 6 ms |

A spilled object can take both memory and disk. Adoption, spilling and [admission's](admission.md) timestamps together took a node's private memory from 120 to 151 bytes an object.

They also cost instructions, which we counted with callgrind because timing showed only the machine's noise. The figures are for each of 40,000 objects of 1 KB. The last row includes other changes that were merged meanwhile.

| Instructions an object | The node that puts, frees and scatters | The destination | A node that gathers |
|---|---|---|---|
| Before | 9,121 | 7,977 | 6,903 |
| With all of this | 9,646 | 8,260 | 7,045 |
| With `Layout` inline for small objects, and the allocator reusing its tree nodes | 8,027 | 7,950 | 6,668 |

## Keeping the disk busy
An independent tester (a model) found that writes got 0.3 to 0.75 of the disk's rate, and reads 0.4. Two nodes of 256 MiB then took four times their size in objects of 1 to 200 KB, and read them back at random.
These are three interleaved runs on a busy machine, whose disk itself wrote between 290 and 1,060 MB/s.

| MB/s | Writes | Reads |
|---|--:|--:|
| Before | 416, 415, 373 | 266, 280, 254 |
| A store of 128 MiB or more writes ahead for half a second after it has lacked room, and each MiB goes to the device while the next is copied | 483, 576, 509 | |
| The disk's thread also prefetches all the reads that wait (the commit "Keep the spill disk busy") | | 271, 248, 276 |

The first two changes were measured only together. The prefetch gained nothing and was removed: a node's own readers share one job at a time, so few reads wait. Reads from several peers were too noisy to judge.
Another job's gets of objects in memory had a p99 of 11 to 18 ms throughout, so the waits of seconds that the tester saw were not reproduced.

## Syncs, and the page cache
`plasmid bench spill` gives each step's traffic on the disk over the disk's own rate, which it measures just before: direct writes in order with one sync, and 16 direct readers of the same sizes at random.
A loop in C showed where the rest went, on a busy machine's virtual disk, in two runs:

| | MB/s | CPU seconds a GB |
|---|--:|--:|
| Buffered writes, with a sync for each 8 MiB, as we had | 306, 292 | 0.86 |
| The same for each 32 MiB | 627, 718 | 0.77 |
| Direct writes, with a sync for each 32 MiB | 819, 738 | 0.08 |
| Direct writes and one sync | 1,065, 875 | 0.13 |
| Random reads through the page cache, 128 announced at a time, as we had | 180, 197 | 1.8 |
| Direct reads, 128 at the device at once | 511, 518 | 0.29 |

So a write now doubles, up to 128 MiB or a sixteenth of the store, while it takes under 100 ms and no read waits behind it. On four busy cores that took one node from 165 and 186 MB/s to 326 and 339.
Reads are direct, and go to the device 64 at a time through Linux's AIO. Container runtimes often forbid `io_uring`.

We also wrote directly, 4 MiB at a time from a buffer (the commit "Write long runs of spilled bytes past the page cache too"). It lost, presumably because the device rested while each buffer was filled.
These are three alternated runs on 32 idle cores, with copies of 1.5 times the stores. That machine's disk syncs quickly.

| On the disk, MB/s | Before | Longer and direct writes, direct reads | The disk's own |
|---|--:|--:|--:|
| One node of 4 GiB writes | 1,198, 1,157, 1,426 | 1,186, 994, 1,220 | 1,490 to 1,890 |
| Three of 1 GiB write, with two copies | 2,089, 1,855, 1,621 | 1,242, 1,168, 1,372 | 1,260 to 1,800 |
| One node reads | 404, 428, 445 | 452, 442, 536 | 620 to 760 |
| Three read | 720, 719, 749 | 703, 875, 898 | 600 to 690 |

What stands, longer writes through the page cache, was not timed on that machine.
A lone node's reader checks each gather before it asks for the next, and the disk rests meanwhile. Another job's gets of four small objects had a p99 under 6 ms in every run, and under 55 ms on the busy machine.
[Later work](limits.md#spilling) keeps reads at the device, and lets larger gets from memory pass them.

## Wrong guesses
None of the five choices was reversed, but two needed more care than we gave them at first.
- With the disk full, and the store full of unspilled primaries, nothing could be read back. Puts now leave room for the largest spilled object.
- A copy in both memory and the file can be damaged in either. That gave [several bugs](runs/bugs-found.md#spilling-and-damaged-copies).
