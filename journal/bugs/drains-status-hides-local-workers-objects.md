# A node exited with 0 though its own workers' objects ended with it

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** A node got SIGTERM while one of its workers still owned objects. It logged `drained` and exited with 0, and those objects ended, even with `copies=2`. A rolling restart that looked for status 3 saw nothing (8d).

**Cause.** The count of last copies leaves out the node's own workers, since no drain can save their objects.

**Fix.** A worker's `Pong` says how many objects it has. The node exits with 3 if a worker that is still connected has any, or has not answered since the signal. Counting the store's copies would have missed scattered objects.

**Test.** `test_the_status_tells_if_a_workers_objects_end_with_the_node`.

**Cost.** `Pong` grows by 8 bytes. A paused worker gives status 3 even if it owns nothing, and keeps a lone node for 2 s.
