# The kernel can still kill a node for a neighbour's overrun

Status: no fix exists. It is in the [failure model](../../docs/guarantees.md#failure-model), and an independent tester (a model) has checked the argument. It is the kill that has none: a store that outlived its process would keep the objects.

**Who found it.** It is what remains of [an earlier bug](node-killed-for-a-neighbour.md).

**How it shows.** A node without privileges shares a cgroup with a process that enters and fills it while the node gets no CPU. The kernel kills the node, and objects with no other copy are lost. [The manual](../../docs/memory.md#when-memory-runs-out) has four more such cases.

**Cause.** Such a node cannot lower its own OOM score. It raises its neighbours' instead, but only its own user's, and only once it has noticed them.

**What was tried.** It used to look every 50 ms, and `dd` filled a cgroup sooner: the node died in 5 of 5 runs. [inotify had been rejected](../oom-killer.md) because it misses some arrivals, but it can run beside the polling. With both, the node lived in 20 of 20 runs.

No fix can close the rest. The kernel chooses by size and score alone, and lets no process without privileges lower its own score or raise another user's. A cgroup of its own protects a node, as does `CAP_SYS_RESOURCE`.

**Test.** `test_two_copies_outlast_a_neighbour_that_overruns_while_the_node_gets_no_core` shows the remedy. `test_a_neighbour_that_overruns_the_cgroup_at_once_does_not_cost_a_running_node` is a race, and so is in `make soak`. `CgroupArrivals.AreMovesAndNewGroupsButNoOtherChange` is not.

**Cost.** A node with a thirty-second or more of its cgroup takes one of its user's instances of inotify.
