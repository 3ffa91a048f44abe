# A large detached put that had failed left objects if its process was killed at once
Status: fixed.
Reproducer: none; an independent review of [the windows of frees](store-many-frees-take-heap-unasked.md) found it.

**How it showed.** A `put_many` of 300,000 detached objects with `copies=2` timed out, and the script ended without closing its connection. Objects stayed whose refs nobody had. That breaks 6a.

**Cause.** The put starts their free and does not wait for it, since its caller's time is up. The free ends with the connection.

**Fix.** Since detached objects are a job's, the node keeps the numbers of those that still lack copies (`OpenPuts`), and frees them in steps when their worker ends. The test of an abrupt exit passed 10 of 10 runs.
An object that has all its copies stays if its creator is killed before passing on the ref, which is not promised otherwise. The rest of this entry is about version 1.1.

There the fix was partial. `exit()` now waits for the frees of its node's detached objects, [as `close()` does](client-close-cuts-off-a-failed-puts-free.md). That covers the end of a script and a return from `main`. The wait looks only at atomic counters (`ExitDelay`), since a signal handler may call `exit()` on a thread that holds the session's lock.

What was left: a process that is killed, or that calls `_exit` as a forked `multiprocessing` child does, before the free has ended. To wait in the put would make its error late. That wait was timed with `close()`, which makes it: with a frozen holder and `T` of 10 s it takes 1 s, so a `timeout=1` would end after 2.1 s, and a scatter's `NodeUnreachable` would come after 10.4 s, against 3c.

A message that names a range of objects, which the node frees by itself, was built and not kept. In 20 runs that timed out and called `_exit`, it left no object. Without it, 15 of 20 runs left from 16,000 to 173,000 of 300,000.
But the node then freed them all at a stroke, and answered nobody for up to 136 ms instead of 45 ms. That grows with the put, and takes heap unasked, which is [the bug that the windows mended](store-many-frees-take-heap-unasked.md).
The node would need a bounded, paced queue of ranges that outlasts their worker. A range can also be stuck behind a seal in a full socket, and nothing helps a process that is killed before its put has failed.

The node could keep detached objects provisional until their put confirms them. But a put that has timed out has no time to confirm the refs that it does give, and a confirmation that is lost would turn this leak into a loss.

**Test.** `test_an_exit_lets_a_failed_detached_put_free_its_objects` and `test_an_exit_does_not_wait_for_ever_for_a_frozen_nodes_free`. `test_an_abrupt_exit_lets_a_failed_detached_put_free_its_objects` ends with `_exit`.

**Cost.** An exit can take as long as such a free, or `0.8 T` if one is open and the node is silent.
