# A destination got half its share some seconds after a one-way cut

Status: fixed.

**How it showed.** The promise check found it at 0709ec32, in the profile `shares` with seed 2980. From 3 s after a cut of its outgoing packets had healed, one destination received 9.5 MB in 7.2 s, and three others about 19 MB each (5b). No host was stalled.

**Cause.** The record shows 0.16 MB/s for 3.8 s, and then a full share. The destination granted 12 blocks at the start, and no more until only three were left, which is the moment at which it recovered.
`Leads` excuses a laggard for four windows at first, but took it back in only at its next grant. A receiver sends no grant while four or more are overdue. So the excuse lasted for nine blocks, at the pace that TCP gives a connection when nobody is held back for it.
The cut probably mattered only because it made that connection new. The record has no log of excuses, so the first one is inferred.

**Fix.** An acknowledgement also ends an excuse that has run out. A destination that has stalled sends none, and so stays excused.

**Test.** `Shares.AnExcuseEndsThoughItsDestinationSendsNoFurtherGrant`. It replaces a test that repeated the promise check's run, and that the suite did not run.

**Cost.** A destination that is slow itself is tried again after each excuse, as was intended, and no longer only when it grants. That costs the others about one part in 64.
