# A free that no other node had heard succeeded if dials were refused for a moment

Status: fixed.

**How it showed.** An independent tester of the operators' tools found it. A firewall rejected dials for 30 ms, just as a node with no open connections freed a dataset. The free succeeded at once. That node was then restarted, and the dataset stayed for good.

**Cause.** A member that refused one dial was taken for dead, and so for one that need not hear.

**Fix.** While no other node has confirmed a free, the members that refuse are told again in each beat. The free succeeds once one of them has heard, or once they have refused for 0.7 of a timeout, which is longer than a passing rejection.

**Test.** `DatasetMembers.AFreeThatAllOthersRefuseWaitsUntilOneHasHeardIt` and `DatasetMembers.AFreeSucceedsInTimeIfAllOthersStayDead`.

**Cost.** A free takes 0.7 of a timeout if every other node in `--peers` is down.
