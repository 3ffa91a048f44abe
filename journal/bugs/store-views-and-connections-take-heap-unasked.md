# Kept views, or many connections, still got a node killed in its cgroup
Status: fixed.
Reproducer: none; an independent review of the heap's budget found both.

**How it showed.** A worker kept the views of 430,000 small objects, from gets or from streams, and the kernel killed its node. So it did when some hundreds of workers connected to a node whose heap was full.

**Cause.** A worker's table of views doubles at a stroke, by 32 MiB in that case, and no estimate covered that. A connection asked for no heap at all.

**Fix.** A read books its places in the table before it begins, and the table grows then, if the budget allows. Otherwise the read waits as it does for room. A connection asks for 64 KiB, and is refused with `StoreFull`. The first 30 are always let in, so that somebody can free objects or drain the node.

**Test.** `Heap.ATableOfViewsGrowsOnlyIfThereIsHeapForIt`, `test_views_that_are_kept_are_refused_before_their_table_fills_the_cgroup`, `test_workers_are_refused_before_their_connections_fill_the_cgroup`.

**Cost.** Availability: those calls fail instead. Protocol: a node may send `Rejected` in the place of `Welcome`.
