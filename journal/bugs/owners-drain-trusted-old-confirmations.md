# A drain called a node safe to stop while it had the only copies of objects

Status: fixed.
Reproducer: `owner_drain_succeeds_though_its_destination_died`, `owner_last_cached_copy_is_never_saved`

**How it showed.** The node that was receiving a drain's objects died halfway. The drain succeeded, and stopping the drained node lost 2,488 of 4,000
objects. In another case a home died while the only other copy was cached on a draining node. That object was never saved again.

**Cause.** A drain ended when the node had no primaries left. It did not look at the copies that had become cache, and nobody probes the holder of a
single copy. An owner was also sent the list of nodes only once it had used `copies` or been drained, so until then it could copy nothing. Any other
`Demote` could rest on equally old news.

**Fix.** `Demote` is now only a hint. The holder retains the copy, and lets go once the owner has had the other primaries hashed and their holders
probed anew. A drain asks that about every copy on the node. [Durability](../../docs/durability.md#giving-up-a-primary) has the argument. An owner
gets the list of nodes with its first report.

**Test.** `test_a_drain_waits_for_what_its_destination_took_and_lost` and `test_the_last_cached_copy_is_saved_before_its_node_is_called_drained`. The
unit tests `Handover.*` and `Inspection.*` hold back and repeat each answer. The simulator has a new rule, `8a saved elsewhere`.

**Cost.** Four new messages, and changes to `Drain` and `Undrained`. A drain has the primaries of all its copies hashed once, and takes at least three
polls. Its node's memory is not free for readers until it ends. A silent owner now holds up a drain even if the node only caches its objects, unless
that owner's node refuses connections.

**Review.** An independent review drained and killed three of seven nodes at once, 180 times, with spilled, adopted, cached and detached objects, cancels, and pauses of up to 1.3 timeouts.
It did the same with 400,000 objects, and with 200,000 of two copies. Nothing was lost. Holding back answers found [two ways to let go unasked](owners-second-demotion-let-go-unasked.md)
and [two wrong excuses](owners-brief-refusal-excused-an-owner.md), all fixed. A [copied name](owners-copied-name-takes-primaries.md) can still mislead a drain.
