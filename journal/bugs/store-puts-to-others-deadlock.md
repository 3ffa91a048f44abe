# Calls that each need over half of the same other node's room can raise StoreFull

Status: open.

**How it showed.** An independent tester of the clients found it. A worker on each of two nodes put 40 MiB with `copies=2`, with stores of 64 MiB, no spill directory and no third node. Both waited for `--full-timeout`. One after the other, they succeed. By the code, two scatters of many objects to one node can do the same. Nothing is lost.

**Cause.** Each call holds primaries that its worker cannot free yet, and waits for the room of the other's.

**Fix.** [Only the case of one node](store-batched-puts-deadlocked.md) is fixed. Here no node sees both waits, and a primary whose call has returned looks like any other. The calls would have to reserve room on all their nodes in one order, or one would have to give its primaries back and be written again. A draft's bytes are gone by then, so neither was built.

A retry in the worker was worked through too. After `--full-timeout` it would double the time of every true `StoreFull`. Any earlier, the worker cannot tell a wait for room from a slow transfer, and the second try can meet the other worker's next call. The full node would have to pick the younger of two calls, so offers and a node's unfinished puts would need ages that compare across machines.

**Test.** `test_puts_of_two_copies_that_each_fit_the_stores_all_finish` is expected to fail.

**Cost.** None.

A `put_many` and a scatter that together overfill their own node can deadlock too. To make the put wait was built, and [held it up for as long as a slow scatter ran](store-scatters-deadlocked-on-their-own-node.md). `test_one_of_a_scatter_and_a_put_that_overfill_their_node_finishes` is expected to fail.
