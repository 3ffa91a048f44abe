# What a swarm costs, and what made it cheaper

## The problem
The first version ran `wide` cold at 1.50 times the wire limit, with the nodes using 287 CPU seconds. On 48 nodes the same
code gave 1.11, so the algorithm was not the limit: 600 nodes on 32 cores were. `perf` put 80% of a node's time in the
kernel, spread over packets, timers and wakings, and under 3% in hashing.

All figures are single runs of `plasmid bench job --mode cold --runs 1 --seed 1`. Those for 600 or 1,000 nodes are from an
otherwise idle 32-core virtual machine (AMD EPYC). Smaller ones are from a busy machine, where only packet counts and the
nodes' own CPU time mean much. Runs of the same code differ by about 0.05 on `wide`, but by 0.4 on `swarm` cold, so
there only the CPU time tells variants apart. [The baseline](baseline.md) has repeated runs.

## Fewer packets
A capture on one node showed 11 packets leaving for each block.

| Change | Packets a block | Nodes' CPU s, 48 nodes | Kept |
|---|---|---|---|
| none | 11 | 22.7 | |
| a Have waits for the next frame, while pieces are in flight with that peer | 4.3 | 17.5 | yes |
| blocks of 60 KiB, since 64 KiB and a head overflow the kernel's largest packet by 3 KB | 3.6 to 5.1 | not measured | yes |
| also hold a Have for idle neighbours, on a timer | 3.6 | not measured | no |

The spread in the third row is between a swarm that is busy and one that waits for its source, when every Have goes alone.
The timer mends that, but gained nothing at full size.

| At full size | `wide` | Nodes' CPU s | `swarm` | Nodes' CPU s |
|---|---|---|---|---|
| Haves that wait, 64 KiB | 1.32 | 265 | 2.10 | 205 |
| and `SO_RCVLOWAT` set to the rest of the frame | 1.31 | 260 | 1.80 | 185 |
| and 128 KiB | 1.31 | 224 | 1.69 | 176 |
| 60 KiB, reports held back (below) | 1.29 | 242 | | |
| and the timer | 1.29 | 238 | 1.88 | 194 |
| and 120 KiB with `SO_RCVLOWAT` | 1.32 | 212 | 2.14 | 183 |
| timer, 120 KiB, 8 pieces in flight | 1.35 | 208 | | |
| timer, 6 neighbours | 1.31 | 224 | | |
| timer, 20 pieces in flight (24 on `swarm`) | 1.33 | 256 | 1.99 | 201 |

**The wrong guess** was that CPU time would fall with the packets. A third as many packets saved under a fifth of it.
Larger blocks save CPU time and lose as much in a slower start and end.

## Fewer wakings
The clue was that 180 nodes on a machine with idle cores spent more CPU time than 240 on a saturated one (57 s against 37 s).
A node on a 100 Mbit/s link woke some 450 times a second for one event each, with cold caches, though each piece was
queueing for 50 ms anyway. So the node was made to sleep between rounds.

| Sleep | `wide` | Nodes' CPU s | `swarm` | Nodes' CPU s |
|---|---|---|---|---|
| none, but `SCHED_BATCH` | 1.28 | 239 | 1.83 | 192 |
| 5 ms, with over 200 KB in flight | 1.25 | 217 | | |
| 10 ms | 1.25 | 179 | | |
| 10 ms, 18 pieces in flight | 1.38 | 214 | 1.67 | 194 |
| 20 ms, 24 pieces | 1.30 | 148 | | |
| 10 ms, with anything in flight | 1.24 | 160 | | |
| 20 ms, 24 pieces, with anything in flight | | | 1.55 | 151 |

A fixed sleep would ruin fast links and lone gets. `Transfer::time_to_spare` instead takes a third of how long the oldest
piece in flight has waited, at most 128 KiB of the link's time, and at most 10 ms. That is nothing at 10 Gbit/s or on an idle
node, and a worker's request cuts it short. The cost is up to 10 ms at each end for a small remote get on a slow, busy link.

Over three runs this gave 1.27 to 1.31 on `wide`, against 1.24 and 1.25 in single runs of a fixed 10 ms, and the machine used
about 235 CPU s against 203 and 222. So it keeps only part of the gain: it does not sleep after a fresh grant.

`swarm` would like a longer sleep and a deeper window than `wide` does, because there the cores are the limit and not the
links. One set of defaults serves both, and it is `wide`'s.

## Reports compete with the gather
A task's 64 arguments come from about 54 owners, and telling each needs a round, often on a new connection. Holding those
reports for 0.15 timeouts when they are for many owners took `swarm` warm from 1.92 to 1.74, and 57 to 49 CPU s.

## Tried for cold connections, and dropped
`TCP_DEFER_ACCEPT`, with `TCP_QUICKACK` off at both ends, does take four packets out of a handshake. It changed nothing:
`swarm` warm 1.91 without and 1.92 with, `crumbs` 5.79 s both ways.

## Later
The swarm was bound by its uploads: on 180 nodes the median node sent at 98% of its link, the tenth percentile at 77%, and nodes
received at 88%. [An even graph](rings.md) mended that, and let the sleep grow to 20 ms and 512 KiB of the link's time.
That harmed nodes which have a machine to themselves, so now [only a crowded node sleeps](crowding.md).
