# Cancelling a drain of millions of objects could make its node seem dead, if the timeout was short
Status: fixed.

**How it showed.** It was found by reading. `drain --cancel` walked over all the node's copies in one round of the loop, and later let go of the retained ones in one round. Such a walk takes about 0.3 s for 2 million objects. So did the drop of an owner's copies after `--orphan-time`, and an owner's order to report them all again. That is harmless at the default timeout, but not at one of under a second. Nothing was lost.

**Cause.** These were the passes that [the fix for pushes and drains](store-push-and-drain-have-long-passes.md) had left. Each rested on happening at one moment.

**Fix.** Each goes in steps, with a rule for what happens between two.
- After a cancel, each tick searches 131,072 copies for retained ones, and a round of questions takes as many. Those that are not confirmed go to the back.
- The order to report all copies sets a mark, which moves on as the reports are confirmed. No renewal covers a copy beyond the mark.
- Orphans are dropped 8,192 at a time. If their owner comes back meanwhile, it is told that all are gone, and the rest are reported anew. So the owner never counts on a dropped copy.

**Test.** `LongDrains.ACancelLetsGoOfAllItsCopiesInSteps`, `LongLeases.*`, and with `make soak`, `test_cancelling_a_drain_of_millions_never_stops_its_node_for_long`. The simulator drops orphans in steps of at most eight.

**Cost.** After a cancel, retained copies become cache at no more than 131,072 in a tick. A silent owner is sent two reports of a long drop instead of one.

**Wrong guesses.** That orphans which are dropped in steps could be reported one by one, as evictions are. An owner that came back would then hear that the node is alive before it heard of the drops.
