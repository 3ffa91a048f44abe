# An `evict` on the smaller side of a new cut goes unheard

Status: open.

**Who found it.** It is what remains of [a wider bug](proxystore-nodes-cut-off-together.md).

**How it shows.** Two nodes of five are cut off, and one evicts an object before it has found the others down. The call returns, and the larger side serves its copy until the heal.
By reading, members that were [cut off in turn](jobs-lists-miss-late-company.md) can also both take theirs for the larger side.

**Cause.** A free needs only one other node's confirmation.

**What was tried.** On paper, the larger side could raise too. Two machines that vanish would then fail every read in the cluster until they are removed.

**Test.** `test_an_evict_on_the_smaller_side_of_a_new_cut_raises_or_holds`, expected to fail.
