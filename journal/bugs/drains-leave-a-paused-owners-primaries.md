# SIGTERM loses the objects of a worker whose node is paused

Status: open.

**Who found it.** An independent tester (a model).

**How it shows.** A node has the only copy of a worker's object, and gets SIGTERM while that worker's node is paused or cut off. After 25 s it exits with status 3, though a third node is empty. The worker returns, and its object is lost. That breaks promise 2c.

**Cause.** Only its owner can move a worker's object. `Drain::has_saved_last_copies` does not wait for a worker whose node is down.

**What was tried.** No fix was built. To wait would keep a node for ever once a machine has vanished, so [this was chosen](../last-copies-in-drains.md). A fix must hand the copy on without its owner, as is done for a job's object, and tell the owner later.

**Test.** `test_sigterm_loses_no_object_whose_owners_node_is_paused`, expected to fail, in `make soak`.
