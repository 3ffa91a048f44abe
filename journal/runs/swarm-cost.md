# Runs: packets, wakeups and sleeping

These belong to [the record on a swarm's cost](../swarm-cost.md). Sleeping has since been removed. Each figure is one run of `plasmid bench job --mode cold --runs 1 --seed 1`,
and is the time over the [wire limit](../README.md#terms) unless it has a unit.

## Packets and sleeps, on 2027-01-04
Runs with 600 or 1,000 nodes are from an idle 32-core EPYC virtual machine. Smaller ones are from a busy machine, where only packet counts and the nodes' CPU time mean much. Runs of the same code
differ by about 0.05 on `wide`, but by 0.4 on `swarm` cold, so there only the CPU time tells variants apart.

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

| Sleep | `wide` | Nodes' CPU s | `swarm` | Nodes' CPU s |
|---|---|---|---|---|
| none, but `SCHED_BATCH` | 1.28 | 239 | 1.83 | 192 |
| 5 ms, with over 200 KB in flight | 1.25 | 217 | | |
| 10 ms | 1.25 | 179 | | |
| 10 ms, 18 pieces in flight | 1.38 | 214 | 1.67 | 194 |
| 20 ms, 24 pieces | 1.30 | 148 | | |
| 10 ms, with anything in flight | 1.24 | 160 | | |
| 20 ms, 24 pieces, with anything in flight | | | 1.55 | 151 |

A fixed sleep would ruin fast links and lone gets. So the sleep was a third of how long the oldest block in flight had waited, at most 128 KiB of the link's time, and at most 10 ms. A worker's request cut it short.
It cost a small remote get up to 10 ms at each end of a slow, busy link.

Over three runs that rule gave 1.27 to 1.31 on `wide`, against 1.24 and 1.25 for a fixed 10 ms. The machine used about 235 CPU s, against 203 and 222, because the rule did not sleep after a fresh grant.
`swarm` would have liked a longer sleep and a deeper window, but the defaults were those of `wide`.

The swarm was then bound by its uploads. On 180 nodes the median node sent at 98% of its link's rate and the tenth percentile at 77%, and nodes received at 88%. [An even graph](../rings.md) fixed that,
and let the sleep grow to 20 ms and 512 KiB of the link's time.

## Sleeping only when short of CPU time, on 2027-01-05
These are from a 32-core Xeon virtual machine, which needs 1.2 to 1.6 times as much CPU time as the EPYC. Other work was paused, but the host was noisy: eight runs of one binary on the two-core case gave 1.23 to 1.47.
Constants were set from the environment in a throwaway build. With cores to spare, the load of `swarm` on 312 nodes takes only 1.11, so CPU time limits it, and not the algorithm.

| Case | Options | Cores |
|---|---|---|
| thirty | `--profile wide --nodes 30 --rate 200Mbit` | 32, or 2 |
| a third of `swarm` | `--profile swarm --nodes 312` | 11, which is as crowded as the whole on 32 |
| eight jobs | `--profile wide --nodes 190 --jobs 8` | 11 |
| slow tenth | `--profile wide --nodes 96 --slow-links 0.1 --scale 0.4` | 6 |

A node read its run-queue delay from `/proc/self/schedstat`. That was under 1% of the wall clock with cores to spare, and 35 to 75% on a full machine. We rejected its ratio to the running time without a trial, since a node that runs very little would look crowded.
Sleeping takes the delay back to nearly zero, so the estimate rose in a fifth of a second and took four seconds to fall.

### What a crowded node should do
The case is a third of `swarm`. A *whole* round reads every socket before it answers, and a *short* one stops after 200 KiB.

| Round | Blocks in flight | Longest sleep, ms | Shares | Time / wire limit | Nodes' CPU s |
|---|---|---|---|---|---|
| short (as before) | 12 | 20 | by latency | 1.33 | 47.0 |
| short | 12 | 20 | even | 1.34 | 45.1 |
| whole | 12 | 20 | by latency | 1.29, 1.20 | 48.2, 45.2 |
| whole | 12 | 20 | even | 1.27 | 45.5 |
| whole | 18 | 30 | even | 1.25 | 42.5 |
| **whole** | **24** | **40** | **by latency** | 1.25, 1.30 | 38.7, 45.0 |
| whole | 24 | 40 | even | 1.30 | 39.4 |
| whole | 12 of twice the size | 40 | even | 1.32 | 41.9 |

The times cannot be told apart. On all 1,000 nodes, 24 blocks in flight cut a block's cost from 180 to 142 µs and from 2.4 to 1.9 packets, and left the time as it was (1.61 against 1.62). The larger window was kept for its effect on stragglers:

| | Thirty on 2 cores, seeds 1 and 2 | Eight jobs |
|---|---|---|
| the code before (906410b) | | 1.46 |
| sleeps of 20 ms when crowded, no extra window | 1.32, 1.39 | 1.31 |
| an extra window by the node's own need | 1.22 to 1.47, in ten runs | 1.30 |
| **the same extra for all** | **1.18, 1.17** | **1.22** |
| and a node that is behind its neighbours sends less | 1.23, 1.30 | |
| and one that is behind keeps 8 more pieces in flight | 1.16, 1.19 | 1.17 |

The last row looked best, and was dropped. A node with a slow link is always behind, so its queues grew, and the gathers that needed it waited: the slow tenth went from 1.38 to 1.63 with cores to spare, and from 1.80 to 1.93 without.
Giving every receiver 18 blocks was worse too (1.10 and 1.12, against 1.06).

The code that was kept (92e9630) ran thirty in 1.06 against the old code's 1.13 on 32 cores, and in 1.14 against 1.31 on two. Eight jobs took 1.24.

A source that announced three times as many blocks, with six in flight for each subscriber and twice the window, was dropped. A third of `swarm` on 10 cores gave 1.31 with it, 1.37 with 24 blocks everywhere too, and 1.37 without.

### What that cost elsewhere
**Slow links.** The 1.80 above was itself a loss, against 1.22 to 1.35 before. A window's rate is a decaying maximum of short samples, so a token bucket's bursts earned a link of 25 Mbit/s the extra window.
With a steadier estimate, the slow tenth gave 1.34, 1.55 and 1.29, interleaved with 1.22 and 1.31 for the old code. So some of the loss remained.

**CPU time, where there was some to spare.** With `--stagger --scale 0.5` on 190 nodes, the nodes used 69 and 72 CPU s against 41, and took 1.40 and 1.40 against 1.34, though the last task's own wait fell from 6.6 to 5.7 s.
Counting a node as crowded from 3% of run-queue delay gave 63 CPU s and 1.42.

**`wide`, by about 3%.** Interleaved at full size, 07c867d gave 1.25, 1.25, 1.19, 1.23 and 1.23, and 906410b gave 1.20, 1.20, 1.20, 1.19 and 1.17. A short test disturbed the first pair. Much else changed between the two, and these runs did not settle the cause:

| `wide` | Time / wire limit | Nodes' CPU s |
|---|---|---|
| nearly as kept | 1.22, 1.28 | 233, 247 |
| crowded from 1% of waiting, and for 30 s | 1.24, 1.22 | 188, 195 |
| that, with the old sleeps and windows | 1.24, 1.21 | 220, 196 |

The estimate probably fell too soon on a machine that was nearly full. On 07c867d, `--slow-links 0.01` gave 1.25, and warm 1.32.

**Arguments on a crowded machine** waited in the longer queues. In a third of `swarm`, the median gather ended at 3.3 s against 2.4, which the index still hid.

On the EPYC, eight jobs then met their goal, and `swarm` was no faster: 1.51 and 1.46, after a first run of 2.04. This design had not run on real machines when we kept it, and we had not recorded the run-queue delay there.
