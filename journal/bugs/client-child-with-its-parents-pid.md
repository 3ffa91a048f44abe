# A forked child with its parent's pid took the connection for its own

Status: fixed.

**How it showed.** The first process of a container forked into a new PID namespace, as a sandbox does. The child's calls waited for a node that could not hear them, instead of failing at once.

**Cause.** The client told a child from its parent by the pid, which was 1 for both.

**Fix.** A process is known by a number on a page that each fork wipes. A child takes the next number after those of its ancestors.

**Test.** `test_a_child_with_its_parents_pid_knows_that_it_is_a_child`, which needs root.

**Cost.** None.

**Review.** An independent review ran the test, also under ASan, and otherwise only read the code.
