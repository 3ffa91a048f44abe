# Stopping a drained node failed a get that was under way

Status: fixed.
Reproducer: `owner_get_fails_when_drained_node_stops`

**How it showed.** A get had a search open because its holder had paused. The holder was then drained and stopped, and the get raised `ObjectLost` at
once.

**Cause.** A refused connection ended the search with a list of holders from before the drain.

**Fix.** A refusal now counts only as silence. So the search goes on for the rest of its timeout, and asks the owner again every fifth of it.

**Test.** `LargeSearches.AHolderThatStopsAfterADrainCallsForANewList`.

**Cost.** None beyond that of treating refusals as silence.

**Review.** An independent review reran the reproducer, and read objects by their first refs after all their holders had been drained and killed. No get failed.
