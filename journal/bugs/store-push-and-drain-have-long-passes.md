# A push or a drain of millions of objects can make its node seem dead, if the timeout is short
Status: open.
Reproducer: none; it was found by timing the rounds of the loop.

**How it showed.** For 2 million objects, in processor time on a busy machine: one `push` stops its node for 0.3 to 0.5 s at its start and 0.2 to 0.3 s at its end, and a drain for up to 0.27 s at each poll and at its end. That is harmless at the default timeout, but not at one of under a second. Nothing is lost.
By reading, so does the drop of an owner's copies after `--orphan-time`, and an owner's order to report them all again.

**Cause.** These are still one pass each over all the objects, as [a gather's were](store-large-gather-has-long-passes.md).

**Fix.** Only in part. A walk over all copies now fetches them into cache ahead, which halved a drain's polls. Steps were not built: a push has to take its place in the destination's order at once, and the argument that a drain loses nothing rests on a list that is made at one moment.

**Test.** `test_a_push_of_millions_never_stops_its_node_for_long` is expected to fail, and runs with `make soak`.

**Cost.** None.
