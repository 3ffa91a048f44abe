# A namesake that nobody could dial stopped under its workers, and their objects were lost

Status: fixed.

**How it showed.** In [an independent attempt](../runs/namesakes-2.0.md) to break [the rules for lives](../lives.md), which listed it as a cost. A worker puts objects or makes a job on a node that has met no peer yet, for however long.
The node then learns that its name leads to another, and exits. Every process had been left to run.

**Cause.** A hidden node gave way whatever its workers had made, and a drain does not move what a local worker owns.

**Fix.** It begins to drain, so new puts fail with a clear error, and stays until the workers that have made anything have left. A younger namesake that peers have dialed now also gives way once such workers have left. Before, one put kept it for good.

**Test.** `test_a_hidden_namesake_stays_until_the_workers_that_used_it_have_left`. `test_a_node_whose_name_leads_members_to_another_stops` had required the loss. It now reads the object, closes its owner, and then checks all that it did before.

**Cost.** [Gets can fail](node-two-namesakes-fail-gets.md) for as long as such a worker stays.
