# A window holds just enough to fill the link, and less while small reads are arriving

2027-01-04, revisited on 2027-01-05. **Stands.**

## The problem
A window is the payload that a node keeps in flight. One that is too small leaves the link idle, and one that is too large is a queue in front of every small read.
It covers the round trip plus some *slack*, the time for which either end may be busy elsewhere. One set of defaults must suit every link, and three benchmarks showed that ours did not:

- With 2 ms added each way, a link of 10 Gbit/s carried 3.8.
- Beside `rack`, a small remote get had a p99 of 11 to 13 ms. The goal is 5.
- When 24 nodes at 2 Gbit/s all read from each other, the time varied from 1.04 to 1.43 times the [wire limit](README.md#terms).

## The options
### Links with delay
`plasmid bench links --cases far` puts a delaying relay in front of the sender, and lets the reader fetch from a near peer first. The figures are Gbit/s, from one or two runs on a busy
32-core Xeon virtual machine. An idle EPYC also gave 9.0 at 10 Gbit/s.

| Changes, cumulative | 100 Mbit/s (object of 20 or 40 MB) | 1 Gbit/s (200 MB) | 10 Gbit/s (1.5 GB) | Loopback (1 GB) |
|---|---|---|---|---|
| None | | 0.84 | 3.8 | 2.1 |
| Each peer has its own minimum latency | | 0.85 | 7.4 | 7.8 |
| More slack for far peers, and larger socket buffers | 0.09 | 0.81 | | |
| **The source's announcements double in size** | 0.10 | 0.96 | 9.0 | 10.6 |

The window had been sized for the nearest peer ever heard from, plus 3 ms, so at a round trip of 4 ms it never grew. A minimum over a recent period would not do: under a standing
queue it measures that queue, and the window feeds on itself. A peer's own minimum counts only once one of its blocks has travelled alone.

The source also announced a 64th of the object at a time, and the reader asked for more only after granting all of it. The answer queued behind payload, and the link idled for a round trip.

### Small reads on a full link
A small get queued behind its node's gather, behind that peer's other grants, and for the sender's window. *Express* grants pass all three, and took the p99 from 38 ms to 15 ms
(`--nodes 12 --scale 0.5`; other changes came between the two runs). At full size, less slack then helped too little, and cost every job 8%:

| Slack | A get's p50 | Its p99 | A small job's time / its time alone | `rack`, time / wire limit |
|---|---|---|---|---|
| 3 ms, kept | 4.6 ms | 11.4 ms | 3.0 | 1.10 |
| 0.5 ms | 2.1 ms | 6.5 ms | 2.7 | 1.19 |

A ping between the same hosts took 0.5 ms at the median and 3.5 ms at the p99, while a get took 5.0 and 13. So most of the wait was inside the nodes. A busy node's window lies in its
sockets, one round of its event loop read all of that, and a get waits for three rounds. A window also holds at least twelve blocks, and twelve of 480 KiB take 4.7 ms.

We [tried 18 combinations](runs/windows.md) of block size, slack and round length. Blocks of 120 KiB, 0.5 ms of slack and rounds of 200 KiB won over their near equals, because they keep the
twelve blocks that swarms on slow links need. These are three interleaved runs of `plasmid bench waits --cases busy` and others, on an idle 32-core EPYC:

| | Before (0ccacec) | After |
|---|---|---|
| A get's p50, ms | 5.1, 5.1, 4.9 | 1.4, 1.3, 1.4 |
| Its p99, ms | 11.3, 11.9, 11.5 | 5.6, 4.9, 4.5 |
| A small job's time / its time alone | 4.6, 2.6, 4.5 | 2.0, 1.6, 1.9 |
| `rack` beside those, time / wire limit | 1.25, 1.22, 1.25 | 1.12, 1.08, 1.10 |
| `rack` cold alone | 1.20, 1.19, 1.15 | 1.11, 1.09, 1.14 |
| Its CPU s/GB | 1.15, 1.12, 1.09 | 1.04, 1.04, 1.02 |
| The same with windows always short | | 1.08, 1.10, 1.08, at 1.03 CPU s/GB |
| `rack` at 25 Gbit/s, one run | 2.05 | 2.25 |
| `wide --scale 0.5` cold, one run | 1.18 | 1.18 |
| `pair` and `fan-out` of 1500 MB, Gbit/s, one run | 30 and 57 | 31 and 63 |

A second connection for small reads was not built. It would pass the bytes in one socket, but not the queues in the switch.

### How much slack in an all-to-all
Each holder there serves many readers, so we suspected that 3 ms let a reader's link run idle. The figures are the time over the wire limit for
`plasmid bench gather --pattern all-to-all`. The slack was a switch in 2266576, which 2b5c346 removed.

| Slack, at both ends | Objects of 30 KB | 300 KB | 20 MB |
|---|---|---|---|
| 3 ms | 1.32 | 1.13 | 1.26 |
| 8 ms | 1.19, 1.19 | 1.14, 1.09 | 1.09, 1.20 |
| 3 ms, and turns of 1/24 of the window instead of 1/8 | 1.20 | 1.24 | 1.43 |
| 8 ms, and turns of 1/40 | 1.63 | 1.10 | 1.32 |
| 20 ms, and turns of 1/80 | 1.37 | 1.11 | 1.14 |

With 8 ms at both ends, seed 102500 broke promise 5b: one destination of a push got three quarters of the others' share. A sender's window is a queue that its readers'
grants wait behind. If that queue is as long as a reader's window, the reader runs out of grants, and the round robin no longer decides its share. This is the gap between destinations in simulated
backlogs, as a fraction of what the check allows:

| Sender's slack | Runs | Median | p99 | Worst | Failures |
|---|---|---|---|---|---|
| 8 ms | 6,605 | 0.08 | 0.62 | 1.21 | 5 |
| 3 ms | 6,367 | 0.08 | 0.50 | 0.86 | 0 |

## The decision
- A window covers its slack, plus three times what each peer's own latency holds at the rate delivered. Below about 100 Mbit/s the minimum window is larger than that, so slow links did not change.
- A lone reader is told of as many more blocks as it has seen so far. Swarms did not change, since their source has several subscribers that take turns.
- A reader's slack is 8 ms, and a sender's is 3 ms.
- For half a second after a node has sent or answered an express grant ([now less](dense-with-spread-copies.md#the-decision)), the slack is 0.5 ms. A swarm's shares are always cut from that short window.
  [A fast link keeps 3 ms](verifying.md#what-dense-waited-for-next), since 0.5 ms halved its rate.

What it costs:
- Keeping the sender at 3 ms gives back most of the all-to-all gain. Three runs at d6b3120 took 1.31 to 1.42 times the limit at 30 KB, 1.14 to 1.34 at 300 KB and 1.20 to 1.31 at 20 MB.
  **The goal of 1.15 is missed,** probably because of the sender's window.
- On 30 separate machines at 200 Mbit/s, `larkspur --scale 0.2` took 1.17, 1.17 and 1.24 times the limit at d6b3120, interleaved with 1.32 and 1.26 for c6586bb. With 8 ms at both ends it took 1.14 to 1.15,
  but on other machines, where c6586bb also did better (1.18 to 1.21).
- The first small get after a quiet time finds the longer queues.
- Since 2027-01-08, a reader's window may take a quarter of `--inflight` above 28 Gbit/s, which [gained](connections.md#what-each-change-gained) 5 to 16%. A sender's may above 12 Gbit/s, where it has 5 ms of slack, and [a swarm's shares follow the link's best rate](fast-links.md).
- Below those rates no window exceeds an eighth of `--inflight`, so the default carries at most 16 Gbit/s over a round trip of 4 ms.
- The delaying relay terminates TCP, so the kernel's slow start on a long path is untested.

## Wrong guesses
- **That the last 15% on a long link was the window,** or the sleeps, the socket's buffer or the relay. We changed two of them for no gain. The clue was that 600 MB ran at 0.93 Gbit/s and 200 MB at 0.81.
- **That small gets waited in the link's queue.** They waited in the nodes.
- **That short slack suits all traffic.** On a busy Xeon, one sender to four readers on loopback fell from 63 Gbit/s to 48 and 36, in noisy runs, and no longer started a second thread.
- **That more blocks in flight cannot hurt a swarm.** Many more make it slower, probably because [a member falls behind](fast-links.md#the-problem).
- **That a node could [sleep](swarm-cost.md) after a short round.** Payload was left unread, and longer waits lengthened the sleeps, so a gather from 100 nodes took 20 times its wire limit.
- **That senders could have 8 ms too.** It broke fairness, as above.
