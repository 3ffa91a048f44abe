# A placement that joined a fetch of cache could take the room to read spilled objects back

Status: fixed.

**How it showed.** Found by reading the code, and shown on the simulated clock. The spill file was full. An owner insisted on a further copy of an object while a push of it was arriving, and the push was then withdrawn. The copy became a primary, and the spilled object no longer fitted in the store (9f).

**Cause.** Cache may lie in that room, so a cached copy is checked before it becomes a primary. The check was made only for a copy that was visible already.

**Fix.** It is made for every copy whose room the placement did not take itself.

**Test.** `FullDisk.APlacementThatJoinsTheFetchOfCacheLeavesTheRoomToRead`.

**Cost.** None.
