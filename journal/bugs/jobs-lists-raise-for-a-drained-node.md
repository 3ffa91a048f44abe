# Lists raise for a node that was drained and then killed

Status: open.

**Who found it.** An independent tester (a model), in [two records of calls](../runs/checks-of-2.1.md).

**How it shows.** A drain succeeds, and the node is then killed or switched off. `refs`, `jobs` and `datasets.ls` can raise `NodeUnreachable` for it, though it had no last copy. `plasmid remove` ends that.

**Cause.** By reading: [a silent member counts](../whole-lists.md) for everything with one copy, and its record does not say that its drain had finished.

**What was tried.** Nothing yet.

**Test.** `test_a_node_that_was_drained_and_then_killed_fails_no_list`, expected to fail.
