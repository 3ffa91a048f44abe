# A congested node gets no further connections

2027-01-08. **Stands,** but spares [have since been removed](failure-detector.md).

## The problem
On [100 machines with 600 nodes](real-machines.md), two of four runs in which all nodes gathered at once gave false `ObjectLost`, one of them with no fault at all. Each time one machine, whose host stole about half of its CPU time, was out of reach for some 90 s.
Over all the runs, each of those two machines began 590,000 connections and sent about 2.5 million resets. The median machine began 72,000 and sent 32,000.

The detector answers a late pong with more packets. It dials a probe link, it dials a spare if the round trip is long, and it tries each unopened dial afresh at every tick (a hedge). With a crowd on the far side of one full queue, those packets keep the queue full.
Rationing did not help, since it begins only when a node's timers are late.

`plasmid bench congestion` shows the same on one machine. One of 100 nodes has a link that passes 500 packets a second, behind a queue of about 6 s. Every 4 s all read from it, and it reads from all: 1,000 calls in 40 s.
With `--timeout 600s` that takes 7,700 inbound packets, 38% of the link, and no call fails. With the default, almost none succeeds.

## The options
Each cell gives the calls that succeeded, of 1,000, in each run. The runs used a throwaway script with that workload, on a machine with a load near 100. The cut lasts 4.7 s, which is under `T/2`.

| Build | No fault | With a cut |
|---|--:|--:|
| As it was | 23 | 20 |
| No hedges at all | 109 | 29 |
| At most 16 hedges in a tick. All rows below have this, but for the next | 18 | 19 |
| No probe links, and all hedges | 7 | 62 |
| No probe links | 1,000 | 117 |
| No spares | 24 | 175 |
| Three times the patience for dials and for TCP's acknowledgements | 18 | 44 |
| TCP's exponential backoff, not its linear one | 27 | 43 |
| Rationing always on | 17 | 15 |
| No spares, and rationing always on | 999 | 799 |
| No spares and no probe links | 1,000 | 1,000 |
| A mark in the view, which stops both | 16, 16, 937 | 16, 18, 880 |
| The mark, and a spare waits `T/2` | 1,000, 80 | 896, 901, 935, 958 |
| Those, and the probe link waits 4 ticks on a new connection | 1,000, 979 | 1,000, 901, 993, 995, and errors went on to the end |
| **Those, and the probe link always waits 4 ticks** | **1,000, 1,000** | **928, 991, 995, 997, 881** |

At b893280c, the benchmark itself completed all 1,000 calls in three runs of three.

With objects of 40 KB and a link of 4 Mbit/s, payload alone makes a queue of several seconds, and `--timeout 600s` completes 438 calls. The old code completed 6 to 28 in four runs, with 244 to 908 errors.
The last row completed 164, 225, 240 and 246, with 154, 66, 0 and 0 errors. If the queue is limited only in bytes, and so can hold 40 s of small packets, it still collapsed in one run of two.

## The decision
We keep the last row. No single change is enough, since each of the three kinds of dial can fill the link with some help from another.
To delete spares and probe links would do better here, but they alone keep promises 2b and 3a behind a proxy and on long paths. Clusters of under 16 nodes keep both as they were.

The costs fall on clusters of 16 or more:
- A pong that is behind payload is overtaken 4 ticks later than before.
- A long path has no spare in its connection's first `T/2`, or while either end is marked. A cut of nearly `T/2` can then give a false error.
- A cut of nearly `T/2` still fails some calls to a congested node, since a hundred handshakes must pass its link afterwards. The last error came 1 to 15 s after the heal.

## Wrong guesses
- **That hedges were the cause,** as the counters suggested. They made most of the packets once the link had collapsed, but it collapsed without them.
- **That the mark alone would do.** It must leave through the full queue, and the crowd has dialed within a second.
