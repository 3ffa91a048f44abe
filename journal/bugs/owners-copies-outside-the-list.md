# A drain left an object's only primary on a node outside `--peers`

Status: fixed.
Reproducer: `owner_drain_moves_data_to_a_node_outside_peers`

**How it showed.** A short-lived node that was in nobody's list had read an object. A drain of the object's home promoted that cached copy, and the
object ended with the short-lived node.

**Cause.** Promotion took any cached copy, without looking at the list.

**Fix.** A primary outside the list counts only if it is the home that the user chose. If no primary is left, such a copy is still promoted, so that
it is not evicted, but only until a listed node has one.

**Test.** `test_a_drain_moves_nothing_to_a_node_outside_the_list`, `Inspection.TheLastCopyOutsideTheListIsPromotedOnlyUntilAListedNodeHasOne` and
`Inspection.AHolderThatWasTakenOffTheListIsReplaced`.

**Cost.** One more transfer where a promotion used to do.

**Review.** An independent review found that a home outside the list [kept its standing through a restart](owners-restarted-home-outside-the-list.md). That is fixed.
