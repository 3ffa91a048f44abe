# A drain gave up a sound copy for a damaged one

Status: fixed.
Reproducer: `store_drain_promotes_a_damaged_spilled_copy`

**How it showed.** A cached copy with one flipped bit had been spilled. A drain promoted it, and every later get raised `ObjectCorrupt`.

**Cause.** A copy was hashed again only if it was in memory and was not a primary yet. So a damaged primary on another node counted too.

**Fix.** `Recheck` hashes every copy that a placement finds in place. It reads a spilled one through the buffers that serve peers, so it needs no room
in the store.

A copy that was unreadable counts again if that succeeds, and its holder is asked first at each retry.

**Test.** `test_a_drain_does_not_count_on_a_damaged_copy`, for a cached copy and a primary, each in memory and on disk.

**Cost.** Each confirmation of an existing copy reads all of it. Small spilled objects cost one read of the disk each.

**Review.** An independent review drained two nodes at once of 100,000 objects, most of them spilled. That took 30 s on a busy machine, and all were read back. It read `Recheck`, and damaged no copies of its own.
