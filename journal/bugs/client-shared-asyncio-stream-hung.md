# Tasks that shared an asyncio stream hung

Status: fixed.

**How it showed.** Three tasks ran `async for` over one `AsyncStream`. The last to wait got the objects, and the others never returned. `aclose` did not end them either.

**Cause.** [A later `Wait::ready` replaces an earlier one](client-cpp-callbacks.md), and each task's wait had a number of its own. So the answer woke only one task.

**Fix.** All who wait for one request share a number, and its ring wakes them all. So does `aclose`.

**Test.** `test_tasks_that_share_a_stream_all_get_their_turn`, `test_closing_a_stream_ends_the_tasks_that_wait_in_it`, `test_all_tasks_that_wait_for_a_push_hear_of_its_end`.

**Cost.** None.

**Review.** An independent review ran the tests 20 times on two cores and once under ASan, and otherwise only read the code.
