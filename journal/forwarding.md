# A job's home forwards the further copies, and answers once

2027-01-10. **Stands.** It amends P1 and I3 of [jobs](jobs.md), and W3 of [whole lists](whole-lists.md). The code is `Forwarder` and `Partners` in `src/jobs`, and the model is `tests/models/forwards.py`.

## The problem
With two copies a scatter took 15 frames for each call and home, where one copy took 4, and the producer's node handled 12 of them. CPU follows frames, at 55 to 75 µs each when nodes share cores.
The steward ordered each second copy, heard of it twice, by `Stored` and by `Holdings`, and then committed both. It began only once the whole call had reached its homes: in `dense`, 1.0 s of first copies at the links' rate was followed by 1.3 s of second ones at a third of it.
A silent partner held a put for a timeout.

A prototype that handled no failure, with 96 nodes and four objects for a peer, gave these ratios of CPU:

| Change | All nodes | A lone producer, 1 KB | 1 to 200 KB |
|---|--:|--:|--:|
| No commit | 0.89 | | |
| No `Holdings` for the second copy | 0.91 | | |
| Neither, and the home makes that copy | 0.75 | 0.51 | 0.70 |

## The rules
- **P4.** In a job that a worker has made, a home passes each new object on to `copies - 1` partners. It holds back the scatter's `Stored` until they have answered, and names them in the same frame. A put is the case in which the founder is the home.
- **P5.** The founder believes such a name unless that holder has itself reported on the object, has begun its reports anew since the seal, or has another life. A partner reports the copy with its next report, or after `T/2`, in case the home's word is lost.
- **P6.** Whatever the homes have not made, the steward makes and commits as in P1. So it does for the standing job, for datasets, for a draining founder, and for a call that has had to book its further copies on crowded nodes.
- **W3'.** A holder logs a forwarded put when it stores it. A `WriteTerm` goes ahead with a term that the founder has reached, and the holder refuses unless its fence is below that. So an answer need carry no fence.

**Hedging.** A partner is late after four times the median of the partners' paces, scaled by the bytes ahead, and 10 ms at least. The home then asks another, and cancels the loser.
Hedges spend a budget that other traffic refills by one part in 32. A partner that has lost comes last for 16 times as long as it held the put up, doubling each time, and what waits for it needs no budget.

**Why `Stored` waits.** The founder keeps its staged copy until then, and needs no state for a second answer. A reset, a cancellation and a silent home are handled as for one copy.

## What it does to the invariants
- **I1 holds.** A put still returns only once `copies` nodes have each had a primary, and none of those is provisional.
- **Lists stay whole.** The founder's term only rises, so a fence below an earlier term is below the present one, and the old argument applies. `shares.py` has this as a variant, with one more mutation.
- **I4 holds,** by P5. `forwards.py` has 19,911 states, and each of its five mutations breaks it.
- **I3 is weaker.** If a node dies during a put, what had reached its home stays. It is whole, is listed, and ends with its job, as with one copy. Holders cannot tell that death from one just after the return without a further message, which is the commit. The standing job and datasets never end, so they keep theirs. A put whose *worker* dies, or that raises, still leaves nothing.

## The options
| Option | Outcome |
|---|---|
| The partner answers the founder, as in chain replication | Its reports would need no P5. But the founder handles four frames for each home in place of two. Not built |
| The founder names the partner | Producers would choose differently, so a home's forwards would not share frames, and the home could not hedge. Not built |
| `Stored` at once, and the holders in a second answer | One more frame, and the founder must wait and time out twice. A home that died between the two would have had the only copy. Not built |
| The partner reports within three ticks, as for cache | In `crumbs` a call takes about that long, so each call and home would have had its `Holdings` round again. Not built |
| A chain for three copies | The home sends both further copies, so its link carries twice as much, and one path serves any number. Not raced |

## What it costs
- A witness's log keeps 8 bytes for each number from the share's oldest unfinished put on. A draft that stays open for a long time holds that back for all its node's puts into that job.
- A copy whose home dies before it has answered is unknown to the steward for up to `T/2`.
- There are still two ways to make a put's copies. The steward's is needed for workers' objects anyway, but its commit, of about 250 lines, now serves only the cases of P6.
