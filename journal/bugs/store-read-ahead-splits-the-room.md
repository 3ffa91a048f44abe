# What a stream had read ahead could leave no room for a call in its own loop

Status: fixed.

**How it showed.** An independent tester of the store found it. A store of 256 MiB was full of cached samples of 16 KiB. A worker streamed them in shuffled order, and released each view. A put or a get of 8 MiB inside that loop raised `StoreFull` after `--full-timeout` (9a). Nothing is lost. A loop of `get`, or of streams that each end before the large call, does not meet it.

**Cause.** A stream pins up to 8,192 objects on the node, and as many that the worker has yet to yield. Those that were already there lie all over the store, so no stretch between them is long enough. They are not released, since the stream's caller is the one that waits.

**Fix.** When a line of `Admission` has seen no progress for 250 ms and pins may be in the way, streams give back what they have read ahead. The node drops its own pins, and sends `Recall` to the workers. A worker keeps the views that it has not yielded under its connection's lock, so whichever thread reads the socket releases them, and names them in a `Return`. The stream then reads nothing ahead until its caller asks again. It stays open on the node throughout, so no timeout starts anew.

**Test.** `test_a_put_succeeds_in_the_loop_of_a_stream_of_cached_objects`, and `tests/cluster/memory/test_read_ahead.py`.

**Cost.** Two new messages, and a stream now lasts until its `Cancel`. Each such call in the loop waits for 250 ms first. Objects that were given back may be evicted and fetched again, or fail if they are freed or lost meanwhile. The worker takes a lock for each object that it yields.

**Wrong guesses.** To read ahead only in one part of the store does not help, since objects that are fetched land wherever the coldest cache was. To give up only the node's pins leaves the worker's, which cut the store as finely. It also seemed that the worker would have to cancel its stream and ask for the rest anew.

**Review.** A tester found that after a fork the recalled views stayed pinned, since nothing woke the thread that looks whether the child has ended. A recall now wakes it: `test_a_stream_gives_way_after_a_fork_whose_child_has_ended`.
