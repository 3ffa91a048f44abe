# Broken connections failed a transfer that was only waiting for room

Status: fixed.
Reproducer: `known_breaks_fail_a_waiting_transfer`

**How it showed.** A get and a push that waited for room failed at the hundredth broken connection, although each connection had worked.

**Cause.** Every break counted, and only a piece cleared the count. A transfer that waits for room asks for no piece.

**Fix.** A break counts against a fetch only if it wanted bytes and was not waiting for the budget. It counts against a push only if the connection carried nothing, or left a piece undelivered.

**Test.** `BadLinks.BreaksDoNotCountAgainstAReadThatWaitsForRoom`, `BadLinks.BreaksDoNotCountAgainstAPushWhoseDestinationAsksForNothing`.

**Cost.** None.

**Review.** An independent review let connections stall instead of break. That [failed a waiting read](transfer-working-connections-counted-as-stalled.md), and is fixed.
