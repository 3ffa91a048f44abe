# A seal can stall its node if a job that writes files fills their shared cgroup

Status: open.

**How it showed.** A tester saw `NodeUnreachable` twice in 650 seals, beside a neighbour that wrote files in the node's cgroup. It came again once in 1,671 seals of 32 MiB, with `--timeout 2`, a cgroup of version 1 that had 100 MiB to spare, and a busy disk. The test met it in one of three runs of up to a minute, and 2,400 puts in place of the seals did not. The draft is lost, and nothing that was saved.

**Cause.** A seal has the node [replace the draft's pages](client-sealed-draft-under-a-device.md). When the cgroup is full of dirty pages, the kernel makes that allocation wait for the disk. The node's event loop was seen asleep in `reclaim_throttle` for 0.85 s on end, and a stall of `0.8 T` is a silence.

**What was tried.** Nothing was built. A thread of its own for the new pages would make it rarer, but any allocation of the event loop can be throttled in the same way. Give the node a cgroup of its own, as the systemd unit does.

**Test.** `test_a_neighbour_that_writes_files_fails_no_seal`, which is expected to fail, and is too costly to run with the suite.

**Cost.** None.
