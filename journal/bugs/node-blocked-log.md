# A node stopped serving when its log was not read

Status: fixed.
Reproducer: `node_hangs_when_its_log_is_not_read`

**How it showed.** With standard error on a full pipe, one false Hello from a stranger stopped the node for good, and SIGTERM did not end it.

**Cause.** The log was written by a blocking call on the thread that held the `CoreLock`.

**Fix.** Lines go into a bounded queue, and a thread writes them. That thread exists only while there are lines. The caller waits up to 50 ms for it, so that a line normally precedes its consequences, and does not wait at all while the log is known to be blocked. If no thread can start, lines are written only while `poll` says that they fit. At its start and its end the node waits up to 2 s for the log.

**Test.** `test_a_node_whose_log_is_blocked_goes_on_serving`.

**Cost.** A thread is started for each line, which is at most ten a minute of each kind.

**Wrong guesses.** `O_NONBLOCK` would not do: it is shared with whoever else has the pipe or the terminal, and means nothing to a file on NFS.

**Review.** By reading, an independent review checked the bound of the queue, the wait under the lock, the case with no thread and the node's end, and found nothing.
