# Two clusters with one secret merged over a reused port

Status: fixed.

**How it showed.** An independent tester (a model) found it. A cluster of 3 had 8 members, and the other's end lost 4 of its 8 objects.

**Cause.** The first cluster still dialed its dead member's address, and whoever answered was taken in.

**Fix.** Such a dial names a digest of that member's `--join` or `--peers`. A node with another, which does not know the caller, closes the link.

**Test.** `CatchingUp.AnotherClustersNodeAtADeadMembersAddressIsOnlySilence`, `CatchingUp.ANewClustersFirstNodeIsNotTakenForAMemberThatLeft`.

**Cost.** None. An address in `--join`, or the first dial of one in `--peers`, still joins whoever has it and the secret.
