# A second node with a copied name took primaries that were meant for the first

Status: open.

**How it showed.** An independent review started a node with another's `--advertise`, and had it call an owner's node once. A drain then moved an object to
the second node and succeeded. When that node was stopped, the object was lost.

**Cause.** A connection is used in both directions, and the name of its dialer is only the dialer's word.

**Fix.** In part. A node that has `--advertise` now dials that name before it listens, and refuses to start if a node of its cluster answers. That does not
help if the first node is down or silent just then, or if two machines with `--listen 0.0.0.0` pick the same address. A full fix would count a holder only once its
incarnation has been seen on a connection that the owner's node dialed. That has not been built: a pair of nodes has one probe link, and two nodes that
each need to be its dialer would have to take turns.

**Test.** `test_a_node_does_not_start_under_the_name_of_one_that_runs`. `test_a_drain_does_not_count_on_a_second_node_with_a_copied_name` is expected to fail.

**Cost.** A node whose advertised name drops its own dial starts later, by half of `--timeout` and at most 3 s.
