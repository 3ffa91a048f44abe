# A machine that nobody could dial took the name of a working node

Status: fixed.

**How it showed.** By reasoning about what [the doubt of a name](node-two-behind-nat-share-a-name.md) left. Members reach one node at its name. A second machine has the same private address, takes the same name, and can dial them.
They then raised `OwnerDied` for the second's objects though it lived and talked to them, and a free of one freed nothing.

**Cause.** A ref has only a name and an owner's id. To the node that rightly has the name, an id that it never gave out looks like one from its earlier life. So only the second node can prevent it.

**Fix.** A node that has connections, but that no peer has dialed, asks one peer every three ticks to dial its name. If the dial reaches another incarnation the peer says so, and the node logs `name_taken` and exits with status 1.
Its workers get `NodeUnreachable`, and its owners have then truly ended. Silence stops no node, so one behind a firewall goes on reading.

Two other designs were not built. To give out no ref before a dial would keep a node from working until its seed is up. To mark such refs would slow the errors for half of all old refs, which have no spare bit in their owner's id.
A node that reaches no peer at all is not found out. Its owners are cut off, and `OwnerDied` is what promise 3a gives for those. It stops when the cut heals.
If the seed runs on the hidden machine, members disagree on where the name leads. The younger of the two may then stop, even if it is the one that other machines reach, or neither may.

**Wrong guesses.** The first version began its wait anew whenever it had no connection. The two namesakes replace each other's connections every tick, so it never asked.
The second took a restarted node's earlier life for such a claim, which cost it two needless connections. A claim must now last a timeout.
The dial's answer also made owners ask the holder to report again, on the link that still led to the namesake, so they forgot its cached copies. That answer no longer counts as news of a restart.
An independent attempt could not make a rightful node stop, in 120 quick restarts and ten of a namesake. It did show that being dialed is no proof: a neighbour behind the same NAT dials the hidden node.
So a node also asks while another incarnation keeps claiming its name in the view, and then believes only peers that it has dialed itself. If each of the two can dial a peer that reaches the other, the younger asks first, and stops.
That neighbour's dial also declared the rightful incarnation gone, which ended its owners. A dial now proves that only if the same node had reached that incarnation before. To have it down [was not enough](node-namesake-buried-a-paused-node.md).

**Test.** `test_a_node_whose_name_leads_members_to_another_stops`, in either order of starting, and `test_such_a_node_stops_even_if_it_was_told_of_no_members`.

**Cost.** A node that nobody can dial costs its peers one dial every three ticks.
