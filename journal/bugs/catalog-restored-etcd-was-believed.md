# After etcd was restored under a running catalog, saved objects were dropped

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** `keys` left out an object that was put after the snapshot, and the free of an earlier one dropped it. All nodes had seen more and reached the catalog, yet none said so.

**Cause.** The leader was deposed, cleared its history, and dismissed its nodes with a ping that had position zero. Each node stored that as the latest that it had seen.

**Fix.** A node's position only rises. A deposed catalog keeps its last committed position, gives that with its dismissals for the sake of nodes of release 3.0, and refuses rows that lack it.

**Test.** `Spine.RowsThatGoBackUnderADeposedLeaderAreRefusedByItAndByItsNodes`, and `ALeaderThatLostOnlyAnUnconfirmedCommitLeadsAgain`.

**Cost.** None.
