# What a stream has read ahead can leave no room for a call in its own loop

Status: open.

**How it showed.** An independent tester of the store found it. A store of 256 MiB was full of cached samples of 16 KiB. A worker streamed them in shuffled order, and released each view. A put or a get of 8 MiB inside that loop raised `StoreFull` after `--full-timeout` (9a). Nothing is lost. A loop of `get`, or of streams that each end before the large call, does not meet it.

**Cause.** A stream pins up to 8,192 objects on the node, and as many that the worker has yet to yield. Those that were already there lie all over the store, so no stretch between them is long enough. They are not released, since the stream's caller is the one that waits.

**Fix.** None. Three designs were worked through and not built.
- To read ahead only in one part of the store does not help, since objects that are fetched land wherever the coldest cache was.
- To give up only the node's pins leaves the worker's, which cut the store as finely.
- The worker would have to give back what it has not yielded, cancel its stream, and ask for the rest anew. That needs a message from the node, and a lock for each stream, since the thread that hears it is not the stream's. It also starts the timeouts of those objects again.

**Test.** `test_a_put_succeeds_in_the_loop_of_a_stream_of_cached_objects` is expected to fail.

**Cost.** None.
