# A get can evict last copies before its node has any sign of their holder's loss

Status: no fix exists. It is in the [failure model](../../docs/guarantees.md#failure-model), and an independent tester (a model) has checked the argument.

**Who found it.** It is what remains of [an earlier bug](store-get-just-after-a-crash-evicts.md).

**How it shows.** The only primary of some objects is lost, and a reader's node has them cached. The machine has vanished silently, or that node had no link to it. For about `0.15 T`, a get or a put there evicts those copies, though the node could have spilled (6c).

**Cause.** A node doubts its cache from the first sign of a loss, which is then the suspicion in the view.

**Why no fix is possible.** Until that sign, the node sees exactly what it would if the loss came just after the eviction. So it would have to spill all cache, or ask an owner before every eviction, and a loss just after the answer would still cost the object. Only a second primary protects from one loss.

The checker accepted this only for the time before a sign. Until version 3.0 a reader also evicted cache that was already in doubt, [which was a choice](../cache-in-doubt.md).

**Test.** `test_two_copies_outlast_an_eviction_before_any_sign_of_a_loss` shows the eviction, and the remedy.
