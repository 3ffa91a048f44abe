# After `kill -9` of `plasmid run`, a process that could not be killed left the others running

Status: fixed.

**How it showed.** By an independent review. A command had started a process as another user, as `sudo` does, and then a tool. The runner was killed, and the tool went on.

**Cause.** The guard ended with an exception at the first process that it was not allowed to signal.

**Fix.** It passes over such processes.

**Test.** `test_a_process_that_a_killed_run_may_not_end_spares_no_other`.

**Cost.** None.

**Review.** An independent review found nothing against the fix, by reading.
