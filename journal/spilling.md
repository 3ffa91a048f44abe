# Spilling, and storage apart from ids

Each choice here was made on paper, and only the winner was built.

**One nameless sparse file**, not a file for each batch. A file for each batch lives until its last object goes, and named
files need cleaning up after `kill -9`. One file has ranges from the store's own allocator, and holes are punched as objects go.

**Peers are served through 16 slots past the end of the store**, not by `sendfile` from the spill file. That would save a copy,
but the node's thread would wait for the disk, and nothing would check the bytes before they left. The slots are in the store's
own mapping, so links and frames did not change at all.

**A write is waited for, and the page cache dropped.** Otherwise a failing disk reports its error after the memory has been
reused, and what was spilled still counts against a cgroup.

**A spilled primary keeps its memory, as cache.** Spilling then only has to make bytes evictable, and an object that has been
read back is never written again. The price is that it takes both memory and disk. With the disk full and the store full of
unspilled primaries, nothing could be read back, so puts leave room for the largest spilled object.

**An adopted copy points at the copy that has the storage**, which outlives its own id if it must. A separate record of storage
for every object would be plainer, but a second allocation for each of millions, for the sake of the few that are adopted.

## Figures
640 MiB through a store of 128 MiB, onto ext4 on a virtual disk, from Python, with a load average near 100. One run each.

| Objects | `put_many` | `stream` on the node | `stream` on a peer | `stats()` meanwhile, 99th percentile |
|---|---|---|---|---|
| 4 KiB | 301 MiB/s | 345 MiB/s | 186 MiB/s | 10 ms |
| 4 MiB | 525 MiB/s | 583 MiB/s | 522 MiB/s | 6 ms |

Adoption, spilling and eras together took a node's private memory from 120 to 151 bytes an object.

They also cost instructions. Under callgrind, for each of 40,000 objects of 1 KB, on a node that puts, frees and scatters, on
the one scattered to, and on one that gathers:

| | Source | Home | Reader |
|---|---|---|---|
| Before | 9,121 | 7,977 | 6,903 |
| With all of this | 9,646 | 8,260 | 7,045 |
| With `Layout` inline for small objects, and the allocator reusing its tree nodes | 8,027 | 7,950 | 6,668 |

The last row also has other changes that were merged meanwhile. Timing the same thing showed nothing but the machine's noise.
