# Gets can fail while two running nodes have one name

Status: fixed.

**How it showed.** While tracing [a drain beside a namesake](node-drain-beside-a-namesake-loses-copies.md). A get raised `ObjectLost` though the namesake ran and had the copy.

**Cause.** An owner records a holder by its name, and a reader's connection to that name leads to only one of the two nodes.

**What is done.** [The newcomer drains and stops](../lives.md), and gets then succeed. If its own workers have made objects or jobs, stopping would end those, so it stays until they have left or an operator drains it.

**Fix.** The catalog gives a name to one node. A namesake has no connection to any member until then, and gets no name that leads to another process. A node that has lost its name is a different peer from its successor. Its own workers' objects give `OwnerDied` elsewhere, as they have since it fell silent. See [the decision](../members-in-the-catalog.md).

**Test.** `test_a_namesake_gets_no_name_that_leads_to_a_paused_node`, `test_a_displaced_node_hands_back_its_copies_and_fails_no_get_of_its_successors`.
