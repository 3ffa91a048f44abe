# A node aborted when the system would not give it a thread

Status: fixed.
Reproducer: `node_dies_when_it_cannot_start_a_thread`

**How it showed.** At the limit of tasks, a survey, a SIGHUP, the first spill or the first dataset ended the node with SIGABRT.

**Cause.** `JobThread::submit` started its thread at the first job, and let the exception escape.

**Fix.** `submit` gives an error. A survey or a dataset fails with that error, and a reload is logged and tried again every second. The disk's thread starts with the node, so no put depends on it. A node that cannot start its first threads says so and exits with 1.

**Test.** `test_a_thread_that_cannot_start_costs_at_most_the_call_that_needs_it`.

**Cost.** A node with `--spill-dir` has a second thread from its start.

**Review.** An independent review read each place where the node starts a thread, and made threads fail for want of address space. That cost only the call. But a thread that did start could take the heap's last room: see [address space](node-address-space.md).
