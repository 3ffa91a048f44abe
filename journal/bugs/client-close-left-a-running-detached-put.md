# `close()` during another thread's detached put left its objects for good

Status: fixed.

**How it showed.** An independent tester of the clients left `with store:` while another thread was in a `put_many` with `detached=True` and `copies=2`. The put raised for every input, and about 100,000 objects stayed whose refs nobody had. That breaks 6a.

**Cause.** [`close()` waited only for frees that had begun](client-close-cuts-off-a-failed-puts-free.md). The put failed afterwards, when its free could no longer be sent.

**Fix.** The session knows the numbers of detached objects from their seal until their put returns. `close()` cancels the open calls and frees those objects, and a put whose objects it has freed returns only errors. Destroying a `PendingPut` frees them too.

**Test.** `test_closing_frees_the_objects_of_a_detached_put_under_way`, from another thread and from a signal handler.

**Cost.** A detached put keeps 8 bytes for each object until it returns. If it is cut off by `close()`, it no longer gives the refs of its finished batches.

**Wrong guesses.** That `close()` could wait for the puts to undo themselves. A paused put has no thread, and a signal handler runs on the put's own.

**Review.** A second tester ran 1,240 rounds of closes beside puts and pauses. Only two closes at once left up to four objects of `asyncio` puts, since one ended the connection during the other's undo. They now take turns, and the second undoes nothing: `test_a_close_waits_for_another_that_is_undoing_a_call`.
