# SIGTERM lost the objects of a worker whose node was paused

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** A node had the only copy of a worker's object, and got SIGTERM while that worker's node was paused or cut off. After 25 s it exited with status 3, though a third node was empty. The worker returned, and its object was lost (2c).
If only the worker was paused, or every quota refused its last copy, the node stayed for ever instead.

**Cause.** Only its owner could move a worker's object.

**Fix.** After SIGTERM, a node [hands on the last copies of a worker that has moved nothing for 2 s](../last-copies-in-drains.md#a-worker-that-does-not-move-its-copies). The new holder reports them, and drops them if the worker has freed them or has ended.

**Test.** `tests/cluster/durability/test_sigterm_and_silent_workers.py`.

**Cost.** A vanished worker's objects now outlast a rolling restart, and take their room until `--orphan-time` or `plasmid remove`. If no member takes them, they keep the node for as long. A worker can exceed its quota on a node.
