# With thousands of asyncio writes waiting, later ones waited for a thread and heard late of a silent node

Status: fixed.

**How it showed.** With their destination frozen, the last of 2,000 separate `scatter` calls of one `AsyncStore` failed after 1.1 timeouts, on a busy machine. Beyond 4,096 waiting writes, a further one did not begin until one of them ended, even if it would fit, and its timeout began only then.

**Cause.** A write was a blocking call, which needs a thread from its first byte to its last reply. A pool has at most 4,096, and starting thousands takes time.

**Fix.** The client's put can pause before each of its waits: for room, for a batch to be saved, and for copies (`PendingPut`). It is the blocking call's own code, which `put_joined` now shares. An `AsyncStore`'s put, scatter or value gives up its thread after 20 ms of waiting, or at once if many have. One thread listens for the node's answers and queues those puts again, ahead of new ones, so they go on even while the loop is busy. A cancelled one is run to its end with its waits failing, and is then undone as before. [Other calls](client-other-asyncio-calls-take-threads.md) still take a thread, and starting a write still takes time. On a heavily loaded machine, the last of 2,000 scatters to a frozen node failed after 1.1 timeouts instead of 2.4, and the last of 10,000 after 2 instead of 10.

**Test.** `test_writes_beyond_the_most_threads_hold_up_no_other`, `test_any_number_of_writes_can_wait_for_room`, `test_writes_beyond_any_number_of_threads_share_one_timeout`. `test_writes_that_pause_at_every_step_are_whole_or_leave_nothing` and `test_a_paused_write_goes_on_while_its_loop_is_blocked` guard the new path.

**Cost.** Speed: a small `put` of an `AsyncStore` takes two round trips to its node instead of one, and each pause is a change of threads.

**Wrong guesses.** To resume on the event loop would stop a write whenever its program blocks the loop, which a write on a thread never minded.

**Review.** An independent review cancelled every kind of write at random moments, with and without copies, scopes and `detached`, while it changed the buffers, closed the connection or froze either node, also under ASan and TSan. No object was wrong or left behind. 300 writes to a frozen node all failed within `T`. To cancel 5,000 paused writes at once took 3 to 4 s on a busy machine.
