# The last node of a cluster stays if its SIGTERM came late

Status: no fix. It is what promise 8d says, and `plasmid stop --all` is the way to end a cluster.

**Who found it.** An independent tester (a model).

**How it shows.** A whole cluster is stopped, and its last node gets SIGTERM over `T` after the others have left, or soon after a member has crashed. If it has a dataset or a detached object, it logs `staying` and never exits. Nothing is lost, and SIGINT stops it.

**Cause.** Since 5c83eaea [a node stays for its last copies](../last-copies-in-drains.md), unless a member has just said that it is stopping too and none is lately silent.

**What was tried.** No fix is possible. The node sees exactly what it sees in a rolling restart whose other nodes are slow to return. Each looser rule that we had [lost everything there](drains-took-a-restart-for-the-clusters-end.md). `--drain-time` sets a limit.

**Instead.** The operator now says what the node cannot know: `plasmid stop --all` discards the cluster's data and stops every node, also one that is staying. That node's log names the command, and `plasmid stop` refuses at once on a last node.
After a bare SIGTERM it still stays, since it holds the only copy of saved data.

**Test.** `test_a_last_node_that_stays_after_a_signal_says_how_to_stop_it` and `test_a_stop_saves_the_nodes_objects_and_the_last_node_says_how_to_stop_it`. They replace a test that expected the node to exit, and so to lose its objects.
