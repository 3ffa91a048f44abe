# A put that raised left its dataset behind

Status: fixed.
Reproducer: `known_dataset_put_leaves_primaries`, `datasets_put_that_times_out_stays`

**How it showed.** If a put's node died while it was copying, the cluster went on to make all the primaries. A put whose timeout came just after its node's answer stayed too. Nobody had the name of either.

**Cause.** A primary was final from its order on, and only the put's own node could take it back. That node took its own answer for the caller's success.

**Fix.** Copies on other nodes are provisional until all exist. They answer only to the put's node, and go when it has been silent for `0.7 T` or knows of no such put. The name is given once each has confirmed that it is final.
A caller that raises sends `WithdrawPut`. [One round trip remains](datasets-put-whose-node-dies-at-its-end.md).

**Test.** The `UnfinishedPuts` tests, and `test_a_put_that_times_out_just_as_it_succeeds_leaves_nothing`.

**Cost.** A put of several copies takes one more round trip. If its node pauses for `0.7 T`, the copies are fetched again.

**Wrong guesses.** That `WithdrawPut` could leave an unanswered put to the `Cancel` that follows it. One put in a thousand succeeded between the two.

**Review.** An independent review began puts under random faults, in `DatasetTurmoil`. In 21,000 seeds no put that gave its name had a provisional copy counted, and none that raised left anything while its node lived. Like a free, a withdrawal is forgotten if all who heard of it restart before it reaches a holder.
