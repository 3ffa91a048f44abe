# With a wildcard `--listen`, all nodes could take one name

Status: fixed.

**How it showed.** By an independent review, on machines with only IPv6, and on machines whose first address was a NAT's and the same on all. A get raised `OwnerDied` for a living owner, and a free freed nothing.

**Cause.** The node took the first IPv4 address that the kernel listed, or else 127.0.0.1. A ref of another node then seemed to be from an earlier life of the reader's own.

**Fix.** The node takes the address of its own that is listed, or else the one from which it would dial the members, or else its only one. If that leaves several, it refuses to start and lists them.
Link-local addresses, those on the loopback interface and those of a bridge without carrier do not compete, since they repeat on every machine. `--listen` and `--advertise` accept an interface.

The default route was rejected as evidence: under Vagrant and QEMU it leads through the very NAT whose address all share.

An independent attempt to break this tried 17 forms of the options on 12 layouts of two machines. It found that the first fix let a line for `localhost` name every machine alike, so members on loopback are now no evidence.
It also found a case that no node can see: if a member's address lies in the subnet of a busy bridge that every machine has, the routes lead there. That member cannot be reached either, and the log says so.

**Test.** `tests/cluster/test_names.py`.

**Cost.** A machine with several addresses, and no member to go by, now needs an address or an interface in `--listen`. An operator can still give two nodes one address explicitly. The node then warns if `--peers` lists another of its addresses.
