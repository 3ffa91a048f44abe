# Silence destroyed a living owner's objects, though there was room

Status: fixed.

**How it showed.** An independent tester (a model) found it. A cut or a pause of `--orphan-time` lost 15 of 20 results, or a stopped worker's objects on its own node. On a node that was no member, one brief cut was enough.

**Cause.** A timer dropped primaries. A failed dial to a stranger counted as its absence until it next happened to speak.

**Fix.** [Orphans go only when room is short](../catching-up.md#expiry). A node's own workers are never orphaned, a node that is out of touch drops nothing, and a stranger is asked in each round.

**Test.** `test_the_job_of_a_vanished_creator_gives_way_after_the_orphan_time`, `test_a_paused_worker_keeps_its_objects_on_its_own_node`, `Lease.OrphansStayWhileThereIsRoomAndKeepNoNodeAwake`.

**Cost.** Memory comes back later: see [the decision](../catching-up.md#costs).
