# Lists raise for a node that was drained and then killed

Status: fixed.

**Who found it.** An independent tester (a model), in [two records of calls](../runs/checks-of-2.1.md).

**How it shows.** A drain succeeds, and the node is then killed or switched off. `refs`, `jobs` and `datasets.ls` can raise `NodeUnreachable` for it, though it had no last copy. `plasmid remove` ends that.

**Cause.** By reading: [a silent member counts](../lists-by-audits.md) for everything with one copy, and its record does not say that its drain had finished.

**Fix.** Its record claims that, from the poll at which nothing stands in the drain's way until it lapses or is cancelled. A second claim says that the drain did not make do with fewer copies. A tombstone keeps both.

**A wrong guess.** We first meant to settle such a life at once. But it may have had the only record of an object whose two holders have just fallen, so it still counts as a steward.

**Test.** `test_a_node_that_was_drained_and_then_killed_fails_no_list`.

**Cost.** By reading, a drain that is cancelled behind a cut is one more case of [late company](jobs-lists-miss-late-company.md).
