# A worker that connected during a drain's survey was told that its node speaks another version

Status: fixed.

**How it showed.** A new test failed in 5 of 64 runs, because its worker's `connect` raised `NodeUnreachable` with that message. Another worker was calling `owned_here`, as `plasmid drain` does.

**Cause.** The node asks every owner, also one that it has only just welcomed. If the question came in the same read as the `Welcome`, the worker took it for a greeting that it did not understand. A changed list of peers had been made an exception, but nothing else.

**Fix.** `connect` reads exactly one message, and leaves the rest to the session.

**Test.** `test_a_worker_can_connect_while_its_node_asks_all_owners`.

**Cost.** One more `recvmsg` for each connection.

**Review.** An independent tester made 24,234 connections during surveys and reloads, and sent 5,000 garbled greetings, and found nothing.
