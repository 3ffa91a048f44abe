# Copies waited at a node whose store and spill file were both full

Status: fixed.

**How it showed.** An independent tester of the nodes found it. Two nodes had been filled up to `--spill-limit`, and another was empty. A drain of one object raised `Timeout`, and a put with two copies waited a `--full-timeout` at each full node. Nothing was lost.

**Cause.** A node that decided whether to decline a copy counted all its idle primaries as room, though the spill file could take none of them.

**Fix.** It counts them only as far as the file has room.

**Test.** `test_a_drain_passes_over_a_node_that_is_at_its_spill_limit`.

**Cost.** None.
