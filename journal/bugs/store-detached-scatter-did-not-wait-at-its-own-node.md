# A detached scatter that resorted to its own node did not wait for room

Status: fixed.

**Who found it.** An independent tester (a model), with a recorded load.

**How it showed.** A scatter with `detached=True` passed over a paused home. Its own store was full for a moment, and it raised `StoreFull` at once, against promise 3e.

**Cause.** The call began again in order to book room. But one local batch in the standing job sends no request for a booking, so the first attempt's request refused all sixteen attempts.

**Fix.** Every later attempt sends the request.

**Test.** `test_a_detached_scatter_that_resorts_to_its_own_node_waits_for_room`.

**Cost.** None.
