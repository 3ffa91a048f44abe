# Two machines that reach the members from the same private address can take one name

Status: open.

**How it showed.** In a review of [the choice of a name](node-wildcard-shared-a-name.md). Two unlisted nodes listened on `0.0.0.0`, and each machine's route to the seed left from 10.0.2.15, as behind a virtual machine's NAT.
Both took that name, and a get of the other's object raised `OwnerDied` though its owner lived. The same happens if both are given one `--advertise`, or if a line that both read lists an address that both have.

**Cause.** A node takes a ref with its own name and another incarnation for one from its earlier life. Nothing on one machine shows that another has the same address.
A node that joins and is then dialed by nobody logs `name_unreached`, but it goes on, and stays up in every view.

**Why it is open.** A member that answers proves nothing, since it answers through the NAT too. The proof is a member that dials the name and reaches this very node.
To wait for that before serving workers would end the starting of nodes in any order, and was not built. Until then, give such machines `--advertise` with an address or an interface that the others can reach.

**Test.** `test_a_node_whose_route_gives_it_anothers_name_gives_no_false_owner_died`, expected to fail.

**Cost.** None.
