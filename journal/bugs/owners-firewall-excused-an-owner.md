# A drain took a firewall for an owner's death, and let a last copy go

Status: fixed.

**How it showed.** By reading, and then in a scripted test. A node had a cached copy of a scattered object, and the owner's node refused its dials for a timeout.
The drain succeeded without asking the owner. Had the object's home died, stopping the drained node would have lost it.

**Cause.** Refusals excused all the cached copies of an owner, on the ground that the owner had died with its node. A firewall refuses in just the same way.

**Fix.** An owner is excused only if the home of each of its objects that has come to this node is the owner's own node. Then either that node is dead, and
the objects with it, or it lives and has their primaries. Other owners hold up the drain, as a silent one does.

Such a primary is not hashed, since its node cannot be reached. The excuse cannot be made narrower: nothing tells a crash from a firewall, and without it each crash would
fail, for `--orphan-time`, the drain of every node that had read from the crashed node's workers.

**Test.** `Handover.NoRefusalExcusesAnOwnerWhoseObjectHasItsHomeElsewhere`.

**Cost.** After a node's crash, a node that caches what its workers scattered cannot be drained until the crashed node is started again, or `--orphan-time` has passed.

**Review.** An independent review killed an owner's node, and stopped one after a forced drain. A node that cached a scattered object could be drained after `--orphan-time`, and failed cleanly before.
No promise says that a drain succeeds beside a silent owner, and the guide to draining now gives the wait. By reading, the unhashed primary is a loss only with damage there and a firewall for a whole timeout.
