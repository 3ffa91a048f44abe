# Searches barred each other from holders beyond the sixteenth

Status: fixed.
Reproducer: `scale_list_broadcast_hangs_when_its_source_is_silent`, `owner_gather_stalls_after_a_rolling_drain`

**How it showed.** After 20 nodes had been drained in turn, a gather of 4,000 small objects took 286 s instead of 0.1 s. When the source of a broadcast list fell silent, some readers waited for minutes for `ObjectLost`.

**Cause.** A search passed over any reserve that owed a proof. Calling up a reserve probes its node, which then owes one, so the first search barred all others until the next tick.

**Fix.** Only a reserve whose proof is overdue is passed over.

**Test.** `LargeSearches.ASearchThatCallsUpAReserveKeepsNoOtherFromIt`.

**Cost.** None.

**Review.** An independent review read the rule, and found nothing.
