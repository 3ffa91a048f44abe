# Detached objects that could not be repaired got their node killed
Status: fixed.
Reproducer: none; a search for what grows without asking the heap's budget found it.

**How it showed.** Two nodes held 300,000 detached objects with `copies=2`, and their owner's cgroup had the documented size. The other node was killed, and within three seconds the kernel killed the owner too.

**Cause.** Each object that a repair gave up on kept a copy of the reason, and each retry made a task for all of them at once. Together that is more than the object's own records.

**Fix.** Stuck objects share their reasons, and take 6 bytes each. A retry of many, and any burst of over 32,768 objects to look at, goes through the sweep, which is paced. Parked objects that were refused alike share one history.
The same search found that a node gathered all its workers' drops of one round before it acted on any. It now acts on each at once, which saved 7 MiB when 24 workers freed 1.2 million objects.

**Test.** `test_detached_objects_that_cannot_be_repaired_take_little_heap`. The shared histories and the drops have no test of their own.

**Cost.** The objects of a burst beyond 32,768 wait for a sweep of their owner's records.

**Review.** An independent review found that [one step of a repair](store-repair-steps-got-their-node-killed.md) could still get a full node killed. The shared histories were checked by reading only.
