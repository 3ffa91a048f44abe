# A gather of a million lost objects gets its error late

Status: open.

**How it showed.** On a busy machine, a million objects on a frozen holder failed after 1.25 of a timeout of 10 s, and 700,000 on a killed one after 1.5 of a timeout of 5 s.

**Cause.** No object may fail before its holder has had 18 of the 20 ticks, so all that is done for each object after its verdict has to fit in a tenth of the timeout. There were three such costs.
1. The node's heap allows only some searches at a time, and each of the others began only after that deadline.
2. A slice kept the places of all its reads until the last had settled. So a few lost objects in each of hundreds of gathers kept the other gathers from even fetching their sound objects.
3. The node ends up to 262,144 searches and builds the reply, and the worker makes a view or an error of each object.

**Fix.** The first two are mended. While a home is silent, an `OwnerSweep` fetches the owners' lists in bulk for the objects that have no read yet. Those that only silent nodes hold fail together at the deadline, if their list is no older than a search's would be. And a settled read gives up its place at once.
With 2 million objects on a frozen holder and a timeout of 10 s, on a very busy machine, the node had all its verdicts after 1.03 timeouts instead of 1.72, and the call raised after 1.29 instead of 2.08. The third cost remains, so the entry stays open.
A `Lookout` has since replaced the sweep. With it, a million objects on a frozen holder failed after 1.03 timeouts of 10 s, in one run.

**Test.** `LostInBulk.*` for what is mended. `test_a_gather_of_very_many_lost_objects_fails_in_time` is expected to fail.

**Cost.** An owner is asked for the holders of all of a long gather's objects on a node that has been silent for 0.7 of a timeout. Such a gather takes 4 more bytes for each object.

**Review.** In an independent review of the earlier state, gathers of 30,000 objects on three killed nodes, and of 60,000 with three killed owners, failed in time.
A later one looked for false errors from the sweep, in gathers of 330,000 objects on a frozen home. Some had a cached copy, old or new, or a second primary, or a second holder that paused for 0.45 of a timeout at the deadline; or the home had been drained, or thawed after 0.75 of a timeout. None of those failed. Two of the `LostInBulk` tests fail without the fix, and the others guard against false errors.

**Jobs' objects.** No sweep fails them in bulk. While the reader can reach no steward, each slice of a gather, or window of a stream, takes seven ticks to ask the members for itself. A shorter wait gave false errors.
The simulator's seed 17000000470, whose slices have five objects, showed it at 4efbf87a.
