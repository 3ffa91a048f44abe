# Gets can fail while two running nodes have one name

Status: open.

**How it showed.** While tracing [a drain beside a namesake](node-drain-beside-a-namesake-loses-copies.md). A get raised `ObjectLost` though the namesake ran and had the copy.

**Cause.** An owner records a holder by its name, and a reader's connection to that name leads to only one of the two nodes.

**What is done.** [The newcomer drains and stops](../lives.md), and gets then succeed. If its own workers have made objects or jobs, stopping would end those, so it stays until they have left or an operator drains it.

**Test.** `test_the_objects_of_two_nodes_with_one_name_can_be_read`, expected to fail. `test_a_namesake_hands_back_what_a_drain_gave_it_before_it_stops` shows that nothing is lost.
