# An overloaded node reports a node that it cannot dial after 1.24 T

Status: fixed.

**Who found it.** The test suite. The simulator's `faults-under-load` failed after unrelated changes had moved its timing.

**How it showed.** Eight overloaded readers are cut off from one holder, to which they have no connection. Their gets failed after 12.4 s, with a timeout of 10 s.
It looked like a regression, but a build from the start of this release misses the goal with five of the seeds 0 to 5. The suite ran the one that passed.

**Cause.** An overloaded node presumes a party alive, and counts the ticks for which it has put off a ping. If a dial then fails, those ticks are taken back, since the dial was a question too.
But a party that has been presumed alive for half a timeout gets a rationed ping, which resets that count. A dial fails at about the same moment. If the ping came first, it could not leave, and nothing was left to take back.
The first guess was a late TCP keepalive, as in [the partial cut](transfer-overload-hides-a-partial-cut.md). Printing the party's record at each tick showed the count fall from 9 to 0.

**Fix.** No rationed ping goes to a party whose dial is unanswered.

**Test.** `simulator_meets_the_goal_of_faults-under-load`. Seeds 0 to 7 meet the goal.

**Cost.** None. The ping goes to another party.
