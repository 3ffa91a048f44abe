# The last node of a rolling restart gave up, though the others were running

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** With the seed away, each restarted node was alone. All copies gathered on the last node, which exited after 2 s.

**Cause.** A node took "every other member is draining or gone" for the end of the cluster, and dialed none of the gone.

**Fix.** It gives up only if a member has just said that it stops, none that was lately up is silent or in service, and dials to the gone find no new life.

**Test.** `Departures.StayForAMemberThatLeftAWhileAgo`, `Departures.StayForAMemberThatIsOnlyDrainedByHand` and `Departures.StayForASilentMemberThoughAllOthersStop`.

**Cost.** A cluster's last node may need SIGINT.
