# Until it is found out, a namesake denies the copies of the node whose name it took

Status: open.

**How it showed.** A test started [a namesake that nobody can dial](node-namesake-of-a-reachable-node.md) ten times, as a supervisor would, while a third node read the rightful node's new objects.
In 2 of 6 runs a get raised `ObjectLost` ("it no longer has a copy"). Nothing was lost.

**Cause.** Not traced. Probably the namesake's dial replaces the reader's connection to that name, and it then answers for objects that it never had. It takes about three ticks to find it out.

**Why it is open.** It needs a misconfigured node, which then stops with a clear error. A node that doubts its name could decline to answer for an owner that it does not know. That was not built.

**Test.** `test_a_namesake_that_keeps_restarting_fails_no_get`, expected to fail in some runs.

**Cost.** None.
