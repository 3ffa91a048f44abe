# A drain of detached objects stalled their owner's node

Status: fixed.

**How it showed.** An independent tester of earlier fixes found it. While the holder of two million detached objects drained, their owner's node stood still for up to 3.4 s at a time. With a `--timeout` of 3 s its workers got `NodeUnreachable`, and readers elsewhere `OwnerDied`.

**Cause.** `Repairs::look_at` asked whether there was heap for full steps whenever its queue had exactly 4,096 objects, which is also what one message names. While later messages named objects that had tasks already, the queue stayed at that length. Each object then made the node read its cgroup's files, which took 90% of its time.

**Fix.** It asks only when the queue grows to that length.

**Test.** `OwnerShortOfHeap.DoesNotAskForHeapForEachObjectThatItHearsOfAgain`. In the tester's program the slowest get now takes 0.1 s, on a busy machine.

**Cost.** None.

**Wrong guesses.** That several steps of repair ran in one round of the loop. A profile with call stacks showed the cause, which a flat one had hidden.

**Review.** The tester then ran about 20 drains in cgroups, with cancels, kills, 900 owners and up to 3.9 million objects, and found nothing.
