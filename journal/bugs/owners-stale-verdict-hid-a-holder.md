# `locations` named one holder just after two copies were made

Status: fixed.

**How it showed.** Once, under faults, and never again in 81,804 answers. That run was not traced. Reading found one way to get this answer.

**Cause.** A probe that began during a cut could fail just after the cut had healed and the holder had confirmed its copy. The owner then took the
holder for dead, and left it out.

**Fix.** If a holder confirms a copy while a probe of it is long overdue, that probe's failure only starts another.

**Test.** `Repair.AVerdictOnASilenceThatAConfirmationHasEndedHidesNoHolder`.

**Cost.** A holder that dies just then is missed after up to 1.4 timeouts, which 6b allows.
