# A put on a draining node could lose sight of its own copy

Status: fixed.

**Who found it.** The simulator, in about one seed of 1,500 of the kind `jobs`.

**How it shows.** A put into a job on a node that has had SIGTERM raises `NodeUnreachable`, and says that this node "no longer has a copy". Other nodes had room. Nothing saved is lost.

**Cause.** Such a put's only copy is pinned cache, which the directory keeps as a spare. When the node reports anew to its own steward, all its copies become unsure until it has named them.
The report of this one was passed over, so that it should not turn into cache, and it stayed unsure. The next attempt at a primary then had no source.

The seed did not outlast other changes, and its trace leaves out what a node says to itself. So this cause was found by reading, and a unit test of it fails the put too.

**Fix.** That report now counts as word of a copy.

**Test.** `Repair.APutThatIsPassedOnKeepsItsSourceThroughARecount`.
