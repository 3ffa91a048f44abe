# A cancelled asyncio load left a detached job

Status: fixed.

**Who found it.** An independent tester (a model), at 831657b4.

**How it showed.** The cancellation came after the load's thread had finished, and before the event loop had heard of it. A retry then made a second job of that label.

**Cause.** The result of a cancelled call on a thread was dropped.

**Fix.** Such a result is undone, which for a load ends its job.

**Test.** `test_an_asyncio_load_that_is_cancelled_just_as_it_ends_leaves_no_job`.

**Cost.** None.
