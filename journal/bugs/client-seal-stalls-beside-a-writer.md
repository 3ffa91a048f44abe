# A seal can stall its node if a job that writes files fills their shared cgroup

Status: open.

**How it showed.** A tester saw `NodeUnreachable` twice in 650 seals, beside a neighbour that wrote files in the node's cgroup. It came again once in 1,671 seals of 32 MiB, with `--timeout 2`, a cgroup of version 1 that had 100 MiB to spare, and a busy disk. The test met it in one of three runs of up to a minute, and 2,400 puts in place of the seals did not. The draft is lost, and nothing that was saved.

**Cause.** A seal has the node [replace the draft's pages](client-sealed-draft-under-a-device.md). When the cgroup is full of dirty pages, the kernel makes that allocation wait for the disk. The node's event loop was seen asleep in `reclaim_throttle` for 0.85 s on end, and a stall of `0.8 T` is a silence.

**What was tried.** A thread of its own for the new pages was built, and not kept. It did help. With three writers and `--timeout 0.3`, in three interleaved runs of 45 s each:

| | Seals | `NodeUnreachable` | Stalls of the event loop over 0.15 s |
|---|---|---|---|
| As it is | 1,560 | 18, all in one run | 13 |
| With the thread | 1,512 | 0 | 0 |

But reading found two ways in which it could lose objects, where the bug loses only a draft. The event loop would measure its spare heap while a slice has no pages, and so take up to 8 MiB too much for free, with a margin of 4 MiB before the kernel kills the node.
And a renewal that is under way can no longer be withdrawn, so a worker that seals early could have a sealed object's pages removed. Another attempt must count the slice as owed memory, and keep the draft's room until the thread has finished.
Any other allocation of the event loop can still be throttled in the same way. Give the node a cgroup of its own, as the systemd unit does.

**Test.** `test_a_neighbour_that_writes_files_fails_no_seal`, which is expected to fail, and is too costly to run with the suite.

**Cost.** None.
