# The drain of a node with declined pushed copies got their owner's node killed
Status: fixed.
Reproducer: none; an independent review of [an earlier fix](store-declined-pushes-vanished.md) found it.

**How it showed.** A node in a cgroup was filled with small detached objects, which were pushed to two others. The drain of the second made the owner's node grow by 59 bytes for each object.
With more objects, the kernel killed it, and all its detached objects were lost. So it did when the home of 935,000 scattered objects and both their other holders drained at once.

**Cause.** A drain asks about every copy on its node, and the owner recorded the asker for each, without asking for the heap. It did the same for each copy that the drain retained.
That was harmless while a declined copy lasted only as long as its readers, but pushed ones now stay.

**Fix.** A question records the asker only if that takes no heap, or if no other copy is at hand. Otherwise the asker's report decides, as for any cached copy.
A retained copy that was pushed may be declined too. It stays retained, and is reported again and again, so a free reaches it and it is recorded if it becomes the last.

**Test.** `test_the_drain_of_their_holder_does_not_have_a_full_owner_record_them`, `Declined.ADrainsQuestionTakesNoHeapButTheLastCopysReportIsRecorded` and `Declined.APushedCopyThatADrainRetainsMayBeDeclinedAgainAndStays`.

**Cost.** None. A copy that may be the last was still recorded without asking for the heap, [which killed the node too](store-last-copies-killed-their-owner.md).
