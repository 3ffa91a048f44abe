# A node that cannot join says that a living job has ended

Status: open.

**How it showed.** In `simulate --seed 17000002863`, a put into a living job raises `JobEnded`.

**Cause.** The node was removed and restarted, and its only seed is dead. So it reaches no member, and none dials it. After `T/4` it no longer counts as young, and takes a job that nobody has told it of for ended ([rule J1](../jobs.md#rules)).

**Why it is open.** The put should raise `NodeUnreachable`. The simulator would call that false too, since it does not know which nodes have joined, so its check must change as well.

**Test.** `test_a_node_that_cannot_join_does_not_say_that_a_job_has_ended`, expected to fail.

**Cost.** None.
