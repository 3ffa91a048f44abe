# Calls that each needed over half of the other's node raised StoreFull

Status: fixed.

**How it showed.** An independent tester of the clients found it. A worker on each of two nodes put 40 MiB with `copies=2`, with stores of 64 MiB, no spill directory and no third node. Both waited for `--full-timeout`. One after the other, they succeed. Nothing is lost.

**Cause.** Each call holds primaries that its worker cannot free yet, and waits for the room of the other's.

**Fix.** Deadlocks that [the banker's rule](store-batched-puts-deadlocked.md) cannot avoid are broken by preemption. The worker still has the call's buffers, so it frees what the call holds on its own node, and writes it again, behind those who were waiting.
- If two calls that hold room on a node have waited there for a quarter of `--full-timeout`, and none is being served, the node preempts the youngest. That also covers a `put_many` and a scatter that overfill their own node.
- A node at which primaries have stalled tells their senders. A sender preempts that call if offers to itself have stalled too, and the room of its own calls would let them in. The node with the higher address does so after a quarter of `--full-timeout`, and the other after half.

A call is preempted at most 16 times. In a stress run with six workers on three nodes, each call taking up to two thirds of a store, 8 of 114 calls still raised `StoreFull`, against 32 of 85 before. [Calls that overfill another node with what they have saved there](store-scatters-to-one-node-deadlock.md) can still deadlock.

**Test.** `test_puts_of_two_copies_that_each_fit_the_stores_all_finish`, `tests/cluster/test_preemption.py` and `BatchedPuts.AScatterAndAPutThatOverfillTheirNodeBothFinish`.

**Cost.** Each deadlock lasts for up to 3/8 of `--full-timeout`, or 5/8 beside a draft. A stall that was no deadlock can cost a call its writing again, and delays a true `StoreFull` by as much. `Scatter` has one more field, and is also sent by a put of several `copies`. `Waiting` is sent for scatters too.

**Wrong guesses.** That the full node would have to compare the ages of calls across machines. The order of the nodes' addresses is enough. To make a put wait for a scatter was built earlier, and [held it up for as long as a slow scatter ran](store-scatters-deadlocked-on-their-own-node.md).

**Review.** A tester found that two `put_many` with `copies=2` which did not fit raised `StoreFull` only after 34 times `--full-timeout`, since each preemption repeated a wait that had failed. Objects that were refused room now stay failed, and their call is not preempted again: `test_a_preempted_put_does_not_wait_again_for_room_that_it_was_refused`. The tester also found that puts of many objects with `copies=2` [could still deadlock](store-put-deadlocked-with-another-nodes-call.md).
