# SIGTERM lost last copies at its deadline, and exited with status 0

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** Three nodes that were three quarters full lost objects in a rolling restart. So did one with 3 million small objects, which were still moving at 25 s.

**Cause.** `Departure` ended at `--drain-time` whatever remained, and the exit status ignored its outcome.

**Fix.** `--drain-time` has no default. A node stays while it has last copies, logs why, and exits with status 3 if it leaves any.

**Test.** `test_it_stays_past_the_usual_time_for_a_last_copy_and_says_why` and `Departures.KeepADeadlineThatWasGivenAndAdmitTheLoss`. The simulator checks each exit that claims no loss.

**Cost.** A stop can take until SIGKILL. See [the decision](../last-copies-in-drains.md).
