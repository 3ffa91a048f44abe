# A short cut beside resets, or beside another cut, can give a false error

Status: open.

**How it showed.** [The promise check](../runs/promise-check-2.0.md), with seeds 5701 and 5702 and `T` of 2 s. Five calls raised `OwnerDied` or `NodeUnreachable`, though no cut had lasted `T/2`. That breaks promise 2b. Nothing was lost.

**Cause.** Traced only in part, as below. Both runs shared their machine with builds and tests. Seed 5701 ran before the spare probe link was removed, so that removal is not the only cause.

**Test.** `test_short_cuts_that_follow_each_other_closely_give_no_error`, expected to fail. Its cuts are `0.02 T` apart. Cuts of `0.4 T` that were `0.05 T` or `0.1 T` apart gave no error, in one run each. Only the promise check has the resets.

## What was traced since
**The scatters' `NodeUnreachable`** was reproduced, and [is fixed](jobs-refusal-fails-a-scatter.md). The first records were lost, so that they had the same cause is an inference. **`OwnerDied` is still open.**

In seed 5901 of `swarm`, the reader's connections were reset again and again while the owner's link was full. The owner then froze, and the get failed 0.8 s later.
By its timing, the get had had no proof for the second before the freeze. Presumably each connection broke before a pong had passed the queue.

A trial version of the simulator had storms of resets, refusing firewalls, and the promise check's rule for a cause. It ran the first 3,000 seeds, which make about 5,200 runs. None of these changes is in the repository.

| Change, each added to those above | False errors | Verdict |
|---|--:|---|
| None | 6 | In five, the one dial of each tick kept meeting the next reset. Real resets are less regular |
| Repeat a dial at once if it was reset | 1 | Promising. Another seed's `locations` left out a holder, which was not traced |
| Give a node 18 ticks from the start of a connection that breaks, and have `OwnerSilent` say when the owner last answered | 1 | **Worse.** 81 of the 173,500 runs of the first 100,000 ordinary seeds failed, 74 with late errors, where 11 had failed at ac720bc9. The extra time is the likely cause, but the two were not run apart |

The seed that remains, 15000000239, has a slow link and 30 resets in each `T`. The four false `OwnerDied` among the 81 were in `busy` seeds: 9000003598, 9000004315, 9000005820 and 9000008114.
