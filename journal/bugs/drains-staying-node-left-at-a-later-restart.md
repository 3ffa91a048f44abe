# A staying node left with every last copy when the others were restarted again

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** A rolling restart gave the nodes an option with which they could not join the last one, which had all the data and rightly stayed. 25 s later the operator restarted the others to take the option back. In that gap the last node exited with status 3, and everything was lost (N1).

**Cause.** A member had left just before the node's signal, so the cluster seemed to be stopping. Only [a dial that was not refused](drains-took-a-restart-for-the-clusters-end.md) spoke against that, and one refusal at any later time ended the doubt.

**Fix.** If three searches, about 6 s, have not accounted for such a member, the node no longer takes a later refusal for the cluster's end.

**Test.** `Departures.StayWhileAMemberThatHasRunOutOfReachIsRestartedAgain`.

**Cost.** A cluster's last node needs SIGINT if a member that has just left is silent for 6 s before it refuses.
