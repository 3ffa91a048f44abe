# A node that cannot join says that a living job has ended

Status: fixed.

**How it showed.** In `simulate --seed 17000002863`, a put into a living job raises `JobEnded`.

**Cause.** The node was removed and restarted, and its only seed is dead. So it reaches no member, and none dials it. After `T/4` it no longer counts as young, and takes a job that nobody has told it of for ended ([rule J1](../jobs.md#rules)).

**Fix.** A node that has a seed, and has heard of no other node, raises `NodeUnreachable` for a job that it does not know. The simulator now notes when each node joined, and allows that error until then.

**Tests.** `test_a_node_that_cannot_join_does_not_say_that_a_job_has_ended`, and `test_a_node_that_has_not_joined_does_not_take_a_job_for_ended` on real nodes.

**Cost.** None.
