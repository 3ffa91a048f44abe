# A put that spilled millions of small objects got its node killed

Status: fixed.

**How it showed.** An independent tester of the core found it. A node with 250 MiB of heap held 1.9 million objects of 64 bytes. One put of nearly the whole store got it killed by the kernel, with all its objects. The same bytes in 25 puts were saved.

**Cause.** The spiller queued at once every object that the put needed gone. Each took 40 bytes of heap, and nothing asked the budget.

**Fix.** The queue holds 16,384 objects at most. The spiller remembers how much is to follow, and tops the queue up after each write.

**Test.** `LongSpill.QueuesFewObjectsAtATimeAndGoesOnByItself`. The tester's case now saves the object.

**Cost.** A job of the disk has at most 16,384 objects, which is 1 MiB of the smallest.
