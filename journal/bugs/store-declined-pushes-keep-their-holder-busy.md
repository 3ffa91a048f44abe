# A node that holds declined pushed copies is never idle

Status: fixed.

**How it showed.** An independent tester of earlier fixes found it. With 1.5 million such copies, their holder used 24% of a core at the default `--timeout`, and 82% at 1 s, for as long as they lived. Promise Q2 says that idle nodes send nothing.

**Cause.** An owner that has no heap to record a copy cannot tell it of a free. So the holder asks about each every `0.4 T`.

**Fix.** None for the load; [the starvation that it caused](store-declined-pushes-starved-their-reports.md) is fixed. Two designs were worked through and not built. To send every free to every such holder takes memory in proportion to their number, on a node that has none. To have them report everything after each free is worse under steady frees.

A third was built, and not kept. The owner sent each such holder one `Drop`, at its first free after declining. The holder asked again only after a `Drop`, and at most every `0.4 T`. That needs no new message, passed the test below and 1,725 seeds, and is no worse under steady frees.
But the repeated reports are also how such a copy gets recorded once its owner has heap again, and only a recorded copy can be promoted after a loss. Without them it could stay unrecorded for a quarter of `--orphan-time`.
Three unit tests that rely on those reports failed. That trades processor time for a greater risk of loss.

**Test.** `test_a_holder_of_declined_pushed_copies_is_idle` is expected to fail. It runs a unit test.

**Cost.** None.

**Later fix.** Only a steward declines copies, and jobs' objects have no leases: their frees are told to every node. The holder of 200,000 declined copies used 0.4% of a core at a timeout of 1 s, as did an idle node. Only unit tests still reached the repeated reports, so those are deleted. `test_their_holder_is_idle` shows it with real nodes.
