# A dropped connection that owned nothing was never closed

Status: fixed.
Reproducer: `client_dropped_connections_are_never_closed`

**How it showed.** Each task that called `plasmid.connect().get(ref)` left 7 descriptors and a thread, so a pool's worker failed after 144 tasks.

**Cause.** Objects must outlive their `Store`'s garbage collection, so the binding leaked every client that had not been closed.

**Fix.** It calls `Client::release`. The connection then ends with its last view or other handle. If it still has objects or unfinished frees, its own thread closes it when they have gone.

**Test.** `test_a_dropped_connection_that_owns_nothing_is_closed_with_its_last_handle`, `test_a_dropped_connection_lasts_for_as_long_as_its_objects`.

**Cost.** Once such a connection has closed, a get of one of its freed objects raises `OwnerDied` instead of `ObjectFreed`. Promise 3b allows both.

**Review.** An independent review dropped stores that had each kind of handle. No object was lost, and no descriptor left.
