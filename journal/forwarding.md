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
- **P6.** Whatever the homes have not made, the steward makes and commits as in P1. So it does for the standing job and for datasets. In a made job that takes a home whose partners have all refused, or a put of one copy on a draining node.
- **P7.** A call that has booked its further copies on crowded nodes tells each home its part of that plan. A draining founder forwards all the copies of its own puts.
- **W3'.** A holder logs a forwarded put when it stores it. A `WriteTerm` goes ahead with a term that the founder has reached, and the holder refuses unless its fence is below that. So an answer need carry no fence.

**Hedging.** A partner is late after four times the median of the partners' paces, scaled by the bytes ahead, and 10 ms at least. The home then asks another, and cancels the loser.
Hedges spend a budget that other traffic refills by one part in 32. What waits for a partner that has lost needs no budget. [Slow peers](slow-peers.md) has the rule for a call's last load.

**Choice.** Partners take turns of 1 MiB, so all producers' small objects share frames on one warm connection. While a small batch is unanswered and not late, the next goes on filling. A partner with an eighth of another's room misses most of its turns.
Once all 64 in line have lately declined as crowded, the home insists.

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
| The founder keeps every second copy, since it has the bytes staged | It would save a third of the main job's traffic. But a sixth of the nodes would hold half of all copies, and each would share objects with every home: by arithmetic, two nodes that die together then lose data in 3 cases of 10, against 7 in 1,000 with partners. Built (the commit "Try having the founder keep every second copy"), but not timed |
| The partner reports within three ticks, as for cache | In `crumbs` a call takes about that long, so each call and home would have had its `Holdings` round again. Not built |
| A chain for three copies | The home sends both further copies, so its link carries twice as much, and one path serves any number. Not raced |

## Why the commit stays
The first version left crowded stores and draining founders to the commit, so the main job took the slow path just when it could least afford to. We then tried to delete the commit altogether.
It cannot go while a put whose node dies must leave nothing: that is an atomic commit, and needs some word after the last copy is made. In a job that never ends, what is left is a leak.

| Option | Why not |
|---|---|
| Weaken promise 10d to that of made jobs | About 450 lines would go. One dataset with two copies would lose nothing, since its second copy shows only when it is whole. But three copies, a run with several outputs and a detached scatter would leak for as long as they copy |
| The heir frees what has too few witnesses, as in CockroachDB's parallel commits | It decides for one object and not for a call, and only after a roll call that every member has answered |
| The catalog's record is the commit, and a closer frees all that is unpublished | Every such put would wait for the catalog, and fail while that is away. A closer's mistake would destroy a living founder's work |
| Homes forward for the standing job too, and the commit follows | Its copies would be hedged. But nothing would be deleted, since workers' objects need the steward's way of copying, and witnesses would have to log at two different moments |

None was built. So a made job has one path, and the commit is for what never ends.

**The plan.** In crowded stores a home must put its copies where the call has booked them, or [the last home finds no room](bugs/store-further-copies-fill-one-node.md). It chooses for each object, since a batch of 1 MiB would overshoot in a small store.
Such copies are not hedged, and leave their partner only if that is silent, stalled or draining. At first they were, and on a busy machine one hedge left a store 99.6% full and its reader waiting.
Staging used to borrow the room of the founder's own further copies, which came only later. With forwarding both are needed at once, so a call now books both.

## What it gained
All these are from four cores of a machine with a load of 50 to 100, so trust ratios and counts. The old path is that of detached objects with two copies, which took turns with the new in one cluster. All is encrypted.

| `plasmid bench producer --nodes 48`: µs for an object of 1 to 200 KB, medians of three | The producer's node | All nodes | A single put of 1 KB |
|---|--:|--:|--:|
| A worker's object | 39 | 107 | 9 |
| A job of one copy | 45 | 116 | 17 |
| **A job of two, forwarded** | **63** | **266** | **303** |
| Two copies by the steward | 86 | 328 | 1,017 |

So forwarding by itself gives 0.74 on the producer, where the prototype gave 0.70. **The goal of 40 µs is missed on that machine,** where a plain scatter takes nearly as much. The time under the lock was not measured apart.
With objects of 1 to 2 KB the profile is flat: the kernel has 39%, `malloc` 8%, `PushQueues` 6%, and `Directory`, `Steward` and `Commits` 4% together. So we did not tune those.

| Change, by itself | Before | After |
|---|--:|--:|
| Forwarding: TCP segments for a single put, among 12 nodes | 6.5 | 4.1 |
| Forwarding: its median time | 1.0 ms | 0.33 to 0.45 ms |
| The home remembers who is crowded: the same in stores that are 78% full | 26 segments, 4.2 to 4.7 ms | 4.1 segments, 0.56 to 0.61 ms |
| A small put's bytes go with its request, and its answer ends it: trips to the node | 3, and a cancel | 2 |
| Batches fill until the one ahead is late, and not for 10 ms at most: forwards for an object, in `crumbs` on 96 nodes, single runs | 0.040 | 0.033 |
| No report follows an answer unless it is pressing: reports for an object there, beside other changes | 0.070 | 0.046 |

A node that has news for 32 stewards or more now reports its cache every nine ticks, and not every three. That was counted on paper only: in `crumbs` it has 100.
With one link of 20 cut to a hundredth (`plasmid bench wave --writes --variant slow --scale 0.1`, two runs), scatters took 1.4 to 1.5 times their calm time, and no call failed.

## Wrong guesses
- **That one pace would do for all sizes.** By reading: after small puts, a large object on a slow link looks late at once, and its hedge takes half of the home's own link. Large loads now have a pace of their own, and count all that the home has open.
- **That hedges would be rare in a calm cluster.** Where nodes share cores they sent 3% of the objects twice, which was half of their budget. The budget is now 3%.
- **That a record with a witness has all its copies.** A draining founder may make do with one, and its worker's next request, for two, then succeeded at once. A cluster test caught that before it landed.
- **That a put could take one trip.** Its caller must know the number before it may give up, or a late answer leaks the object. Numbers that are taken in advance would keep the share open.

## What it costs
- A witness's log keeps 8 bytes for each number from the share's oldest unfinished put on. A draft that stays open for a long time holds that back for all its node's puts into that job.
- A witness logs an object before its put is over. So it must strike the number if that put fails, which [we first left out](bugs/jobs-failed-put-is-called-lost.md).
- A copy whose home dies before it has answered is unknown to the steward for up to `T/2`.
- There are still two ways to make a put's copies. The steward's is needed for workers' objects anyway, and its commit [for jobs that never end](#why-the-commit-stays).
