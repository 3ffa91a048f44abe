# A plain asyncio program hung for ever within a few dozen calls

Status: fixed.

**How it showed.** `test_a_failed_scope_undoes_the_puts_of_a_call_that_it_runs` hung once in `AsyncStore.run`. An independent tester (a model) then hung `put_value` with no fault at all, in a program that computed for about 50 ms between calls.

**Cause.** An idle thread waits 50 ms on a lock, its bell. If a call took that bell just after the wait had ended, the thread did the work but left the bell rung.
At its next rest the thread passed the bell at once, and so listed itself as idle twice. It removed one entry as it ended. The next call rang for that thread, and started none.

**Fix.** Each rest has a new bell, so a late ring changes nothing. Waiting for the late ring would also work, unless a Ctrl-C came between taking the bell and ringing it: the thread would then keep the program from exiting.

**Test.** `test_work_is_done_after_a_thread_was_called_on_just_as_its_rest_ended` forces that order. That the first hang had this cause is likely, but was not shown.

**Cost.** One lock is made for each rest.
