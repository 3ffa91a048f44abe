# `close()` in a signal handler could wait for ever during detached `asyncio` puts

Status: fixed.

**How it showed.** A tester's handler of SIGTERM called `close()` while 16 tasks made detached puts, and 4 of 1,500 calls never returned (A7). With `sys.exit` in the handler, the `close()` of `with store:` hung, or else the exit did.

**Cause.** `close()` waited for each write to be taken or undone, which could be up to the very frame that the handler had interrupted. And an exception inside `Condition.__enter__`, which is Python code, left a pool's lock held.

**Fix.** `close()` takes none of a write's locks, and leaves nothing to another thread. It bars further calls of the store, waits only for one that is under way on another thread, and frees what was not taken. The pools enter their lock directly.

Reading also showed that a put which was dropped just as another thread closed could forget its objects before it had begun to free them. The order is now the other way round. That has no test.

A handler that raises can still hang `asyncio.run` itself, with or without Plasmid. `loop.add_signal_handler` is safe.

**Test.** `test_a_handler_can_end_a_detached_async_put_at_any_line`. The tester's program then returned in 1,500 of 1,500 runs.

**Review.** With `sys.exit` in the handler of a real SIGTERM, none of 1,200 programs hung in `close()` or at the interpreter's exit. 14 hung while `asyncio.run` cancelled its tasks, as did 17 of 300 that only called `asyncio.to_thread`.
A `close()` that interrupted another at a random line, beside 16 tasks' detached puts, left no object in 2,332 rounds.

**Cost.** An object may be freed twice.
