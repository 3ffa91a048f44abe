# A scatter to a full node waited a --full-timeout for each window of objects

Status: fixed.

**How it showed.** An independent check of the promises found it. A scatter of more than a quarter of its node's store, to a node that stayed full, raised `StoreFull` after twice `--full-timeout`. With 60 objects in order of falling size it took 23 times (3e).

**Cause.** The worker failed at once only objects as large as one that had been refused. And a batch that it had already made was sent all the same.

**Fix.** The refusal tells the worker how much room the destination has, and what is larger fails at once. A batch that was made before the refusal is made again.

**Test.** `test_a_long_scatter_to_a_full_node_waits_once_and_saves_what_fits`. The tester's program passes.

**Cost.** A spare field of `Failure` is now in use. Objects that fit one by one but not together cost a further wait, [until a later fix](pushes-scatters-to-a-full-node-renewed-each-other.md). A call that raises may save fewer objects than before, if the destination makes room later.
