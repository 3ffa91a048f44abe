# A worker that had just connected passed for one of the release before

Status: fixed. It could not show in 3.0, whose oldest protocol was its newest.

**Who found it.** `test_a_cluster_is_upgraded_and_rolled_back_one_process_at_a_time`, on a busy machine.

**How it showed.** In a cluster of one release, a node's `oldest_protocol` was one lower for a moment, so `status` said that an upgrade was unfinished.

**Cause.** A worker counts as having the oldest protocol until its hello has come.

**Fix.** The report leaves it out until then.

**Test.** `test_a_worker_that_has_not_spoken_does_not_pass_for_an_older_release`.

**Cost.** None.
