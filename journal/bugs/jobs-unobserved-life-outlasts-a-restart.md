# While a member is down, a job can outlast the restart of its creator's node

Status: open.

**How it showed.** It is the price of [not burying a living node](node-namesake-buried-a-paused-node.md). A node restarts, and none of its present observers had reached its earlier life.
That life's jobs then last until no member has been accused for `2 T`. A member that stays down, or that nobody can dial, keeps them until it is removed. Nothing is lost, and the jobs can be ended by hand.

**Cause.** The new life cannot tell this from being a hidden namesake that is cut off from the members that still reach the rightful node.

**Why it is open.** A majority of the members would not be proof, since most of them may be hidden. Proof would need the machine's identity in a member's record.

**Test.** `test_the_job_of_a_life_that_no_observer_reached_ends_when_its_node_restarts[True]`, expected to fail, and not run with the suite, since it waits two minutes.

**Cost.** None.
