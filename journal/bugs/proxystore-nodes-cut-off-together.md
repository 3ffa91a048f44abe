# Nodes that are cut off together serve an evicted ProxyStore object

Status: fixed.

**Who found it.** It is what remains of [a wider bug](proxystore-cut-off-node-misses-an-evict.md), which an independent tester (a model) found.

**How it shows.** Two nodes are cut off from the rest, but not from each other. They go on giving an object that has been evicted on the other side.

**Cause.** The connector raises only on a node that reaches no member.

**Fix.** A node is also `out_of_touch` while the unsettled members that are down and may run are at least two, and no fewer than those that it reaches. Reads, `exists` and `evict` then raise.
To raise whenever a listing would was rejected, since two machines that vanish would fail every read. [The start of a cut](proxystore-evict-as-a-cut-begins.md) needed more.

**Test.** `test_nodes_that_are_cut_off_together_serve_no_evicted_object`.

**Cost.** If half of the machines vanish at once, the connector raises until they are removed. Each `evict` has one more exchange with its node.
