# Nodes that were short of descriptors all waited for each other to accept

Status: fixed.

**How it showed.** An independent review left each of 16 nodes 3 to 6 spare descriptors, and had all gather from all. Nearly every call raised `OwnerDied` or `NodeUnreachable`. That had worked before [dials waited in a line](node-descriptors.md), though not with 40 nodes.

**Cause.** Each node's dials took all its descriptors, so it could accept nobody, and its own dials waited at nodes in the same state. A dial that was given up was replaced by the next in line.

**Fix.** A dial, or a second try at one, must leave descriptors free for callers: half as many as there are dials under way. The 16 nodes now finish with 2 spare descriptors each, and 40 with 3.

**Test.** `test_nodes_that_are_all_short_of_descriptors_still_accept_each_other`.

**Cost.** When descriptors are short, a third fewer dials are under way at once.
