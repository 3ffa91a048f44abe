# An AsyncStore hung in a new loop or child, held small puts behind waiting ones, and heard late of a silent node

Status: fixed.
Reproducer: `client_async_store_hangs_in_a_new_loop_or_child`, `client_async_puts_that_wait_block_one_that_fits`, `client_async_calls_hear_late_of_a_silent_node`

**How it showed.** A get never returned in a second event loop, and a put never returned in a forked child. Eight puts that waited for room blocked a ninth that fitted. With the node frozen, the last of 64 puts failed after 6.4 timeouts.

**Cause.** The bell and the watcher belonged to the first loop that had a waiting task. The child believed in its parent's threads. Calls queued for eight threads, kept them while they waited, and began to count silence only once they had one.

**Fix.** Each loop has a bell of its own, and a child's calls fail at once. One thread watches the node for all calls, queued ones too. After each answer from the node, it lets a pool have three threads for each call that has run for 40 ms.

**Test.** `tests/cluster/python/test_aio_crowds.py`.

**Cost.** A thread for each write that waits, up to 4,096 in a pool; further calls queue behind those. While calls wait, the node is asked for its counters 20 times a second instead of 10.

**Review.** An independent review ran thousands of frees and scatters against a frozen node, and hundreds of `put_value` calls. It found that [the pool grew for pickling](client-asyncio-pool-grew-for-pickling.md) and that [frees heard late](client-asyncio-frees-heard-late.md), which are fixed. So are [writes beyond the threads](client-queued-asyncio-writes.md).
