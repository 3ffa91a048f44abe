# `nodes()` gave a dead node's last list for ever

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** Four timeouts after two of four nodes had died, a store on one of them still listed both as up.

**Cause.** The call read the connection's last list, and had no way to fail.

**Fix.** It fails if the connection has ended, and asks the node for an answer, so that a silent one fails it within the timeout. The asyncio form does not wait, and so notices only an end. A call too hurried for a node that is just starting still gets the last list, for one timeout.

**Test.** `test_a_store_whose_node_is_away_lists_no_members`.

**Cost.** Each call takes a round trip to the node, as `stats` does.
