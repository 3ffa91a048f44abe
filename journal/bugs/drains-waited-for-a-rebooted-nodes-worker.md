# A drain never ended if the node cached an object of a rebooted machine's worker

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** The drain raised `Timeout` with all nodes up.

**Cause.** The cache of a dead worker was excused only while its node refused connections.

**Fix.** A worker whose node has another life, and that has not answered for 16 ticks, counts as one whose node is down.

**Test.** `test_a_rebooted_machines_worker_holds_up_no_drain`.

**Cost.** None.
