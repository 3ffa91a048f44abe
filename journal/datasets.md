# A dataset is one object mapped over real files, and has no owner

2027-01-05. This stands. It replaces [files and bundles](files.md).

## The problem
The lab runs job after job against one index on a shared filesystem. With bundles, someone had to `plasmid put` the index and carry its
ref around. The bundle ended with the node that put it, even with `--copies 3`. Tools got links into `/proc`, which failed under bubblewrap and
cwltool, and were saved as dangling links by `cp -r` and `tar`. Every file took at least 4 MiB of a 64 GiB store.

## How bytes become files
| Option | What it costs | |
|---|---|---|
| Fetch plain objects, and copy them out | Twice the room while a swarm lasts, so a database of more than half the store would not fit. Serving a later node needs room again | Not built |
| An object for each file, hard-linked into a tree | A swarm, a descriptor and an eviction for each file, and a manifest of refs that differs on every holder | Not built |
| One object, with the files mapped over its room | A mapping for each file, of the 65,530 that a process may have. No `sendfile`, since a block can span files | Chosen |

The limit on mappings is why small files are packed, and copied out on arrival. The pack stays, so that a full node can still serve the dataset.
That costs small files their bytes a second time.

The room belongs to the dataset layer, and objects only borrow it, as an adopted object does. So the store no longer knows what a file is, and
lost its rules for giving, moving, spilling and refilling files. It gained one question: "can anyone give back pinned cache?"

## How nodes find a copy
Keepers could have been told of every copy by heartbeats. Then a keeper that had just started could not tell "nobody has it" from "nobody has told me
yet", and the first job on a new cluster would wait out a heartbeat. Every cached copy would also cost traffic for as long as it lay idle.

Instead a keeper that knows of no copy polls all members. That is 600 small messages for each dataset that is not in use anywhere, and nothing while
copies of paths lie idle. It needs no replicated state, so one keeper is enough, and the next in the ranking takes over from nothing.
The cost: while any member is silent, a first load waits up to 1.5 s for it, and so does a put with several copies.

Holders of a put do report, primaries every 5 s and cached copies every 20 s, since someone must notice a loss and they must hear of a free.

## Coarse timestamps
Git distrusts a file whose time is as new as its index. That compares two clocks, which a file server does not share with us. The loader instead waits one
tick of the filesystem's clock after its `stat`, which is 20 ms, or 2 s if the times have no fraction. The tick that `stat` saw is then over on any
clock, so every later change shows in the second `stat`. Files that last changed over five minutes ago need no wait.

## What it costs
From `plasmid bench datasets`, on 32 cores that others kept busy (a load average of 17 to 41). Each figure is one run. *Over the limit* is the time until the
last command started, less the time to read and hash the files, over the time that one link needs. The goal was 1.3.

| Case | Seconds | Over the limit | A plain object | Next job |
|---|---|---|---|---|
| 96 MB to 100 nodes, 100 Mbit/s | 10.06, 10.32, 9.79 | 1.31, 1.34, 1.27 | 1.08 | 0.06 to 0.07 s |
| 3 GB to 4 nodes, 10 Gbit/s | 5.28, 4.45, 4.63 | **1.89, 1.53, 1.62** | 1.09 | 0.06 to 0.09 s |
| 100,000 files of 1 KB to 3 nodes | 2.97 | | | 0.35 s, nearly all `stat` |

Starting 100 Python processes on one machine is part of the first row: with a dataset of 1 MB, it takes 0.99 s.

The second row misses the goal. Files cannot reuse the store's pages, so a loader needs 1.8 s for 3 GB where reading into a plain object takes 0.75 to 1.0 s.
Making the pages and the checksums on several threads brought that down from 2.5 s. The swarm starts only when the whole image has been hashed, since
a ref covers all of it. Serving blocks while they are still being read would hide the load, and was not built.

## Wrong guesses
- We expected a holder that missed a free to hear of it from its keeper, or from the census that its missing fellows would cause. A test froze the only
  primary and restarted the node that freed it. When that holder was its own keeper, nothing was missing and it never asked anyone. A keeper now also
  polls the three nodes that rank after it, every 6 s.
- We took a broken link to a keeper for its failure, and moved on to the next at once. But two nodes that dial each other at the same moment break one of
  their two links, and a census makes that likely. Four new nodes then had two keepers, and read the master copy twice, in 23 runs of 40. Now only a refused
  connection or silence passes a node over, and a broken link just has its questions asked again: 0 of 40.
- Any change in a fetch's count of bytes was taken for progress. A fetch that fails forgets its blocks, so its reader then waited a second time, and
  heard `ObjectLost` after 1.5 timeouts in 9 runs of 24. Now only growth counts: 0 of 24.
