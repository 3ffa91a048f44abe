# The kernel killed the node when a job in its cgroup overran

Status: fixed.

**How it showed.** A job that created 160,000 empty files in the node's cgroup got the node killed, with all its objects. So did any task that overran under the documented Slurm recipe.

**Cause.** The OOM killer takes the largest process, and the node has its store mapped.

**Fix.** The node makes itself [the kernel's last choice](../oom-killer.md), with or without privileges.

**Test.** `test_a_smaller_process_that_fills_the_cgroup_is_killed_in_the_nodes_place`, and on a real Slurm `test_tasks_that_overrun_their_memory_are_killed_and_the_node_is_not`.

**Cost.** Other processes' scores change, and a thread polls for them. [Memory](../../docs/memory.md#when-memory-runs-out) lists the cases that remain.
