# Resting only when short of processor time

**No longer stands:** rests were [removed](removals.md) on 2027-01-05. For a node that is starved of processor time, see [one failure detector](failure-detector.md).

**Kept at the time:** a node rests between rounds only while the kernel says that it waits for a core. While it rests, it and its peers keep
about twice as much in flight.

## The problem
[Resting](swarm-cost.md#fewer-wakings) had been tuned with a thousand nodes on one machine, and every node on a slow link did it.
On [30 real machines](real-machines.md#the-cause-is-the-sleep) it took the main job from 1.16 times the wire limit to 1.36.

The same shows on one machine, which we had not tried: 30 nodes at 200 Mbit/s on two cores took 1.23 with rests and 1.13 without. With
cores to spare, `swarm`'s load on 312 nodes takes only 1.11. So the swarm's algorithm is not what limits `swarm`; processor time is.

All figures are `plasmid bench job --mode cold --runs 1 --seed 1` over the wire limit, on a 32-core Xeon virtual machine that needs 1.2 to 1.6
times as much processor time for this as the EPYC of [the published figures](../docs/performance.md). Other work was paused while the clock ran, but the host was noisy:
eight runs of one binary on the two-core case gave 1.23 to 1.47. Constants were set from the environment in a throwaway build. The cases:

| Case | Options | Cores |
|---|---|---|
| thirty | `--profile wide --nodes 30 --rate 200Mbit` | 32, or 2 |
| a third of `swarm` | `--profile swarm --nodes 312` | 11, which is as crowded as the whole on 32 |
| eight jobs | `--profile wide --nodes 190 --jobs 8` | 11 |
| slow tenth | `--profile wide --nodes 96 --slow-links 0.1 --scale 0.4` | 6 |

## What tells a crowded node
`/proc/self/schedstat` has the time for which a thread was ready to run and had no core. As a share of the wall clock it was under 1% with
cores to spare, and 35 to 75% on a full machine. Its ratio to the thread's running time was rejected without a trial: a node that runs very little,
and is woken by a busy neighbour, would look crowded. Resting takes the share back to nearly zero, so the level rises in a fifth of a second and takes four to fall.

## What a crowded node should do
A third of `swarm`, one run each. A *whole* round reads every socket before it answers; a [short one](short-waits.md) stops after 200 KiB.

| Round | Pieces in flight | Longest rest, ms | Shares | Over limit | Nodes' CPU s |
|---|---|---|---|---|---|
| short (as before) | 12 | 20 | by latency | 1.33 | 47.0 |
| short | 12 | 20 | even | 1.34 | 45.1 |
| whole | 12 | 20 | by latency | 1.29, 1.20 | 48.2, 45.2 |
| whole | 12 | 20 | even | 1.27 | 45.5 |
| whole | 18 | 30 | even | 1.25 | 42.5 |
| **whole** | **24** | **40** | **by latency** | 1.25, 1.30 | 38.7, 45.0 |
| whole | 24 | 40 | even | 1.30 | 39.4 |
| whole | 12 of twice the size | 40 | even | 1.32 | 41.9 |

The waits cannot be told apart. On all 1,000 nodes, 24 pieces cut a block's cost from 180 to 142 µs and from 2.4 to 1.9 packets, and left the wait
as it was (1.61 against 1.62, which is this machine). The larger window was kept for what it does to stragglers, below.

## A wrong guess: each node's window by its own need
The first version made the extra window proportional to the node's own crowding and rate. That cured no straggler: on two cores the median
task of thirty was done at 4.8 s and the last at 5.2 to 6.3 s. We think that a node with a smaller window than its neighbours gets less than its share of their links, and since all
receive at nearly the link's rate, it never catches up. Now the extra is one size, and a piece tells its receiver that its sender rests.

| | Thirty on 2 cores, seeds 1 and 2 | Eight jobs |
|---|---|---|
| the code before (906410b) | | 1.46 |
| rests of 20 ms when crowded, no extra window | 1.32, 1.39 | 1.31 |
| an extra window by the node's own need | 1.22 to 1.47, in ten runs | 1.30 |
| **the same extra for all** | **1.18, 1.17** | **1.22** |
| and a node that is behind its neighbours sends less | 1.23, 1.30 | |
| and one that is behind keeps 8 more pieces in flight | 1.16, 1.19 | 1.17 |

The last row looked best, and was dropped: a node with a slow link is always behind, so its queues grew, and the gathers that needed it waited. The
slow tenth went from 1.38 to 1.63 with cores to spare, and from 1.80 to 1.93 without. Giving every receiver 18 pieces was worse too (1.10 and 1.12, against 1.06).

The code that was kept (92e9630) and the old, in turn, one run each: thirty took **1.06** for 1.13 on 32 cores, and **1.14** for 1.31 on two. Eight jobs took 1.24.

## Another wrong guess: that the source holds the swarm back
On a full machine the source sends its first fifth late. So it was made to show three times as many blocks at once, with six pieces for each seat and a window twice the size.
A third of `swarm` on 10 cores gave 1.31, and 1.37 with 24 pieces everywhere, against 1.37 without. Its last new block left 0.4 s sooner, and the median task took as long from
the first block to its last (5.45 s for 5.44). The change was dropped.

## What it cost elsewhere
**Slow links.** That 1.80 was itself a loss, against 1.22 to 1.35 before. A window's rate is a decaying maximum of short samples, so a token bucket's bursts made a
25 Mbit/s link look good for the extra window, and every argument that it held waited behind that. `Rests` now measures a steady rate of its own. The slow tenth
then gave 1.34, 1.55 and 1.29, with the old code at 1.22 and 1.31 between them. **So some of the loss is left.**

**Processor time, where there is some to spare.** A node that no longer rests wakes for every packet. With `--stagger --scale 0.5` on 190 nodes the nodes
used 69 and 72 CPU s for 41, and the figure was 1.40 and 1.40 against 1.34, though the last task's own wait fell from 6.6 to 5.7 s.
Counting a node as crowded from 3% of waiting gave 63 CPU s and 1.42.

**`wide` itself is about 3% slower on the Xeon.** At full size on 32 cores, in turn, 07c867d gave 1.25, 1.25, 1.19, 1.23 and 1.23, and 906410b gave 1.20, 1.20, 1.20,
1.19 and 1.17. A short test disturbed the first pair. Much else changed between the two, and two runs each of the throwaway build did not settle what is to blame:

| `wide` | Over limit | Nodes' CPU s |
|---|---|---|
| nearly as kept | 1.22, 1.28 | 233, 247 |
| crowded from 1% of waiting, and for 30 s | 1.24, 1.22 | 188, 195 |
| that, with the old rests and windows | 1.24, 1.21 | 220, 196 |

So the level probably falls too soon on a machine that is nearly full, which costs processor time. On 07c867d, one run each, `--slow-links 0.01` gave 1.25 and warm 1.32.

**Arguments on a crowded machine** wait in the longer queues. In a third of `swarm` the median gather ended at 3.3 s for 2.4, which the index still hides.

## What is left of `swarm`
On the EPYC, eight jobs now meet their goal, and `swarm` is no faster than it was: 1.51 and 1.46, after a first run of 2.04.

Timing each tenth of the index on 1,000 nodes showed two phases. For the first 3.7 s the cores are full of some 130,000 new connections for the
arguments, and the index gets 30% of the way. After that it moves at 90% of the link's rate, and no node can make up what was lost. By our count a quarter of those connections
only carry a reader's report to an owner. Sending the report through the object's home would avoid them, at the price of a third party in every lease. It was not built.

**Not run on real machines again.** There, with no rests, the figure was 1.16 twice. Nodes that have a core to themselves now behave as that build did, but
we did not record how long they waited for one.
