# A stale view ended the new job of a node that had rejoined

Status: fixed.

**How it showed.** An independent tester (a model) found it. A member that was paused between a removal and the rejoin ended a later job, on every node.

**Cause.** It took the tombstone for the end of that node's new workers too.

**Fix.** Only the node that is asked to remove a member ends jobs, and only those that it knows then. A holder that gets a copy from a node that is gone asks the owner before it drops it.

**Test.** `test_a_job_outlasts_a_crash_of_its_creators_node_until_it_is_ended` shows that a tombstone ends no job.

**Cost.** None.
