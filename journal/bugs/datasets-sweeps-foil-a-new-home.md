# Other nodes' sweeps could fail a node's first put of a dataset

**Who found it.** A test, repeated 1,400 times with about 100 nodes starting at once on one machine.

**How it showed.** Two puts raised "Resource temporarily unavailable", for a path that ended in six random letters.

**Cause.** A node makes its home in `/dev/shm`, and then locks it. Another node's sweep can lock it first, and the node gave up after five such tries.

**Fix.** It tries up to 100 times.

**Test.** `DatasetHome.IsMadeThoughSweepsTakeItsFirstTries` sweeps just before each of twenty locks.

**Cost.** A home that cannot be made at all is reported after 100 failed system calls.
