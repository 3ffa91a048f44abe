# An `evict` on the smaller side of a new cut went unheard

Status: fixed.

**Who found it.** It is what remained of [a wider bug](proxystore-nodes-cut-off-together.md).

**How it showed.** Two nodes of five were cut off, and one evicted an object before it had found the others down. The call returned, and the larger side served its copy until the heal.

**Cause.** A free needs only one other node's confirmation, and the connector then asked the view, which is up to `T` late.

**Fix.** If a holder or a recorder is silent, the free of an `evict` asks all members. It fails unless those that answer outnumber those that may be running elsewhere, which is the rule by which reads go on.

**Weighed.** The larger side could raise too, but two machines that vanish would then fail every read. To hold all frees to this rule would fail them among the survivors of a large wave.

**Test.** `test_an_evict_on_the_smaller_side_of_a_new_cut_raises`.

**Cost.** Beside a member that has just fallen silent, an `evict` sends a message to each member. By reading, members that were [cut off in turn](jobs-lists-miss-late-company.md) can still both take theirs for the larger side.
