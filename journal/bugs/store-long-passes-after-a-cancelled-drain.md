# Cancelling a drain of millions of objects can make its node seem dead, if the timeout is short
Status: open.
Reproducer: none; it was found by reading.

**How it showed.** `drain --cancel` walks over all the node's copies in one round of the loop, and later lets go of the retained ones in one round. Such a walk takes about 0.3 s for 2 million objects. So does the drop of an owner's copies after `--orphan-time`, and an owner's order to report them all again. That is harmless at the default timeout, but not at one of under a second. Nothing is lost.

**Cause.** These are the passes that [the fix for pushes and drains](store-push-and-drain-have-long-passes.md) has left.

**Fix.** None. Steps were not built, since each of them rests on happening at one moment: a node in service may have a copy promoted and demoted again between two steps, and an owner may come back and save more.

**Test.** `test_cancelling_a_drain_of_millions_never_stops_its_node_for_long` is expected to fail. It runs with `make soak`.

**Cost.** None.
