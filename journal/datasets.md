# A dataset is one object mapped over real files, and has no owner

2027-01-04, revisited on 2027-01-05. **Stands,** except that [a put is now a job's object](one-durability-protocol.md), and only a path has a keeper. It replaced [bundles](#the-first-design-bundles).

## The problem
Aligners open an index by name, check its size, and map it. An object is a range of one large file, and no path leads to a range. The lab also runs job after job against the same index, which lives on a shared filesystem.

With bundles, someone had to `plasmid put` the index and carry its ref around, and it ended with the node that put it, even with `--copies 3`. Tools got links into `/proc`, which failed under bubblewrap and cwltool,
and which `cp -r` and `tar` saved as dangling links. Every file took at least 4 MiB of a 64 GiB store.

## The options
### How bytes become files
| Option | What it costs | |
|---|---|---|
| Fetch plain objects, and copy them out | Twice the room while a swarm lasts, so a database of over half the store would not fit. Serving a later node needs room again | Not built |
| FUSE | The page cache is a second copy. It also needs a setuid helper and `/dev/fuse`, which was mode 0600 on our machine | Not built |
| Move an object to a file when it is first opened | A copy, which cannot be made while anyone has a view | Not built |
| A memfd for each file, reached through `/proc` | The problems above | Built first, as bundles |
| An object for each file, hard-linked into a tree | A swarm, a descriptor and an eviction for each file, and a manifest of refs that differs on every holder | Not built |
| **One object, with real files mapped over its room** | A mapping for each file, of the 65,530 that a process may have. No `sendfile`, since a block can span files | Built |

### How nodes find a copy
A dataset's *keeper* is the node that a hash of its name picks to know where it is. Holders could tell the keeper by heartbeats. But a keeper that had just started could not tell "nobody has it" from "nobody has told me yet",
so the first job would wait out a heartbeat, and idle copies would cost traffic for ever.

Instead, a keeper that knows of no copy polls all members. That is 600 small messages for a dataset that is not in use anywhere. It needs no replicated state, so one keeper is enough, and the next in the ranking takes over from nothing.

### Whose word fails a call
At first a node believed its keeper. That is wrong when two nodes cannot talk but both reach the rest, and no fault test made such a cut. With a holder cut off from four of nine nodes, 12 of 40 opens on a node
that reached it raised `ObjectLost`. With the putting node cut off in the same way, 14 of 40 puts with two copies raised `StoreFull`, after up to 6 timeouts.

| Option | What it costs | |
|---|---|---|
| No keepers: every reader polls all members | 600 readers send 360,000 polls, and may form several swarms | Not built |
| Only a reader whose keeper found no copy polls for itself | A put still waits 0.7 timeouts for each chosen node that cannot reach it, and fails if its keeper cannot reach enough nodes | Not built |
| **A keeper's good news is used, and only a node's own poll can fail its call** | Each reader of a lost dataset polls all members. A put with several copies may cost a second poll, when the usual keeper takes over | Built |

So a put or a drain is its own keeper from the start, and chooses only nodes that it can reach. A reader becomes its own keeper when it hears of no copy, or when the named holder is silent for six beats (0.3 timeouts).
All 80 calls above now succeed, each within 0.2 timeouts. Paths are left as they were, since a wrong "nobody has it" costs only a second read of the master copy.

### A crowd shares its census
That rule had a cost that we had not measured. When the only holder paused for 4.5 s, every reader became a keeper and dialed every node. At 4,000 nodes that made 7 million sockets.

| Option | Why not |
|---|---|
| Only a few readers may poll for themselves | Any other that alone reaches the holder gets a false `ObjectLost` |
| A reader polls all only just before it would fail | A pause of 5 s, or a death, still goes all to all |
| **The first four in the ranking poll for everyone, and name the holders and the silent** | Built. A member's "no" is true whoever heard it, so only silence has to be tried again |

These are for 500 processes on ten cores and a file of 1 MiB, one run each. The rows ran in this order on one cluster, so the descriptors add up.

| Open on all nodes | Descriptors on the median node, before | After | CPU seconds on the busiest node, before | After |
|---|--:|--:|--:|--:|
| A path | 41 | 42 | 0.15 | 0.12 |
| A path whose holder pauses | 47 | 48 | 1.02 | 0.28 |
| A put | 52 | 53 | 0.11 | 0.15 |
| A put whose holder pauses | 529 | 93 | 0.70 | 0.36 |

The descriptors are the shared census's gain. The path's CPU time is the keeper's: it made a pass over all members for each message, and within that pass another for each member that waited.
The inner pass has gone, and a keeper of a crowd rests 8 µs for each member between passes.

**The first version failed at 2,000 processes.** A plain open of a path was fine there: 41 descriptors, and 0.75 s on the busiest node. With the pause, the machine reached 3.4 million sockets and the run never ended.
We did not trace it. But a reader whose four delegates were late polled everyone at once, and overload makes them late. Such a reader now polls 16 members, and makes the first that answers a delegate.
It polls four times as many in each beat only while none answers and its own ticks are on time, and otherwise two. So a reader that reaches very few nodes gets its answer late.

With that, 1,000 processes and a paused holder leave the median node 43 descriptors for a path and 70 for a put, and the busiest uses 0.6 s. **2,000 were not run again,** so the fix is not shown at the size that failed.

### How to notice a changed file
Git distrusts a file whose time is as new as its index. That compares two clocks, and a file server does not share ours. The loader instead waits for one tick of the filesystem's clock after its `stat`: 20 ms, or 2 s if times have no fraction.
Every later change then shows in a second `stat`. Files that last changed over five minutes ago need no wait.

## The decision
A dataset is one object, and its room belongs to the dataset layer. The store no longer knows what a file is, and lost its rules for giving, moving, spilling and refilling files. It gained one question: can anyone give back pinned cache?

These are single runs of `plasmid bench datasets`, on 32 cores at a load average of 17 to 41. The ratio is the time until the last command started, less the time to read and hash the files, over the time that one link needs. The goal was 1.3.

| Case | Seconds | Time / wire limit | The same for a plain object | The next job |
|---|---|---|---|---|
| 96 MB to 100 nodes, 100 Mbit/s | 10.06, 10.32, 9.79 | 1.31, 1.34, 1.27 | 1.08 | 0.06 to 0.07 s |
| 3 GB to 4 nodes, 10 Gbit/s | 5.28, 4.45, 4.63 | **1.89, 1.53, 1.62** | 1.09 | 0.06 to 0.09 s |
| 100,000 files of 1 KB to 3 nodes | 2.97 | | | 0.35 s, nearly all `stat` |

The first row includes starting 100 Python processes on one machine, which takes 0.99 s with a dataset of 1 MB.

What it costs:
- **The second row misses the goal.** Files cannot reuse the store's pages, so loading 3 GB takes 1.8 s, where a plain object takes 0.75 to 1.0 s. Several threads brought that down from 2.5 s.
  The swarm starts only once everything is hashed, since a ref covers all of it. Serving blocks while they are still being read would hide the load, and was not built.
- Small files are packed, because mappings are limited, and copied out on arrival. The pack stays so that a full node can still serve it, so their bytes count twice.
- While any member is silent, a first load waits up to 1.5 s for it, and so does a put with several copies.
- Holders of a dataset that was `put` do send heartbeats, every 5 s, since someone must notice a loss, and they must hear of a free.

## The first design: bundles
A ref said that its object was a file. Just before the bytes came, the node mapped a new memfd over the object's extent, and punched out the store's pages. Receiving, hashing, spilling and admission go by offset, so they did not change.
The list of checksums started on a page, so that the file ended where the object did.

A file in `/dev/shm` refused seals (`EPERM`), so a tool could have truncated it under the node. A file's room was not free until a thread had committed the store's pages again. Files were made late, because a gather that does not fit
undoes its reservations, and would have waited for its own refills for ever. To avoid counting descriptors as a second resource, a file took at least 1/16,384 of the store.

We tried three kinds of path, as an ordinary user:

| Path | Result |
|---|---|
| A hard link to an `O_TMPFILE` | A real name. It worked once: after the unlink, a second link gave `ENOENT`. Kept for good, it would hold the memory after `kill -9`. A memfd gave `EXDEV`. |
| A bind mount, in a user namespace | The kernel refused to bind a memfd. Many clusters forbid such namespaces anyway. |
| Symbolic links to `/proc/PID/fd/N` | Chosen then. The directory holds no data. `realpath` gives `/memfd:plasmid (deleted)`, which cannot be opened. |

A shell that waited on a pipe removed the directory, however its maker ended. The runner could have become the command, which passes on signals perfectly, but the paths would then have outlived it for a while.

These are runs of `plasmid bench broadcast --workers 1`, with and without `--file`, on 14 cores of a busy machine:

| Time / wire limit | A plain object | A file |
|---|---|---|
| 48 MB to 60 nodes, 100 Mbit/s | 1.14 | 1.15 |
| 3 GB to 3 nodes, 10 Gbit/s, three runs | 1.15, 1.12, 1.06 | 1.22, 1.14, 1.17 |
| the same, with pages left to be faulted in | | 1.37 |
| the same, with 8 threads to commit them, not 3 | | 1.21 |
| 3 GB to 6 nodes, 10 Gbit/s | 1.12 | 1.45 |

Pages cannot be handed from one file to another, so they were freed and zeroed anew. For 3 GB, punching held up the node for 18 to 34 ms, and three threads then committed the file in 1.0 s, beside the transfer.
That cost a few per cent with cores to spare, and 30% for six nodes on 14 cores.

## Wrong guesses
- **That a holder which missed a free would hear of it,** from its keeper or from a poll. A test froze the only primary and restarted the node that freed the dataset. When that holder was its own keeper, it never asked anyone.
  A keeper now also polls the three nodes that rank after it, every 6 s.
- **That a broken link to a keeper means that it failed.** Two nodes that dial each other at once break one of their links, and a poll makes that likely. Four new nodes then had two keepers, and read the master copy twice, in 23 runs of 40.
  Now only a refused connection or silence passes a node over: 0 of 40.
- **That any change in a fetch's count of bytes is progress.** A failed fetch forgets its blocks, so its reader waited a second time, and heard `ObjectLost` after 1.5 timeouts in 9 runs of 24. Now only growth counts: 0 of 24.
- **That only a keeper's bad news needed checking.** A keeper that kept naming a holder also kept extending the deadline of a reader that could not reach that holder. Checking only after the fetch had failed gave `ObjectLost`
  after up to 1.35 timeouts. The reader now polls a holder while its fetch stands still, and only its own contact extends the deadline: about 0.7 timeouts.
- **That each worker could have a second socket for bundles' descriptors.** Admitting a worker then took two more descriptors, and a test of nodes that are short of them failed. Each `Open` then brought its own socket.
- **That `send_file` could have a default body.** The resident owner's wrapper went without one, and every real open failed. The simulator passed, because its workers did not yet look at the answer.
