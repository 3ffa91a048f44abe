# A C++ event loop never heard that its own node was silent

Status: fixed.

**How it showed.** An independent tester of the clients used `start_get` with `Wait::ready`, as the header describes, and paused the worker's node. Neither `ready` nor an error came in ten timeouts (3c).

**Cause.** Only a blocked call counted its node's silence. `plasmid.aio` makes such a call for that purpose, but the C++ client did not.

**Fix.** While a call has a `ready`, the session counts the silence for it and pings the node, by the same ticks as a blocked call. It then calls `ready`, and the next wait gives `kNodeUnreachable`, unless the node has been heard meanwhile. A paused put fails all its batches on that one verdict.

**Test.** `test_a_cpp_event_loop_hears_that_its_node_is_silent`, which hung without the fix.

**Cost.** While such calls wait, the session's thread wakes 20 times in a timeout and looks at each open call, and a quiet node gets a ping five times in a timeout.

**Review.** A second tester tried six kinds of call with short and long pauses, and all errors came in time. But an abandoned `asyncio` wait left its verdict to a wait that began just after the thaw. `plasmid.aio` has its own watch, so it now sets `Wait::caller_watches_node`: `test_an_asyncio_wait_that_begins_after_a_thaw_is_not_failed_for_the_pause`.
