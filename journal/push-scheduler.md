# Pushes wait in one queue for each destination, and share the link by deficit round robin

2027-01-04, built in 0a4480a, and revisited the same day. **Stands.**

## The problem
Pushes must rotate fairly among destinations, and keep their order within each (promises 5a and 5b). A scheduler that visits every push for each chunk
that it sends wastes over 99% of its iterations once 100,000 small objects are queued. Ray had such a loop [1], and a proposal to give it this fairness was not merged [2].

## The options
**Only the last row was built.** The others were rejected by reasoning.

| Scheduler | Why not |
|---|---|
| One list of pushes, scanned for each chunk | The work grows with the queue |
| One FIFO for all destinations | A frozen destination blocks the others |
| Round robin, one chunk a turn | A destination of 32 MB objects gets far more bytes than one of 4 KB objects. This is now one of the [planted bugs](runs/planted-bugs.md) |
| **A FIFO for each destination, and deficit round robin [3] in bytes** | |

## The decision
```mermaid
flowchart LR
    subgraph PushQueues
        A[FIFO for A]
        B[FIFO for B]
        C[FIFO for C, frozen]
    end
    A -- offers --> DA[Node A]
    B -- offers --> DB[Node B]
    C -. offers .-> DC[Node C]
    DA -- grants --> Ring[Ring of the peers<br/>that can move]
    DB -- grants --> Ring
    Ring -- equal bytes --> Window[Sender's window]
```

Order and fairness are separate mechanisms. A queue only offers objects, a window at a time, and the destination makes them visible in that order.
The `Sender` answers [grants](grants.md) from a ring that holds only the peers that can move now. A finished push leaves at once, so the work for a block does not
depend on how much is queued. Single runs of `plasmid bench queue` at 32651b4 gave:

| Case | Result |
|---|---|
| Instructions for each chunk | 3,485 with 1,000 pushes queued, and 3,506 with 100,000: a ratio of 1.01 |
| Order | None of 1,812 objects was out of order, in 62,747 checks |
| Shares, for objects of 4 KB, 64 KB, 1 MB and 32 MB | 102.09, 99.36, 99.30 and 99.25% of the mean |
| Three destinations | 3.03 s alone, and 3.04 s beside a frozen fourth |

The cost of strict order is that a push which waits for room holds up the later ones to the same destination. Scatters and repairs [no longer share that queue](bugs/pushes-one-queue-held-up-repairs-and-scatters.md).

## Revisited: equal turns did not give equal bytes
The benchmark had shown shares no more than 1.1% apart, but about one simulated backlog in 400 broke the promise. With objects of 168 KB for one destination and
65 KB for another, the two were 28% apart over 6 MB (seed 10221).

The round robin was not at fault. Every window admitted at least twelve pieces, so the sender's could hold 2 MB of the large ones, while the other destination
never had more than 780 KB granted. That destination ran out of grants and missed its turns. A 3 GB object beside small ones would have been far worse.

Capping the sender's window at one and a half times its measured size left twelve blocks on `wide`, and on `rack` once the rate is known. In interleaved runs on a busy machine,
`rack` cold took 1.24 and 1.47 times the [wire limit](README.md#terms) before, and 1.31 and 1.45 after. About one backlog in 500 still failed, for three reasons:

| Cause | Fix |
|---|---|
| The first destination to ask had a head start | A peer that has missed turns gets double turns, for up to 2 MiB |
| Large pieces were judged overdue by the latency of small ones, so their peer counted as stalled | The sender waits at least six times as long as its window takes to drain |
| Shares can differ by all that is in flight | The cap is one and a quarter times the window's size |

This is the gap between two destinations, in simulated backlogs. The checks allow 1,536 KiB once both have started, and 2,048 KiB from the start.

| Fix | Runs | Once both have started, KiB: p90, worst | From the start, KiB: p90, worst |
|---|---|---|---|
| None | 500 | 376, 2,633 | 801, 2,399 |
| Double turns alone | the same | 376, 2,335 | 318, 2,281 |
| The longer wait, and the lower cap | 700 others | 372, 1,168 | 790, 1,582 |
| The longer wait, and fourfold turns | the same | 356, 1,306 | 326, 1,210 |
| **All three fixes** | the same | 348, 1,268 | 326, 1,325 |

The 25 worst of 1,500 earlier seeds passed too, with a cap of 1.2. The margin is thin, so a rare failure may remain. We did not measure the effect on the main job.
Fairness later also limited [the sender's slack](windows.md#how-much-slack-in-an-all-to-all).

## Pushes that outlast their connection
`push` returns without an answer from the node, and is promised from then on, so the node can neither reject nor drop it. The
[security review](runs/security-review.md) pushed from 100 connections and closed them, which left 772 MiB queued. Only the last option was built.

| Option | Verdict |
|---|---|
| Count what closed connections left against every worker's throttle | One stalled destination would hold up pushes to all the others, against 5b |
| Have the node confirm every push | A round trip each, for a rare state |
| **Tell new connections when 128 MiB are abandoned** | Such a worker waits for each push to be accepted. The node rejects one only while the excess lasts and the destination's queue is long |

Older connections are never rejected for this. The bound is therefore 128 MiB, plus what the connections open at that moment may hold, plus a short queue and one call for each
destination. The simulator does not reach the bound, but the core fuzzer has limits low enough to.

## Wrong guesses
- **That a smoother estimate of latency would even out the shares.** It raised the gap's p98 from 1.8 to 2.3 MB. Carrying credit over a stall changed little.
  Keeping a few pieces in flight to a peer that still delivers did help, from 1.0 to 0.74 MB in 6 MB. But 2 of 990 runs still differed by over a quarter; the one that we traced had a
  link of 49 MiB/s and objects just under 256 KiB.
- **That shares should be measured only after the start.** The first destination takes a whole window, which explained 2.6 MB of the gap, but leaving that out hid a real
  unfairness. Both checks now run. With the first cap alone, the one from the start failed 1 seed in 30,000 (seed 27770: 8.45 against 6.35 MB).
- **Counting failures could not choose a fix.** An earlier attempt met about one failure in a thousand backlogs, with shares over a quarter apart after 6 to 8 MB. In the two that we traced, a destination's
  window was smaller than its part of the sender's, or its grants went overdue on a slow link. The counts below are too small to rank the changes, and the last would have changed every window of the main job, so none was kept.

| Change | Failures |
|---|---|
| none | 5 of 2,000; after other changes to the window, 2 of 3,000 |
| no overshoot of the sender's window | 2 of 2,000 |
| twice the patience, and an overshoot of 256 KiB | 5 of 6,000 |
| a peer that still delivers is not stalled | 2 of 3,000 |
| that, and receivers' windows doubled | 1 of 3,000 |
| those, and half the overshoot | 0 of 3,000 |

## References
1. Ray, [36017](https://github.com/ray-project/ray/pull/36017), which takes finished pushes out of the scanned list.
2. Ray, [34269](https://github.com/ray-project/ray/pull/34269): round robin over destinations, and FIFO within each.
3. Shreedhar and Varghese, Efficient Fair Queueing Using Deficit Round Robin, SIGCOMM 1995.
