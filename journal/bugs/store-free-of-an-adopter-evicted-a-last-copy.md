# Freeing an adopted object evicted its spilled original, which was the last copy

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** A reader had adopted an object, and the shared bytes had spilled. The object's only other holder lost power. Half a timeout later the reader freed its adopted object, and the cached original went too, though the node had a sign of the loss and needed no room (6f, 9e).

**Cause.** A cached copy with no memory of its own is in no list for eviction, so the store evicts it at its last unpin. That path did not ask whether the copy was in doubt. A spilled primary that is demoted takes the same path.

**Fix.** It shelters a copy that is in doubt, as an eviction for room does. The store has no third way to evict.

**Test.** `StoreOfThree.KeepsCacheThatIsOnlyOnDiskWhileItMayBeTheLastCopy`.

**Cost.** After a sign of a loss, such a copy keeps its place on the disk until its owner has answered.
