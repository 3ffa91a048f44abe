# With thousands of asyncio writes waiting, later ones wait for a thread and hear late of a silent node

Status: open.

**How it showed.** With their destination frozen, the last of 2,000 separate `scatter` calls of one `AsyncStore` failed after 1.1 timeouts, on a busy machine. Beyond 4,096 waiting writes, a further one does not begin until one of them ends, even if it would fit, and its timeout begins only then. The same goes for `locations` and `run`. Nothing is lost, and every call ends.

**Cause.** A write is a blocking call, which needs a thread from its first byte to its last reply. A pool has at most 4,096, and starting thousands takes time.

**Fix.** None yet. [Frees now wait without a thread](client-asyncio-frees-heard-late.md). For writes that means making the client's put, with its batches and its copies, resumable after each wait, which was not tried. One `scatter` or `put_many` of many objects takes one thread.

**Test.** `test_writes_beyond_the_most_threads_hold_up_no_other`, which is expected to fail.

**Cost.** None.
