# ProxyStore's `put_batch` took two timeouts if its node fell silent

Status: fixed.

**How it showed.** An independent tester of the clients froze the node in the middle of a batch. `NodeUnreachable` came after `1.64 T`, against 3c.

**Cause.** The connector freed the part that had been saved, and waited for the same silent node again.

**Fix.** After `NodeUnreachable` it only starts that free, which goes on by itself. The error now comes after `0.83 T`.

**Test.** `test_a_batch_whose_node_falls_silent_waits_only_one_timeout_and_leaves_nothing`.

**Cost.** If the error was another node's, the saved part goes a moment after the call has raised. `close()` and an ordinary exit wait for that, but [an abrupt one does not](client-exit-cuts-off-a-failed-puts-free.md).
