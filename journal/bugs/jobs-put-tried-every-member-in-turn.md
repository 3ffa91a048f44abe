# A put that could not have its copies tried every member in turn

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** On a node that had lost its network, a job's put of one byte raised after 2.5 T among 48 nodes, and 5.7 T among 160. On a draining node beside three silent members it raised after 1.45 T, and said only that the node was being drained.

**Cause.** The home and then the steward gave each member a time of its own, and nothing bounded the sum. On a draining node the steward was not told the put's age, and a worker whose small put had failed began again with the general one.

**Fix.** The request for copies fails once the put has lasted 18 ticks, if no member has answered for 16, or if too few are left that are not down. The error names the silent member, or this node's network. A small put that has waited for other nodes is not made again.

**Test.** `simulate --experiment lost-link`, and `test_a_put_on_a_draining_node_names_the_members_that_are_silent`.

**Cost.** A new cause, which a worker of 3.0 reports without its words.
