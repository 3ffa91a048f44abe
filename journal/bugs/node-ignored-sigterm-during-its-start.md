# A container's first process ignored a SIGTERM during its start

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** The node went on to join and to take objects. The SIGKILL at the end of the grace period lost them. The window was the whole start, which commits the store.

**Cause.** Until it had its resources, the node relied on the signal's default action. Linux discards a signal that the first process of a PID namespace neither handles nor blocks. A parent that had left the signal ignored did the same to any node.

**Fix.** A node or a catalog first of all restores the default action and unblocks both stop signals. As a first process it installs a handler that exits with status 0. `python -m plasmid node` blocks them before it imports anything, and they stay pending across the `exec`.

**Rejected.** To block them from the start, as for SIGHUP, would make a node commit its whole store before it stops. A handler for every process would too, since only a fatal signal is sure to interrupt that.

**What remains.** No program can catch a signal that is discarded before its first instruction: about 4 ms for the loader, by an independent tester's runs, or Python's own start.

**Test.** `test_it_ends_a_node_that_is_still_reading_its_options` and `test_python_keeps_it_for_the_node_that_it_becomes`.

**Cost.** None.
