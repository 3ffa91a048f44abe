# A put or an open raised SystemFailure when its own node had ended

Status: fixed.
Reproducer: `history_dataset_put_blames_the_system_for_its_dead_node`

**How it showed.** About one put in five whose node was restarted raised `SystemFailure`. So did an open whose node was being stopped.

**Cause.** The caller found the node's files gone before it had noticed that the connection had ended.

**Fix.** After a failed system call, the caller asks its node for an answer, and raises `NodeUnreachable` if none comes. A put no longer opens the finished files, which it does not need.

**Test.** `test_a_loader_whose_files_go_with_its_node_blames_the_node`.

**Cost.** One round trip to the node, after such a failure.

**Review.** An independent review found nothing, by reading and by running the reproducer again.
