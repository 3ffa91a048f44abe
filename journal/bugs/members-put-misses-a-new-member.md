# A put with a copy on every node failed just after the last had joined

Status: fixed.

**Who found it.** A script with real nodes, written to look for more of [the same mistake](owners-put-trusts-a-stale-view.md). The promise check had met it before, and sleeps before it makes its jobs.

**How it showed.** Three to six nodes with `--join` were started in turn, and each was waited for. A put with a copy on each then raised `InvalidArgument`, "knows 1 other nodes", in 35 of 64 clusters.
After one node's SIGTERM and restart it raised `NodeUnreachable`, "too few of its cluster's members answer", in half of 256 tries. Nothing was lost.

**Cause.** A node is ready once its seed has answered. The seed passes on news at most every 125 ms, and had just told of the previous node, or of this one's departure. A member that is unknown or gone is in no roster, so the put did not even probe it.

**Fix.** While at most 16 members are present, a new member's record does not wait. Members in `--peers` need no haste, since they are always tried. So that two nodes with one name cannot use this to take turns at the network's speed, it happens at most 16 times in 16 such periods.
None of 500 puts then failed, in each of three runs.

**Not chosen.** The put could wait a moment before it says that there are too few. That needs a timer in the node and another in the client, and delays every such error that is right.
A node could be ready only once all members know of it, but any silent member would then hold up every start.

**What failed.** At first the haste applied to members in `--peers` too. That shifted seed 9000000352 into the open bug of [a starved node that is taken for dead](transfer-starved-node-is-taken-for-dead.md).

**Limits.** The word still takes a hop or two, and the usual time in a larger cluster. A program that needs a copy on each of over 16 nodes should wait until `nodes()` has them all.

**Test.** `Members.AllOfASmallClusterKnowANodeAsSoonAsItHasJoined`.

**Cost.** Up to twice the rate of gossip in a small cluster, while nodes are joining.
