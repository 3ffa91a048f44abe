# What was put on a lone node cannot be drained by hand to its one successor

Status: open.

**Found by** an independent tester (a model).

**How it showed.** A lone node had a plain `plasmid put`, and another joined to replace it. `plasmid drain` then failed for want of a third node. Nothing is lost: the second copy is made, and SIGTERM stops the node.

**Cause.** [A default now always records two copies](jobs-default-copies-followed-a-wrong-view.md), and a drain by hand wants all of them elsewhere. That fix stays, since the bug that it mends lost data.

**Not tried.** A drain could make do with one copy of a default, as a put does. But a dataset's holder cannot tell a default from `--copies 2`, so its share would have to say so.

**Test.** `test_what_was_put_on_a_lone_node_can_be_drained_to_its_successor`, expected to fail.
