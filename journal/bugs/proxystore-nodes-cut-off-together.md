# Nodes that are cut off together serve an evicted ProxyStore object

Status: open.

**Who found it.** It is what remains of [a wider bug](proxystore-cut-off-node-misses-an-evict.md), which an independent tester (a model) found.

**How it shows.** Two nodes are cut off from the rest, but not from each other. They go on giving an object that has been evicted on the other side.

**Cause.** The connector raises only on a node that reaches no member.

**What was tried.** Nothing yet. It could also raise while a listing would.

**Test.** `test_nodes_that_are_cut_off_together_serve_no_evicted_object`, expected to fail.
