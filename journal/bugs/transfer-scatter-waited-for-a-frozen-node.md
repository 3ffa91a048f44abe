# A scatter served no other node while one was frozen

Status: fixed.
Reproducer: `known_scatter_reports_a_dead_node_late`

**How it showed.** A scatter with more bytes for a frozen node than it could stage began a healthy node's share only after giving up on the frozen one, and raised after 1.45 timeouts.

**Cause.** Batches went node by node, could fill all the staging room, and were awaited oldest first.

**Fix.** While other homes wait, one home may stage only as much as is left of the room, and then goes to the back. The writer waits for whichever batch ends first.

**Test.** `test_a_scatter_serves_its_other_nodes_while_one_is_frozen`.

**Cost.** A scatter whose staging room is full may notice free room up to 5 ms late.

**Review.** An independent review scattered 60 MB to four killed nodes, and two copies each to six nodes of which four were killed. Both raised within 0.85 of a timeout.
