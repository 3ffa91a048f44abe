# A stopped worker stalled gets and pushes of other workers' objects on its node

Status: fixed.

**How it showed.** An independent tester of the nodes found it. A reader was turned away by a seeder whose eight slots then came free. The reader stood still for `6.7 T`, because it was also watching a stopped worker on the seeder's node. A long stream likewise stopped asking that node about its objects, and heard of a free after `5.5 T`.

**Cause.** A node that is probed only through its owners is never suspect, so [a late owner stood for a slow node](transfer-crowd-swamped-its-source.md), which is spared further questions. That held even while the node answered everything else.

**Fix.** A late owner counts only while the node has given no other proof. The reader now takes `0.4 T`, as it does with the worker running.

**Test.** `InACrowd.AReaderAsksForASlotAgainThoughAnotherOwnerThereIsSilent`.

**Cost.** None.

**Review.** Two other testers ran 22 broadcasts with up to nine readers paused, and got no error or leak.
