# An asyncio gather had no results when its own node failed

Status: fixed.

**How it showed.** An independent tester of the clients found it. With its node frozen or killed, `AsyncStore.get_many` raised `NodeUnreachable` with `results` of `None`. The blocking call gives an error for each ref.

**Cause.** The error came from the watch on the node, or from the connection, and neither knows the call's refs. Writes had been given their `results`, and gets had not.

**Fix.** `get_many` adds them.

**Test.** `test_a_gather_whose_own_node_fails_has_a_result_for_each_ref`.

**Cost.** None.
