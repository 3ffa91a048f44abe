# A short cut just after a node's quick restart fails calls to it

Status: open.

**How it showed.** In the promise check's profile `churn`, with seed 5304 at a5e12788. A drained node stopped and restarted at once, and its packets were then lost for `0.47 T`.
Four calls that sent to it raised `NodeUnreachable`, and a get of its new object `ObjectLost`. Those that were read failed after `0.15 T`, when the node had been away for under `T/2` in all. Nothing was lost.

**Cause.** Not traced. Probably the views still had the address as gone, since no word of the new life could pass, so each call gave it only three ticks.

**Why it is open.** It was found too late to be fixed. A call could give the address its full time until it has been silent for `T/2`, as it does for a member that is down.

**Test.** `test_a_short_cut_just_after_a_restart_fails_no_call`, expected to fail, and not run with the suite.

**Cost.** None.
