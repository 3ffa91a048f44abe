# A put_many deadlocked with a call that was saving objects on its node, and both raised StoreFull

Status: fixed.

**How it showed.** An independent tester found it in plain use (9a). A `put_many` and a scatter to its node, which each fit, both failed in 5 of 5 runs. Two `put_many` of 4,000 objects with `copies=2` on two nodes failed in about a quarter of the calls, when one's second copies filled the node of the other. Nothing is lost.

**Cause.** Each call held a part of one store, and waited for the other's. [Preemption](store-puts-to-others-deadlock.md) needed two calls of one node, or offers that had stalled both ways.

**Fix.** The put *yields*. It is preempted once it and the other node's offers have both stalled, one of them [for nearly all of `--full-timeout`](store-put-yielded-without-a-deadlock.md), if its room would let the offers in.
It begins again only when all of it fits, so it cannot take the same room again. From then on it books the rest of its room, which other nodes' calls must leave. Repairs after a loss neither make a put yield nor heed its booking.

Workers repeated their calls for 20 s on stores of 64 MiB, with a `--full-timeout` of 2 s. The put then yielded after half of that:

| Calls | Failed before | Failed after |
|---|---|---|
| A put and a scatter of 50 MiB each | 20 of 20 | 0 of 42 |
| The same with 58 MiB, and a spill file of 16 MiB | 20 of 20 | 0 of 87 |
| Two puts of 38 MiB with `copies=2` | 12 of 25 | 0 of 32 |
| A scatter that fits, beside a put that does not | 10 of 13 | 0 of 2,575 |
| A put that fits, beside a scatter that does not | 10 of 11 | 7 of 9 |

The last row, and deadlocks among calls that all come from other nodes, [stay open](store-scatters-to-one-node-deadlock.md).

**Test.** `test_a_put_and_a_scatter_to_its_node_both_finish` and `BatchedPuts.OneYieldsToAnotherNodesCallAndBeginsAgainOnlyWhenItFits`.

**Cost.** Each such deadlock lasts for about `--full-timeout`, and a true `StoreFull` comes that much later. A put that has yielded and then fails has saved none of its objects.
If the stall was no deadlock, the put loses its room to the other call, or to a drain. A put with `copies=2` can meet several deadlocks beside a worker that repeats its calls: the slowest took about 6 times `--full-timeout`.

**Wrong guesses.** That the full node would have to know how much the other call has yet to send. It is enough that the put waits until all of it fits.
