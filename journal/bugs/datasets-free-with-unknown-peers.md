# A free succeeded on a node that had found none of its peers, and nobody was ever told

Status: fixed.

**How it showed.** An independent tester of operations found it. A node started while DNS was down, and `plasmid free` there exited with 0. Long after DNS had returned, about half of 12 freed datasets could still be opened.

**Cause.** A host that was not found was no member, so a free had nobody to wait for, and its list of nodes to tell was fixed at that moment. A census there was complete at once too, and gave `ObjectLost`.

**Fix.** With such a host in `--peers`, a free that no other node answers raises `NodeUnreachable`, and a census is incomplete, as with a member that is down. Every new member is told of the frees that this node was asked for within `--orphan-time`.

**Test.** `DatasetMembers.ThoseThatWereUnknownAtAFreeFailItAndAreToldLater`, `DatasetMembers.ThoseThatAreUnknownAreWaitedForLikeSilentOnes`.

**Cost.** While a host is unknown, as with a mistyped line, `ObjectLost` and "cannot make copies" take `0.7 T`. A new member gets one message for each recent free.

**Review.** Another tester tried an unknown host with a drain, a repair and a free, and found nothing.
