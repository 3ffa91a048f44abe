# A node gave up when its full partner was restarted to make room

Status: fixed.

**Who found it.** An independent tester (a model), who attacked [the rule for last copies](../last-copies-in-drains.md).

**How it showed.** In a cluster of two, a node had stayed for 30 s. It left 2 s after the other was stopped to get a larger store.

**Cause.** Any member's SIGTERM, however late, counted as the stop of the whole cluster.

**Fix.** It counts only within a timeout of the node's own.

**Test.** `Departures.StayWhileAFullMemberIsRestartedToMakeRoom`.

**Cost.** A node that is already staying needs SIGINT if the rest are stopped later.
