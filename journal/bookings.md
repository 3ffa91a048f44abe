# A call books its whole share of every node before it saves anything

2027-01-08. **Stands.** It replaces [the banker's rule](bugs/store-batched-puts-deadlocked.md) and [preemption](bugs/store-puts-to-others-deadlock.md).

## The problem
Jobs that each fit easily stood still together. `plasmid bench overlap` runs eight jobs in a loop on four stores of 256 MiB with no spill directory.
Each scatters its arguments in one call, reads them in gathers of 50, and ends. With each job at 15% of the stores, no job finished in 60 s.
There were two causes:

1. Scatters took their room an object at a time. Eight of them each held five sixths of their share, and none could return.
2. Primaries could take every byte. A job whose scatter had returned then had no room to read, so it never ended.

Preemption, the earlier answer to the first, freed only what a call held on its own node, and only after a quarter of `--full-timeout`.
The simulator's kind `rival-scatters` failed in 50 seeds of 200.

## The options
Only the last was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Preempt on every node | A node cannot tell a deadlock from a full store, unless every sender reports its share. That is a booking which comes too late |
| Book the nodes one after another, in order of address | Free of deadlock, but 600 round trips on 600 nodes |
| Always book all nodes at once, with wound-wait | One round trip and four messages a node, for each of the main job's thousands of small calls |
| Never wait: send at once, and free it all if a node refuses | No round trip, but jobs in full stores would move most bytes several times |
| Book only if the gossiped view says that a node is short of room | The view is a timeout old and rounded to a power of two, and eight jobs fill a store in a second |
| **Book large shares. Send small ones at once, and begin again with a booking if a node refuses** | A large share hides the round trip, and a small one is cheap to send twice |

## The decision
**No call waits for primaries' room while it holds any.** All else follows from that, and `docs/memory.md` has the rules.

- A booking is a count of bytes, and no extent. So cache stays until an object needs its place, and admission is unchanged.
- Whatever goes wrong ends in the same way. After a reset, a stopped worker or a node that answers late, the call has no booking there. It takes spare room, or is refused and begins again.
- The call books one arrangement in which all its further copies fit. In crowded stores [the owner follows it](bugs/store-further-copies-fill-one-node.md). [Drafts book too](bugs/store-scatters-to-one-node-deadlock.md).

### How much to leave for readers
| Rule | Jobs at a time, at 10% and 15% | Verdict |
|---|---|---|
| A quarter of the store | 7 and 5 | Slows the case that already worked |
| A sixteenth | 8 and 6 | Stands still if a task gathers its job's whole share, as in the main job. Several workers of one job could not fill 95% |
| The largest share | 8 and 5 | Safe, but jobs that mostly compute get 5/8 of their throughput, and the goal is 0.7 |
| **The largest recent gather, and at least 4% for a `Job`. A large share itself, until some job has read four times** | 8 and 6, or 5 if gathers are large | |

These counts are arithmetic. One read is no proof, since a task fetches its index before it gathers its arguments.

### Jobs of many calls
A node fails the youngest job's call once the jobs that hold its room have all waited for a sixteenth of `--full-timeout`, and nobody else holds enough to help.
If somebody does, the node cannot know that they will never free it, so the promise of a whole `--full-timeout` stands. The youngest still fails first.
The wait is a fraction of that option so that a user whose producers wait for slow consumers can lengthen it.

## Measurements
Megabytes read a second in `plasmid bench overlap`, on three cores of a busy machine, one run each:

| Copies | Each job | Before (095eb1ec), 60 s | With bookings, 15 s |
|--:|--:|---|---|
| 1 | 10% | 517 | 544 |
| 1 | 15% | 0, and all 8 jobs failed | 441, and none failed |
| 2 | 10% | 438 | 494 |
| 2 | 15% | 2, and 6 of 8 failed | 410, and none failed |

At cd344ca9, for 150 s on two cores, one run each, no job raised `StoreFull`:

| Copies | Jobs finished at 10% and 15% | MB/s at 10% | MB/s at 15% | Ratio (the goal is 0.7) | Slowest job |
|--:|---|--:|--:|--:|--:|
| 1 | 735 and 399 | 523 | 419 | 0.80 | 5.0 s |
| 2 | 1,148 and 675 | 410 | 361 | 0.88 | 3.3 s |

With those plans and [the fix for starvation](bugs/store-large-scatter-starves-under-load.md), one more such run read 592 and 466 MB/s with one copy (0.79), and 572 and 471 with two (0.82). No job failed.
At cd22befb, on four cores of a busy machine, it read 559 and 458 MB/s with one copy, and 501 and 408 with two (both 0.82). None of 3,387 jobs failed.

A job's share counts all its copies. Jobs that only wait for their tasks, and never for a core, would get at most 6/8.

The main job is no slower. These are the seconds of warm runs on a quiet machine of 32 cores, in three interleaved rounds, each the median of three or five runs:

| Profile | Before (6cb6edee) | With bookings (37c93b2f) |
|---|---|---|
| `demo` | 0.19, 0.20, 0.18 | 0.21, 0.20, 0.18 |
| `crumbs` on 120 nodes | 1.04, 0.99, 0.94 | 1.04, 0.94, 0.95 |
| `cohort` on 24 nodes | 0.93, 0.89, 0.84 | 0.96, 0.84, 0.84 |

## What it costs
- A scatter that waits for one node keeps its grants on the others, so a younger call that needs that room waits too. Before, its objects took that room.
- A silent destination delays a large scatter's other destinations by a tick or 250 ms, and by four times that with further copies.
- A node cannot tell one job's workers from several jobs unless they use `Job`. Two producers that each save over a sixteenth of a store, and together nearly fill it, can wait 5 s for readers that never come. Several `Job`s can wait half of `--full-timeout` for the last 4%.
- Nothing is kept for views that tasks hold while they gather more.
- A single `put` outside a `Job` books nothing. So workers that fill a store with single puts still wait for the whole `--full-timeout`, and can take their readers' room.
- The code is longer than what it replaced.

## Wrong guesses
- **That a node could send itself `Book` like any peer.** The first batch took its room before the node had heard that the call had begun. The simulator passed, since its small first batches fitted in the spare room.
- **That each home's copies could be planned in one go.** The last home cannot use itself, so three nodes got 1.08 times their share and one 0.75, and one job could not fill 95%. The homes now take turns.
- **That milliseconds would tell which job is younger.** Three jobs made in a row had the same age.
- **That only bookings would pass a booking.** Six workers that kept making drafts starved a large scatter, which admission's gate had protected before.
- **That every worker could count as a job.** In the `dense` profile, 32 producers fill a store that has little to spare, and their last scatters failed with `StoreFull`. The three profiles above had not shown it. Small shares of workers' own objects now get room only for reads that have been seen. Pinned cache is no longer added to that, since it counted a held gather twice.
- **That a longer wait for answers would do for further copies.** With a pause or a cut in `rival-scatters`, 3 seeds of 4,000 had two calls begin without each other's node, and deadlock. Such a call now begins again too.
