# A connect to a frozen node took 10 s to fail, however short `--timeout` was

Status: fixed.

**How it showed.** A tester noticed it. With `--timeout 2`, `NodeUnreachable` came after 10 s (3c).

**Cause.** A node that is admitting a crowd is silent to those who wait, so [a connect allowed at least 10 s](client-connect-gave-up-after-ten-seconds.md).

**Fix.** A waiting worker reads the state of the node's process at each tick. If it is stopped or in an uninterruptible sleep for `0.8 T` on end, the connect fails. A busy node is runnable, and keeps its 10 s. The socket's name now gives a short `0.8 T` to the millisecond.

The 10 s remain where the worker cannot see that state: from another PID namespace, under `hidepid`, or if the freezer of cgroup version 2 has stopped the node.

**Test.** `test_a_connect_to_a_frozen_node_fails_in_time`.

**Cost.** With a short `--timeout`, a connect no longer outlasts a pause of over `0.8 T`, as no other call does.
