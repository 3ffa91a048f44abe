# Some asyncio calls did not end as the blocking ones do

Status: fixed.

**How it showed.** Any `TimeoutError` inside a call became "the timeout passed", though the caller had given none: a drain's report of what was stuck was lost that way. Leaving `async with store.create()` raised if the draft had been discarded inside it. A cancelled `connect` left a connection and its thread for the life of the process. `open` had no `verify`.

**Cause.** The limit did not check that it had expired. The block sealed without looking at the draft's state. The thread that connects cannot be cancelled, and a `Store` that is dropped stays connected.

**Fix.** Both checks are made, a cancelled `connect` closes what its thread makes, and `open` takes `verify`.

**Test.** `test_a_calls_own_timeout_error_is_not_taken_for_the_callers`, `test_a_draft_can_be_discarded_inside_its_block`, `test_a_cancelled_connect_leaves_no_connection`.

**Cost.** None.

**Review.** An independent review ran the tests 20 times on two cores and once under ASan, and otherwise only read the code.
