# A machine that nobody can dial can take the name of a working node

Status: open.

**How it showed.** By reasoning about what [the doubt of a name](node-two-behind-nat-share-a-name.md) leaves. One node has no reason to doubt its name: a member has reached it there, or it was started with no other member, as a first seed is.
A second machine has the same private address, and takes the same name. The first node then raises `OwnerDied` for the second's objects, and its free of one frees nothing. So does any node whose dial to that name leads to the first.
The second node raises `NodeUnreachable` for the first's objects, unless it too was started with no other member.

**Cause.** A ref has only a name and an owner's id. To the node that rightly has the name, an id that it never gave out looks like one from its earlier life.

**Why it is open.** Only the second node can prevent it, by giving out no refs before a member has dialed it. It could then not work before its seed is up, or while all its members are down. That was not built.
It logs `name_unreached` if it has joined. Give such a machine `--advertise` with an address or an interface that the others can reach.

**Test.** `test_a_node_that_shares_its_name_but_is_in_no_doubt_gives_no_false_owner_died`, expected to fail.

**Cost.** None.
