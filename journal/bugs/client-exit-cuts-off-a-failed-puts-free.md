# A large detached put that has failed leaves objects if the process exits at once
Status: open.
Reproducer: none; an independent review of [the windows of frees](store-many-frees-take-heap-unasked.md) found it.

**How it showed.** A `put_many` of 300,000 detached objects with `copies=2` timed out, and the script ended without closing its connection. Objects stayed whose refs nobody had. That breaks 6a.

**Cause.** The put starts their free and does not wait for it, since its caller's time is up. The free ends with the connection.

**Fix.** None yet, but [`close()` waits for it](client-close-cuts-off-a-failed-puts-free.md). To wait in the put would make its `Timeout` late. To wait at the process's exit would take locks that its other threads may hold, and was not built.
The node could instead keep detached objects provisional until their put has ended, which would also cover a worker that is killed.

**Test.** `test_an_exit_lets_a_failed_detached_put_free_its_objects` is expected to fail.

**Cost.** None.
