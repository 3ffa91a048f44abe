# A dead node cost every later call a timeout

Status: fixed.
Reproducer: `dead_node_is_never_remembered`

**How it showed.** Long after a node had frozen, each new worker's first put with two copies took 8 s, and so did each scatter, which then failed.

**Cause.** Each call and each owner found out for itself who was alive.

**Fix.** Every node keeps a [view of the cluster](../membership.md). Owners choose a member that is down last, and a call to it gives a fresh dial 3 ticks. The put now takes 5 ms.

**Test.** `test_a_node_that_was_found_down_costs_later_calls_little`, and `Absence.ACallToANodeThatIsDownAsksItAtOnceAndFailsInAFifthOfTheTimeout`.

**Cost.** An idle node uses 0.06% of a core.
