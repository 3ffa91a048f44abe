# A scatter that began again did not pass over a silent home

Status: fixed.

**Who found it.** An independent tester (a model), with the promise check.

**How it showed.** A detached scatter with two copies raised `NodeUnreachable` after half a timeout, with three sound nodes left. One home was silent, and its buffers had ended up on the caller's node. The other had stored its object, and fell silent before the second copy was made.

**Cause.** The call began again, as it should. But a call that has resorted to its own node passes over no more homes, and the new attempt inherited that.

**Fix.** Each attempt may resort to its own node once.

**Test.** `test_a_scatter_that_begins_again_passes_over_a_home_that_had_stored_its_part`.
