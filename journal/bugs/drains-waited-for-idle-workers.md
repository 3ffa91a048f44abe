# A node with an idle worker took 25 s to stop

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** A runtime's workers stay connected between tasks. So each node of a rolling restart waited its whole 25 s, though its data was safe after a fraction of a second.

**Cause.** The node waited for any connected worker, in case that was about to save a result.

**Fix.** It waits only for a busy one: one that holds a view or a dataset, owns objects, has a call open or does not answer. Any worker counts as busy for 3 s after the signal, and after any worker's last call.

**Rejected.** With no such pause, a task would lose its node between the release of its arguments and the put of its result.

**Test.** `test_an_idle_worker_does_not_keep_it` and `test_a_quiet_task_that_holds_a_view_has_time_to_save_its_result`.

**Cost.** A node cannot tell an idle worker from a task that holds nothing of the store's. If such a task ends from 3 to 25 s after the signal, its put now raises, and it must be run again.
