# A pause of `T/5` failed a connect if `--timeout` was long

Status: fixed.

**How it showed.** An independent tester of the clients paused a node with `--timeout 60` for 12 s. A process that connected meanwhile to resolve a proxy got `NodeUnreachable` after 10 s (2b, D4).

**Cause.** A worker learnt its node's timeout only from the node's first answer, and waited a fixed 10 s for that.

**Fix.** The node binds its socket under a temporary name before it renames it. That name now ends in `0.8 T`, in seconds, and `getpeername` gives it even while the node is frozen. A connect waits that long, or 10 s if that is more.

**Test.** `test_a_connect_outlasts_a_pause_that_is_short_for_its_nodes_timeout`.

**Cost.** None. A path within a few bytes of the limit of 106 has no room for the number, and keeps the 10 s.

**What was left alone.** A node that is admitting a crowd gives no sign of life to those who wait, so less than 10 s would risk a false error, [unless it is seen to be frozen](client-connect-to-a-frozen-node-was-late.md).
