# A drain succeeded with a job's last copies on the node

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** A firewall rejected connections to the steward, and no node had room. `plasmid drain` said that the node could be stopped.

**Cause.** The excuse for a dead worker's cache was applied to a job's share, which has no lease and so passed the test of its homes.

**Fix.** No share is excused.

**Test.** `Departures.StayForACachedLastCopyWhoseStewardRefusesConnections`.

**Cost.** None.
