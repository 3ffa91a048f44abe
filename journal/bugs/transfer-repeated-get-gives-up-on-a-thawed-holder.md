# The simulator gave a repeated get's holder more time than the promises do

Status: fixed.
Reproducer: none; the simulator showed it at seed 145489, at commit 3c3fd5c.

**How it showed.** A worker's copy was damaged in the middle of a checked get. At that moment the worker was paused for `1.6 T`, and so was the only other holder. Both resumed together. The worker asked again 7 microseconds later, and got `ObjectCorrupt` at once. The simulator called that a false error.

**Cause.** The simulator's rule was wrong. The worker made one call, and no sound copy was within reach for `1.6 T` of it. So promise 2b allows the error, and 3a demands it, since checking must add no time. The rule counted a holder's silence only if it lasted into the second request. For an owner's silence it already counted from the first.

**Fix.** For a repeated get, a silence of half a timeout also counts if it ended within the last tick before the second request, and after the first. A holder that has been back for longer must still be used. The rule for other calls, and the node, are unchanged.

**Test.** With the new rule the seed passes at that commit. `Verdicts.ARepeatedGetGivesNoNewTimeToAHolderThatWasSilentThroughout` and `Verdicts.ARepeatedGetWaitsForAHolderThatHasComeBack` hold the node to both sides.

**Cost.** None.
