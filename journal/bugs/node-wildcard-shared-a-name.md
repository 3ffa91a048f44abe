# With a wildcard `--listen`, all nodes could take one name

Status: fixed.

**How it showed.** By an independent review, on machines with only IPv6, and on machines whose first address was a NAT's and the same on all. A get raised `OwnerDied` for a living owner, and a free freed nothing.

**Cause.** The node took the first IPv4 address that the kernel listed, or else 127.0.0.1. A ref of another node then seemed to be from an earlier life of the reader's own.

**Fix.** The node takes the address of its own that is listed, or else the one from which it would dial the members, or else its only one. If that leaves several, it refuses to start and lists them.
Link-local addresses, those on the loopback interface and those of a bridge without carrier do not compete, since they repeat on every machine. `--listen` and `--advertise` accept an interface.

The default route was rejected as evidence: under Vagrant and QEMU it leads through the very NAT whose address all share.

An independent attempt to break this tried 17 forms of the options on 12 layouts of two machines. It found that the first fix let a line for `localhost` name every machine alike, so members on loopback are now no evidence.
It also found that if a member's address lies in the subnet of a bridge that every machine has, such as `docker0`, the routes lead there. So a route over a bridge no longer rules out the machine's other networks, and the node refuses to start.
To ask for a member that answers was rejected: a machine with several addresses could then not start before its seed. Machines [behind NAT](node-two-behind-nat-share-a-name.md) can still share a name, and then say so.

**Test.** `tests/cluster/membership/test_names.py`.

**Cost.** A machine with several addresses, and no member to go by, now needs an address or an interface in `--listen`. So does an unlisted one whose real network is on a bridge, if it has a second network. An operator can still give two nodes one address explicitly. The node then warns if `--peers` lists another of its addresses.
