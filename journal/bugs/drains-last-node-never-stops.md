# The last node of a cluster never stops if its SIGTERM comes late

Status: open.

**Who found it.** An independent tester (a model).

**How it shows.** A whole cluster is stopped, and its last node gets SIGTERM over `T` after the others have left, or soon after a member has crashed. If it has a dataset or a detached object, it logs `staying` and never exits. Nothing is lost, and SIGINT stops it.

**Cause.** Since 5c83eaea [a node stays for its last copies](../last-copies-in-drains.md), unless a member has just said that it is stopping too and none is lately silent.

**What was tried.** No fix is possible. The node sees exactly what it sees in a rolling restart whose other nodes are slow to return. Each looser rule that we had [lost everything there](drains-took-a-restart-for-the-clusters-end.md). `--drain-time` sets a limit.

**Test.** `test_the_last_node_stops_though_its_sigterm_comes_late`, expected to fail, in `make soak`.
