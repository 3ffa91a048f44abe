# A node exits with 0 though its own workers' objects end with it

Status: open.

**Who found it.** An independent tester (a model).

**How it shows.** A node gets SIGTERM while one of its workers still owns objects. It logs `drained` and exits with 0, and those objects end, even with `copies=2`. `plasmid drain` refuses in that state, but a rolling restart that looks for status 3 sees nothing (8d).

**Cause.** The count of last copies leaves out the node's own workers, since no drain can save their objects.

**What was tried.** No fix was built. The status could count them without the node staying for them.

**Test.** `test_a_node_whose_workers_objects_end_with_it_does_not_exit_with_0`, expected to fail.
