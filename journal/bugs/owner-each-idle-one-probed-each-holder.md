# Each idle owner probed each of its holders

Status: fixed.
Reproducer: `idle_owners_probe`

**How it showed.** 64 idle workers cost their node 0.6 of a core among 600 nodes.

**Cause.** Each owner asked for its own probe of each holder at every beat.

**Fix.** The node [pings each holder once](../membership.md#one-ping-for-each-pair-of-nodes) for all its owners, and warns them only if a pong is late.

**Test.** `Repair.OnlyTheHoldersOfSeveralCopiesAreGuardedAndOnlyWhileThereAreAny`, and `Guarding.ManyOwnersShareOnePingAndAreWarnedOnlyIfItIsLate`.

**Cost.** An owner learns of a silent holder up to 6 ticks later than it did, which is still within `1.5 T`.
