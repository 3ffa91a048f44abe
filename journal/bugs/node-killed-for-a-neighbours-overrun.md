# The kernel can still kill a node for a neighbour's overrun

Status: open.

**Who found it.** It is what remains of [an earlier bug](node-killed-for-a-neighbour.md).

**How it shows.** A node without privileges shares a cgroup with a process that fills it as soon as it has entered. The kernel kills the node, and objects with no other copy are lost. [The manual](../../docs/memory.md#when-memory-runs-out) has four more such cases. At 8815c0d1, the earlier bug's reproducer, whose job creates many files, also got the node killed once on busy cores. That was not traced.

**Cause.** Such a node cannot lower its own OOM score. It raises its neighbours' instead, but only its own user's, and only once it has noticed them.

**What was tried.** [The record of that decision](../oom-killer.md) has the options. A cgroup of its own protects a node, as does `CAP_SYS_RESOURCE`.

**Test.** `test_a_neighbour_that_overruns_the_cgroup_at_once_does_not_cost_the_node`, expected to fail without that capability.
