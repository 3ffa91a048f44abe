# A call that has saved a part on another node can deadlock with a second call there, and raise StoreFull

Status: open.

**How it showed.** It is what [preemption](store-puts-to-others-deadlock.md) leaves of that bug. Two workers each scatter 40 objects of 1 MiB to a third node of 64 MiB with no spill directory, and free them as soon as the call returns. Both wait for `--full-timeout` (9a). One after the other, they succeed. Nothing is lost.
Two nodes that scatter to each other can do the same, if what one has saved on the other keeps that one from staging. By the code, the same holds for two drafts with `copies=2` that each need the other's node.
A `put_many` on the full node [now yields to such a call](store-put-deadlocked-with-another-nodes-call.md). It can still fail if that call does not fit at all, and keeps its part until its own wait has run out. It can also fail beside a stream of small scatters, since after yielding it needs all of its room at once.

**Cause.** Each call has saved a part of its objects there, and waits for the room of the other's part. The full node cannot tell those primaries from ones whose call has returned, and a preempted call keeps what it has saved on other nodes. A sealed draft cannot be preempted, since its worker no longer has the bytes.

**Fix.** None. The full node could have all senders but one free what their calls have saved there. That was not built: it cannot tell this from a node that is truly full, where hundreds of scatters of a shuffle would throw away what they had saved, and still fail. To tell the two apart, every sender would have to report what each call has saved there and has yet to send. For further copies, not even the worker knows that.

**Test.** `test_two_scatters_that_each_fit_a_third_node_both_finish` is expected to fail. So are `test_a_put_that_fits_finishes_beside_a_scatter_that_does_not`, and `test_scatters_that_keep_half_give_the_right_bytes_after_a_deadlock` with its larger sizes.

**Cost.** None.
