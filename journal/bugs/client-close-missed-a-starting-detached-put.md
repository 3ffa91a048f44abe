# `close()` missed a detached `asyncio` put that was just beginning

Status: fixed.

**How it showed.** An independent tester of the clients called `close()` on another thread while an event loop began and cancelled detached puts. In 32 of 150 rounds, objects stayed whose refs nobody had. That breaks 4c.

**Cause.** `close()` undoes the calls that are on its list when it looks. A put joined that list only after it had been started, and so could succeed between the look and the end of the connection. When its task was then cancelled, its free could no longer be sent.

**Fix.** A put joins the list before it is started, and then fails if `close()` has already begun.

**Test.** `test_a_detached_async_put_that_begins_during_a_close_makes_nothing`.

**Cost.** None.
