# A get of a job's object raised `ObjectLost` just after a slow holder's connection broke

Status: fixed.

**How it showed.** On [600 nodes](../real-machines.md#the-answer), one wave with notice failed 4 of 450 tasks. The one error that was kept was `ObjectLost` about a living holder: "the connection to it keeps breaking".
We found this cause by reading, and showed it in unit tests. It gives that error, but the run was not repeated, so it is not proved to be that run's cause.

**Cause.** A search begins when a holder is slow, and lasts while it stays so. An heir may name a dead holder late, so a candidate that had not claimed the object was awaited only for as long as the steward was: `0.8 T` from the start of the search.
A reset voids a claim. So in a search that was older than `0.8 T`, a holder whose connection broke had three ticks left, and so had the node to which a slow holder had just drained.
A wave with notice makes all of that likely: draining nodes are slow, and their copies move while readers wait.

**Fix.** That time now runs from the latest claim by any holder, and a candidate that has ever claimed the object gets the failure detector's full patience.

**Test.** The two `SlowHolders` tests. Without the fix the error came after 3 ticks in both, and now it comes between `T/2` and `T`.

**Wrong guess.** That the drain had lost the objects, or that the detector had taken a congested node for dead. No holder in the simulator's seeds of jobs is slow for a whole timeout and then reset, so they never showed it.

**Cost.** None.
