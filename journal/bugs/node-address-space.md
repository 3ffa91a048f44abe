# A node under `ulimit -v` or `-d` aborted with `bad_alloc`

Status: fixed.

**How it showed.** An independent review left a node 2 MiB or 12 MiB of address space. Small puts, a gather or new workers ended it in the first case. In the second, a dataset and then puts did.

**Cause.** The heap's gauge granted 8 MiB whatever the limit left. Each thread took all of `ulimit -s` without asking, and each worker its buffers.

**Fix.** These two limits now cap the gauge last. Threads get stacks of 2 MiB. The node keeps 8 MiB of address space in reserve, and gives it up when an allocation fails, after which the gauge refuses new work. It refuses workers while under 4 MiB are left, and does not start with under 32 MiB.

**Test.** `test_a_node_at_its_limit_of_address_space_refuses_work_and_lives`, `test_a_node_with_too_little_address_space_to_work_does_not_start`.

**Cost.** 8 MiB of address space, and no memory. A node with such a limit reads `/proc/self/status` for each new worker.

**What it cannot see.** The node goes by a reading for 200 ms, so a limit that someone lowers on a busy node, to within a few MiB of what it has, can still end it.
