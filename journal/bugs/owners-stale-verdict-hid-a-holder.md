# `locations` named one holder just after two copies were made

Status: fixed.

**How it showed.** Once, under faults, and never again in 81,804 answers. That run was not traced. Reading found one way to get this answer.

**Cause.** A probe that began during a cut could fail just after the cut had healed and the holder had confirmed its copy. The owner then took the
holder for dead, and left it out.

**Fix.** When a holder stores a copy, the owner's node counts the silence of its open probes from then.

**Test.** `OwnersNode.DoesNotCallAHolderDeadForASilenceThatEndedWithAStoredCopy`.

**Cost.** None.

**Wrong guesses.** That the owner could do this itself, when it is asked for copies. That request can come a timeout after the home's confirmation,
and the simulator found dead homes that were then missed too late.

**Review.** An independent review saw the test fail without the fix. It could not replay the original run either, so it is not proved that this was its cause.
