# A free that no other node had heard succeeded if dials were refused for a moment

Status: fixed.

**How it showed.** An independent tester of the operators' tools found it. A firewall rejected dials for 30 ms, just as a node with no open connections freed a dataset. The free succeeded at once. That node was then restarted, and the dataset stayed for good.

**Cause.** A member that refused one dial was taken for dead, and so for one that need not hear.

**Fix.** While no other node has confirmed a free, the members that refuse are told again in each beat. The free succeeds once one of them has heard. Otherwise it raises `NodeUnreachable` after 0.7 of a timeout, as it does if they are silent.

**Test.** `DatasetMembers.AFreeThatAllOthersRefuseWaitsUntilOneHasHeardIt` and `DatasetMembers.AFreeFailsInTimeIfAllOthersGoOnRefusing`.

**Cost.** A free raises if every other node in `--peers` has stopped, since that looks the same. It still takes effect.

**Wrong guesses.** That a free could succeed once all had refused for over half a timeout. The tester's firewall simply stayed that long.
