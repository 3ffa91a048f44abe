# The main job's calls under uneven and excessive load

2027-01-10. **Stands.** Everything here is encrypted, in jobs with two copies, on real nodes with a network namespace each.
All nodes and workers shared three cores of a machine at a load of 30 to 100, so trust ratios, counts and capped links. The loads came from throwaway scripts, unless a command is named.

| Load | The limit | Before | Now | What is left |
|---|---|---|---|---|
| [A hot home with small partners](#a-hot-home) | The cluster has room six times over | `StoreFull` after 61 s | 1.2 to 1.6 s | |
| [A home with 100 times the bytes](#a-hot-home), calls of 100 | Its incoming link | 1.68 to 1.73 times that | 1.20 to 1.31 | |
| The same, one call for each producer | | 1.49 to 1.56 | 1.36 to 1.43 | No gather starts before the calls end |
| [One object of 200 KB for 150 nodes](#one-small-object-for-every-node), at 100 Mbit/s | 0.13 s, by doubling | 1.1 to 2.3 s | 0.38 to 0.50 s | Sizes under about 137 KB |
| One partition with 100 times the bytes | Its reader's link | 1.21 (worst 1.21) as a shuffle, 1.23 (1.25) with refs | unchanged | It starts when the producers end, after 1.3 of 6.3 s |
| [A million objects a node](#the-count) | | no cliff | | |
| [Reading back what has spilled](#spilling), four tasks | The disk | 0.45 to 0.60 of its rate | 0.86 to 1.21 | A lone task gets 0.41 to 0.49 |
| Another job's gets meanwhile, p99 | 100 ms is the goal | 121 to 194 ms | 40 to 61 ms | A slow disk |

## A hot home
**The false error.** 100 producers each scattered 100 arguments to one home of 512 MiB, among 101 nodes of 24 MiB. [The calls' bookings filled its partners to the last byte](bugs/store-hot-home-fills-its-partners.md).
With room on the partners nothing failed: not with the home 89% full, nor with 32 jobs, nor with a home that spilled to a disk of 30 MB/s.

**The link.** A home sends each object on to a partner, so its outgoing link is as full as its incoming one. Every read from it comes on top. With one copy the job takes 2.03 times the limit, and must.
This is `plasmid bench job --profile wide --nodes 60 --scale 0.02 --arguments 256 --rate 500Mbit --mode warm`, with the homes drawn so that one gets 63% of the bytes. The limit is 4.9 s.

| Seconds | Calls of 100 | One call for each producer |
|---|---|---|
| A home with 256 KiB to give is always asked, until it is found slow | 8.37, 8.45, 8.31 | 7.62, 7.64, 7.37 |
| **A reader spares a home that has four times the mean of what it has lately read** (341ef91b) | 6.50, 6.26, 5.96 | 7.02, 6.97, 6.72 |

An eager gather has a handful of refs and cannot see the skew, so the node remembers it, in `HotHomes`. A word from the holder would be exact, but would come from behind its queue. A bit in the ref would change a stored format. Neither was built.
With one call for each producer, all calls end together, and the eight partners then need 0.6 s for the reads. Receivers share their link evenly, and only [senders order calls](scatter-turns.md).

**Wrong guess: that the home's acks were the cause,** since they queue behind its incoming payload and so slow its forwards. Adding the granted bytes to the sender's window did fill the outgoing link, which had carried 0.36 to 0.48 of 0.5 Gbit/s.
But the job took 7.05 s against 6.97, and at 1 Gbit/s 3.78 against 3.78. Only at 200 Mbit/s did it gain, 8.4 against 9.4 s in one run. It was a one-line experiment, and was not kept.

## One small object for every node
150 nodes at 100 Mbit/s get one object of 200 KB at the same moment. A copy takes 16 ms.

| | Median reader, s | Last reader, s | Copies that the busiest node sent |
|---|---|---|---|
| Referrals to relays, six runs | 0.54 to 0.87 | 1.15 to 2.33 | 71 to 146 |
| No relay gets more readers than the holder has served (f10dc962), two runs | 0.43, 0.44 | 1.41, 1.50 | 86, 132 |
| **Referrals to the object's own swarm** (44e6e481), six runs | 0.24 to 0.40 | 0.38 to 0.50 | 11 to 14 |

An object of 300 KB, which always has a swarm, took 0.38 and 0.49 s. That showed the way. A relay's 64 readers take it a second, and three nodes together sent up to 414 copies where 149 were needed.
Presumably readers take the relay for stalled, and turn to the two holders, who may not refer them again. Smaller shares did not help with that.

A swarm costs each reader several connections. At 1 Gbit/s, where the three cores are the limit, it took 0.26 and 0.35 s against 0.22 and 0.25. So it is used only if the object is half of the holder's repeated reads, and 64 copies exceed 16 windows.
At 25 Gbit/s the last reader has the object after 0.15 s either way. `plasmid bench waits --cases popular --rate 200Mbit --nodes 60` took 1.33, 1.20 and 1.48 s before, and 1.23, 1.46 and 1.26 s after.

## The count
Four nodes with the default heap took objects of 100 bytes, in 32 jobs. This is one run. The costs are the CPU time of all four nodes.

| Copies on each node | 0 | 107,000 | 1,025,000 |
|---|--:|--:|--:|
| Heap for each, bytes | | 172 | 160 |
| Private memory, MiB | 1 | 22 | 212 |
| A single put into a job, µs | 76 | 70 | 69 |
| An object of a scatter of 4,000, µs | 7.6 | 7.0 | 7.5 |
| An object of a gather of 4,000 new ones, µs | 2.1 | 1.9 | 1.7 |
| The same of old ones from all jobs, µs | | 3.4 | 5.0 |
| An object at its job's end, µs | 1.7 | 2.1 | 2.1 |
| The longest wait of `stats()`, ms | 15 | 19 | 25 |

Ending the last 31 jobs at once took 0.8 s. The heap used 156 of its 3,840 MiB. Three seconds after that end it was empty, but its pages had not yet gone back to the kernel.

## Spilling
**The disk's rate.** The disk's thread gave the device 64 reads, waited for the last, and copied them all. Then the node hashed a job's bytes before it ordered the next. Each job for a peer had about 14 reads, and was alone at the device.
This is `plasmid bench spill --encrypt --nodes 1 --store 2GiB`, in three alternated runs, as MB/s read from the disk. The disk's own rate, with 16 readers, varied from 1,100 to 2,100.

| Each row adds to the one above | `--tasks 1` | `--tasks 4` | Four tasks, over the disk's own rate |
|---|---|---|---|
| Before | 427, 609, 645 | 652, 794, 1,059 | 0.52, 0.45, 0.60 |
| Eight batches of 16 reads stay at the device, across jobs (937a9534) | 487, 549, 754 | 859, 927, 1,143 | 0.75, 0.70, 0.62 |
| **The node keeps two jobs at the disk** (f9091a88) | 487, 557, 816 | 1,302, 1,375, 1,776 | 1.21, 0.92, 0.86 |

An earlier pair of runs gave 0.72 and 0.72 before, and 0.96 and 0.73 after. **A lone task misses the goal of 0.8 on this disk.** Of its 14 ms for a gather the disk needs 6. For the rest the task hashes and compares, and has asked for nothing more.

**Other jobs' gets.** Six nodes of 512 MiB hold 1.5 times that, and 24 tasks gather it all. Another job gets four objects of 100 KB that are in memory. Gets of up to 64 KiB always passed, which is why earlier runs saw no wait.
Larger ones stood in the reader's queue for that holder, behind spilled objects. Now a piece says that it came from the disk. Once one has taken 10 ms, that holder's runs move to a lane whose grants are express, and are answered only from memory.
A spilled object is refused at once, and joins the old queue. So it is asked for twice, and has a fetch of its own.

| The gets' p99 while tasks gather, ms, three runs | This disk | Slowed to 125 MB/s |
|---|---|---|
| Before | 121, 194, 164 | 1,039, 227, 924 |
| **With the lane** (bb362dcf) | 40, 47, 61 | 16, 536, 17 |

The tasks took 1.46 to 1.67 s before and 1.38 to 1.51 s after, and on the slow disk 3.0 to 4.0 s against 3.0 to 3.5 s.
The second row is from 44e6e481, so it includes other changes of that hour. A first form chose the lane when a gather began. A gather that had queued before the first slow piece then still waited 455 ms.

**What is left** shows on the slow disk. A get needs room on its own node, and if that must spill first, it waits for the disk: 126 to 128 ms at the p99 while producers write, and 189 ms in a run in which only the reader spilled.
The waits of over 500 ms were not traced. Room that only small calls may take would end the former, and was not built. Objects over 256 KiB and shared swarms [still wait behind the disk](bugs/transfer-slow-disk-holds-up-memory.md).

## The known false errors
- [Single puts that take each other's room](bugs/store-single-puts-book-nothing.md) are outside jobs, so the main job makes none. It was not worked on.
- [A full heap](bugs/store-full-heap-refuses-gets.md) was not reached with the default. With 32 workers a node, each gathering 4,000 objects, no call failed. With `--heap 64MiB`, which is less than the documented sum for that load, all those gathers finished, but another job's calls were refused meanwhile.

## Two goals, measured again
**A drain in many shares.** One node with a core of its own drains 96,000 objects of 1 to 200 KB, 3.6 GB in all, to 32 others. The goal is at most 1.5 times the time in 100 shares. No object of a sample of 4,800 was lost.

| Two copies, three alternated runs | 96 shares | 32,000 shares | Ratio of the medians |
|---|---|---|--:|
| The drain, s | 3.0, 4.1, 4.0 | 4.4, 5.3, 5.2 | 1.3 |
| Its node's CPU, s | 2.6, 3.0, 2.7 | 4.3, 4.9, 5.1 | **1.8** |
| With objects of 1 KB, its node's CPU, one run | 0.6 | 2.4 | **4** |

**We count that as missed.** In 96 shares the takers' two cores were the limit, and on separate machines the draining node's CPU would be. A share costs it about 60 µs.
That profile is flat: `malloc` has a fifth, and no function of ours over 7%. The drain takes a sixth of its 30 s of notice.

**A plain put beside 3,000 living jobs** took 3.7, 5.9 and 5.8 µs of the node's CPU, against 5.8, 4.7 and 5.4 µs beside none. The medians' ratio is 1.06, so the goal of 1.5 is met. The median call took 11 µs in both, and the slowest 1% over 24 µs.
