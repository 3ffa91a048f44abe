# After a passing fault, gets failed for as long as a node's readers overlapped

Status: fixed.

**How it showed.** An independent tester of the nodes found it. Eight workers of one node retried a get while a disk failed, or the wire damaged payload, for one timeout. Every get failed for the next ten, until all the readers paused together.

**Cause.** Readers share one fetch, which lasts while any of them waits. A holder that it had barred stayed barred. And while a node fetched an unreadable copy anew, later reads joined that fetch and never tried the disk.

**Fix.** A bar settles only the calls that had begun. When those are over, the holder is tried again for the others. A read that has not tried the disk does so when its fetch fails, and gets no new time for that.

**Test.** `Verdicts.AHolderThatWasBarredIsTriedAgainForACallThatBeganLater`, `Verdicts.NewCallsThatHaveAUselessHolderTriedAgainKeepNoCallWaiting` and `test_readers_that_overlap_are_served_once_a_disk_has_recovered`.

**Cost.** A call that joins a failing fetch waits for a try of its own, as it would alone.

**Review.** Another tester made 9,000 overlapping reads while disks hung, and found nothing.
