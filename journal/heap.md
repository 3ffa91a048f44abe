# The heap has a fixed size, and malloc counts it

2027-01-08. **Stands.**

## The problem
A node's records of objects and calls are private memory, and the kernel does not refuse that: it kills the process. Version 1.1 read `/proc` and the cgroup every 200 ms, and let work have what seemed free.
So nobody could say at the start how much memory a node would take, and the limit moved with everything else in the cgroup. Cached inodes looked used, and the pages that a dataset had given up looked free.
Each such case got a rule: debts, slack that calls could borrow, a flag for the reading of a manifest, a removal that waited for the heap. 42 of the first 510 recorded bugs were about the heap or long calls (model-labelled).

## The options
| | What it sees | Why not |
|---|---|---|
| Sample the kernel (until 095eb1ec) | Resident memory, and the neighbours' | Above |
| Each structure reports its size | What somebody remembered to report | Not built. Dozens of structures, and each new one is a chance to forget |
| Count in `operator new` | All C++ | Not built. It misses OpenSSL's buffers and the pools' aligned slabs |
| **Count in `malloc`** | Every block of the process | Chosen |
| An arena of fixed size | Pages, exactly | Not built. An allocation that fails cannot be undone halfway through a message, so work must still ask first, and the arena would only add a way to crash |

## The decision
`--heap` is fixed at the start. The program defines `malloc` and its kin, which count each block and call glibc's. The node's first thread has counters of its own, so it needs no locked instruction.
Work still asks before it begins, with an estimate, which stands in for the count until the round of the loop ends.

A count is not resident memory, since glibc keeps freed pages. So the node also counts the bytes freed since its last `malloc_trim`, assumes that none was used again, and trims before those and the live bytes could pass `--heap`.

A `--heap` that is given is committed at the start, as the store is, and such a node reads nothing from the kernel about its heap until [a block fits none of its gaps](bugs/store-heap-outgrows-its-size.md).
The default is a ceiling of gigabytes, which cannot be committed. So that node looks at its cgroup whenever the heap is about to pass what it has last been found to have. No timer is involved.
Seals of drafts still compare readings of the free memory, since nothing else tells whether a device holds the old pages.

`plasmid bench records` puts a node in a cgroup of the documented size, fills it with objects of 64 bytes, reads them all with four workers, and frees every second one. The peak is the kernel's. These are single runs.

| Objects | Heap for each | Store | The cgroup's limit | Its peak |
|---|---|---|---|---|
| 107,000 primaries and 107,000 cached | 129 bytes | 14 MiB | 89 MiB | 52 MiB |
| 5 million primaries | 125 bytes | 306 MiB | 1,138 MiB | 948 MiB |

The fixed reserve also pays for watching the first 150 or more objects of pushes that wait for heap. Without that, 9 of 6,302 seeds of `scarce-heap-pushes` gave a late error. With it 1 of 9,000 did, from a scatter that went on after its first message had been refused.

## Wrong guesses
- **That a fixed size is enough** (67a6cc11). A neighbour that overruns is killed in the node's place. But one that has ended can leave files in tmpfs or unwritten inodes, and a test of the latter lost its node once. Memory that is not committed is not the node's.
- **That 170 bytes an object holds cached copies too.** Cache gives way with a quarter of the heap left, so without the documented room for the gets themselves, the first row held only 142,000.
- **That nobody raises a running node's limit.** An older reproducer does, and 179 of its 200 gathers were refused. So a default heap takes a new size when its look finds a new limit.

## Where a committed heap ends
The commitment first ended with the block that had touched the pages. `test_cached_inodes_leave_the_heap_its_room` then failed 13 of 48 runs, probably because another thread had allocated behind that block, and the reuse of its memory passed for growth.
With the break as the end, 47 of 48 runs passed, and one gave no result.
