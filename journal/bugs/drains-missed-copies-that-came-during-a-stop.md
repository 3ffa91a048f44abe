# A stopping node left with last copies that had come after its signal

Status: fixed.

**Who found it.** The simulator, with seeds 17000011493 and 20000024812 at 072d19eb.

**How it showed.** A node showed a pushed copy just before it left, and the object's only primary had died. The object was lost, and the node's status was 0.
In the other seed, `plasmid drain` succeeded on a stopping node while a dataset that it had read since the signal had no other copy.

**Cause.** The node stopped following new copies for good as soon as it had no worker, or after 23 s. That was meant to keep readers from holding it up for ever.
But pushes need no worker, a worker can connect later, and a node can stay for hours. It also passed over all copies of the shares that it had founded, to leave out those of puts that it was passing on.

**Fix.** It follows new copies until it exits. After 23 s it takes them in at intervals of an eighth of its stay, so that a roll call can end in between, and once more when it is about to leave. `plasmid drain` takes them in too.

**Wrong guess.** The intervals alone seemed enough. The test lost its object at once: the copy came in the last interval.

**What remains** is [an open bug](drains-copy-of-the-last-round-is-not-checked.md).

**Test.** `test_an_object_is_handed_on`, `test_so_is_one_that_comes_after_the_usual_time` and `test_a_drain_by_hand_covers_a_dataset_that_was_read_meanwhile`.

**Cost.** A steady stream of pushes keeps a node with no workers for 25 s.
