# An idle ProxyStore connector failed its first call after its node had restarted

Status: fixed.

**How it showed.** An independent tester of the clients restarted a connector's node. However much later, its next call raised `NodeUnreachable` (2b), so a rolling upgrade failed one task in each long-lived worker.

**Cause.** The connector connected anew only after a call had failed.

**Fix.** Before each call it looks whether its connection has ended.

**Test.** `test_a_lost_object_raises_and_a_restarted_node_serves_again` and `test_a_connector_of_attached_objects_works_again_after_a_restart` used to require the false error, and now require that the first put succeeds.

**Cost.** A connector that was closed connects again at its next call, instead of the one after.

**Review.** A second tester confirmed that the two changed tests are as strict, and found two gaps. A worker that was suspended during the restart could call before its connection's thread had run, so the socket is now asked too (`test_a_worker_that_was_suspended_during_a_restart_fails_no_call`). Threads connected to a silent node in turn, for 10 s each, and now do so side by side (`test_threads_connect_again_side_by_side`).
