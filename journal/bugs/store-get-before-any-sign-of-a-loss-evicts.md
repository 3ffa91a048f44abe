# A get can evict last copies before its node has any sign of their holder's loss

Status: open.

**Who found it.** It is what remains of [an earlier bug](store-get-just-after-a-crash-evicts.md).

**How it shows.** The only primary of some objects is lost, and a reader's node has them cached. The machine has vanished silently, or that node had no link to it. For about `0.15 T`, a get or a put there evicts those copies, though the node could have spilled (6c).

**Cause.** A node doubts its cache from the first sign of a loss, which is then the suspicion in the view.

**Why no fix is possible.** Until that sign, the node sees exactly what it would if the loss came just after the eviction. So it would have to spill all cache, or ask an owner before every eviction, and a loss just after the answer would still cost the object. Only a second primary protects from one loss.

**Test.** `test_a_get_just_after_a_machine_has_vanished_evicts_no_last_copy`, expected to fail.
