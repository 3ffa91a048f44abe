# A node that had just started, thawed or been cut off answered for the cluster

Status: fixed.

**How it showed.** An independent tester (a model) found it. It listed nothing, called a living job ended and a dataset lost, served a freed object, and confirmed ends that nobody else had.

**Cause.** Calls took the answers of the members that the node happened to know for the cluster's.

**Fix.** They wait until the node [has caught up](../catching-up.md), ask the members that it has come to know, and otherwise raise `NodeUnreachable`. After a pause, a put asks about its job again, and a get waits `T/5` for frees.

**Test.** `test_a_node_that_has_yet_to_join_gives_no_answer_about_the_cluster`, `test_a_node_that_was_paused_catches_up_before_it_answers`, and `CatchingUp`.

**Cost.** See [the decision](../catching-up.md#costs). While a member is silent, a job whose end all have forgotten raises `NodeUnreachable`, and not `JobEnded`.
