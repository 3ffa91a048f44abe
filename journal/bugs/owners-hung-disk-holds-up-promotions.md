# A copy that is checked on a hung disk holds up the promotion of others

Status: open.
Reproducer: none; an independent review of [an earlier fix](owners-unchecked-bytes-on-disk.md) found it.

**How it showed.** A drain had a spilled primary checked on a node whose disk hung. Then the home of another object of the same owner restarted, and that node had its last copy, in memory only.
Its promotion waited until the disk was taken to fail, after the longer of `T` and `--full-timeout`. Promise 9g says that other objects are not affected. Gets, scatters and puts were not delayed.

**Cause.** One owner's promotions on one node share a queue, whose offers are settled in order. The copies of the offers that have been sent are pinned meanwhile. Those beyond the queue's window are not, and can still be evicted.

**Fix.** None yet. To refuse the spilled copy sooner would take a slow disk for a failed one. To give up its bytes on disk helps only if it is in memory too, and leaves no room to read if the disk is full as well.
Offers would have to be settled out of order, which changes the protocol. None of these was built.

**Test.** `test_a_last_copy_is_promoted_while_another_waits_for_the_disk` is expected to fail.

**Cost.** None.
