# A rolling restart left each node alone, and lost everything

Status: fixed.

**How it showed.** An independent tester (a model) found it. With the seed away, or 60 spot machines dead, each restarted node was ready but knew nobody. The last one exited with all the copies.

**Cause.** Nobody dialed a member that had left, a seed waited its turn behind the dead, and `ready` did not wait for the join.

**Fix.** The absent are dialed in four lanes, the latest first. A node is ready once it has joined, or after 5 s.

**Test.** `test_a_rolling_restart_keeps_the_job_of_a_running_driver`, `CatchingUp.AMemberThatHasLeftIsFoundAgainThoughItsSeedIsAway`, `CatchingUp.ARestartedSeedKnowsAllMembersAsItJoinsHoweverManyHaveVanished`.

**Cost.** A slower cold start, and more dials: see [the decision](../catching-up.md#costs).
