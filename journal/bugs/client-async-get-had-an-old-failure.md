# An asyncio get raised for a pause that was long over

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** A program ran its event loop for one call at a time. One get timed out while its node was paused. Three timeouts after the node had resumed, the next get raised `NodeUnreachable`.

**Cause.** The first get's probe of the node failed while the loop stood. Its error went to whoever waited next.

**Fix.** A wait takes the queue's reports before it relies on a probe that is already there.

**Test.** `test_a_get_is_not_given_the_failure_of_a_pause_that_is_over`.

**Cost.** None known.
