# A node dialed a vanished machine for an hour, about a copy that it no longer had

Status: fixed.

**Who found it.** The simulator, in seeds 20000000253 and 20000001242 among others. Earlier sweeps had listed such seeds as nodes that never stop ticking.

**How it showed.** A node evicted its last copy of a path's dataset whose source had lost power. It then dialed that machine several times in each timeout, until `--orphan-time`.

**Cause.** The report of the eviction was never answered, and an open report keeps its owner probed.

**Fix.** If a node has no copy of an owner's, and that owner's node is down, the report waits until that node is back.

**Test.** `VanishedSources.AreNotProbedForACopyThatHasBeenEvicted`.

**Cost.** An owner whose node is wrongly down in this view hears that much later that the copy has gone.
