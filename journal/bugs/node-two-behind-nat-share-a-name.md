# Two machines that nobody could dial took each other's objects for their own dead ones

Status: fixed.

**How it showed.** In a review of [the choice of a name](node-wildcard-shared-a-name.md). Two unlisted nodes listened on `0.0.0.0`, and each machine's route to the seed left from 10.0.2.15, as behind a virtual machine's NAT.
Both took that name. A get of the other's object raised `OwnerDied` though its owner lived, and a free freed nothing. The same happened if both were given one `--advertise`, or if a line that both read listed an address that both had.

**Cause.** A node took a ref with its own name and another incarnation for one from its earlier life. Nothing on one machine shows that another has the same address.
A member that answers proves nothing, since it answers through the NAT too. The proof is a member that dials the name and reaches this very node.

**Fix.** A node whose name is beyond loopback, and that starts with a member on another machine, doubts its name until the first such dial. Until then it holds back its own `OwnerGone` for an owner that did not run on it, and asks four members to dial.
If one does, the call ends as before. If none does within the timeout, it raises `NodeUnreachable` with the cause, and asks for `--advertise`.

The other design was to serve no worker before the proof, and to exit if a member answers but no dial comes. It was not built: a node could no longer work before its seed is up, or while all its members are down.
A node that reaches its members [is found out in another way](node-namesake-of-a-reachable-node.md).

**Test.** `test_a_node_whose_route_gives_it_anothers_name_gives_no_false_owner_died`, for gets and frees, and `test_a_node_that_a_member_can_reach_knows_the_refs_of_its_earlier_life`. The fix has had no independent attempt to break it.

**Cost.** A node that restarts while no member can reach it raises `NodeUnreachable` after a timeout for the refs of its earlier life, where it raised `OwnerDied` at once, and a free of one raises too.
The promise check met that in `partitions`, with seed 5402. So a node has no doubt if all the members that it was told of are on its own subnet, unless that is a bridge's.
