# A freed object comes back if all that heard of its free end together

Status: open.

**Who found it.** The design of [frees](../jobs.md#state), and then a test. An independent tester (a model) showed it with SIGTERM, and for a job's end.

**How it shows.** A holder is silent during a free. The caller's node and the recorders then crash together, or all other nodes are stopped, and the holder serves the object for good. By reading, the same follows if the [records overflow](../../docs/queues.md).

**Cause.** Frees are kept only in memory, so no trace of this one is left. The holder sees exactly what it would if there had been no free, and then it has a last copy that it must serve.

**What was tried.** No fix was built, since none is possible in memory after a crash. It would take a record on disk, or a free that raises while any member is down.
A node could outstay its SIGTERM for its frees, as it does for last copies. But the last nodes of a cluster would then never stop once any machine had vanished.

**Test.** `test_a_free_outlasts_the_crash_of_all_that_heard_it`, expected to fail.
