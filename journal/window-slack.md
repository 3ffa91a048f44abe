# A reader's window covers 8 ms of its link, and a sender's 3 ms

2027-01-05. It stands, and amends [long links](long-links.md).

## The problem
When 24 nodes at 2 Gbit/s all read from each other, the wait varied from 1.04 to 1.43 times the wire limit. A window covers the round trip plus some *slack*, the time for which
either end may be busy elsewhere. Every holder here serves many readers, so we suspected that 3 ms of slack let a reader's link run idle.

## The options
`plasmid bench gather --pattern all-to-all`, as the wait over the wire limit. The slack was a switch in 2266576, which 2b5c346 removed.

| Setting | 30 KB | 300 KB | 20 MB |
|---|---|---|---|
| 3 ms | 1.32 | 1.13 | 1.26 |
| 8 ms | 1.19, 1.19 | 1.14, 1.09 | 1.09, 1.20 |
| 3 ms, and turns of 1/24 of the window instead of 1/8 | 1.20 | 1.24 | 1.43 |
| 8 ms, and turns of 1/40 | 1.63 | 1.10 | 1.32 |
| 20 ms, and turns of 1/80 | 1.37 | 1.11 | 1.14 |

## The decision
A reader's slack is 8 ms. A sender's stays at 3 ms. That keeps promise 5b, but gives back most of the gain in the table: three runs at d6b3120 took
1.31 to 1.42 at 30 KB, 1.14 to 1.34 at 300 KB and 1.20 to 1.31 at 20 MB. So the sender's window is probably what limits this pattern, and the goal of 1.15 is missed.

## Wrong guesses
We first gave senders 8 ms too, and the table was measured so. Seed 102500 then broke promise 5b: one destination of a push got three quarters of the others' share.
A sender's window is a queue that its readers' grants wait behind. If that queue is as long as a reader's window, the reader runs out of grants, and the round robin no longer decides its share.

We ran only the simulator's backlog scenario to compare the two. The spread between destinations is given as a fraction of what 5b's check allows.

| Sender's slack | Runs | Median | p99 | Worst | Failures |
|---|---|---|---|---|---|
| 8 ms | 6,605 | 0.08 | 0.62 | 1.21 | 5 |
| 3 ms | 6,367 | 0.08 | 0.50 | 0.86 | 0 |

On 30 separate machines at 200 Mbit/s, `larkspur --scale 0.2` took 1.17, 1.17 and 1.24 times the wire limit with the final setting (d6b3120), in turn with
1.32 and 1.26 for c6586bb. With 8 ms on both sides it took 1.14 to 1.15, but on another set of machines, where c6586bb also did better (1.18 to 1.21).
