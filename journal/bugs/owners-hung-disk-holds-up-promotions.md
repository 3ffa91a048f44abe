# A copy that was checked on a hung disk held up the promotion of others

Status: fixed.

**How it showed.** An independent review of [an earlier fix](owners-unchecked-bytes-on-disk.md) found it. A drain had a spilled primary checked on a node whose disk hung. Then the home of another object of the same owner restarted, and that node had its last copy, in memory only.
Its promotion waited until the disk was taken to fail, after the longer of `T` and `--full-timeout`. Promise 9g says that other objects are not affected.

**Cause.** One owner's promotions on one node share a queue, whose offers are settled in order. Copies beyond the queue's window are not pinned, and could be evicted meanwhile.

**Fix.** While its disk has stalled, a node answers each placement of a spilled copy with `NeedsDisk`. The sender moves those to a queue of their own. A spilled copy that is only cache keeps its place, so that it stays pinned.

**Test.** `test_a_last_copy_is_promoted_while_another_waits_for_the_disk`.

**Cost.** Protocol: one new message. A check that is moved starts again.

**Wrong guesses.** That offers would have to be settled out of order. To refuse the spilled copy sooner would take a slow disk for a failed one.
