# Leaving a detached job's `with` raised once its node had restarted

Status: fixed.

**Who found it.** It was a model's lead, and a test showed it.

**How it showed.** The exit raised `NodeUnreachable` though the node was back, and the job kept its objects.

**Cause.** Only a job that was not detached was ended through a new connection.

**Fix.** Every job is. If no node answers, the exit of a detached job still raises, since nothing else will end it.

**Test.** `test_leaving_a_detached_job_ends_it_though_its_node_has_restarted` fails with that error when the fix is reverted, for `with` and for `async with`. `test_leaving_a_detached_job_raises_if_no_node_can_end_it` passes either way, and guards what was kept.

**Cost.** None.
