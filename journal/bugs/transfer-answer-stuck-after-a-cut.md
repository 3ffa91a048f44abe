# After a cut, pongs put off an error while the answer that it needed was stuck

Status: fixed.

**How it showed.** Errors were late at the simulator's seeds 34261, 61999, 601734, 770214, 796950 and 859578 in version 1.0, and at 340919 later.

**Cause.** After a cut, TCP is slow to resume the usual connection, and the probe link is back first. Its pongs renewed the wait for the owner or a holder, while the `Lookup` or the `Query` lay in the usual one. A second cut then cost a whole new timeout. [Questions were repeated on the probe link](transfer-error-waited-behind-payload.md) only if payload was in flight to that peer.

**Fix.** They are repeated whenever a pong on the probe link has overtaken them. If the second cut comes within a round trip of that pong, the error [is still late](transfer-holder-named-late.md).

**Test.** `LateErrors.ALookupThatIsStuckAfterACutIsRepeatedOnTheProbeLink`.

**Cost.** A batch of questions may be answered twice after a cut.

**Review.** An independent review read this fix, and found no fault in it.
