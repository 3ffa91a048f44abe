# A placement that brought no byte renewed a drain's patience

Status: fixed.

**How it showed.** In a tester's check of the promises, a drain with a `--patience` of 4 s moved no primary for 10 s amid cuts and kills, and then succeeded. The record does not say what renewed it. Reading every source of progress gave one that is right and one that was not.

**Cause.** Each kill and cut starts repairs of objects that the draining node caches. The drain has to wait for those too, so their bytes are progress. But the first word of each placement counted as well, even if it said that nothing had arrived, as when its source is cut off.

**Fix.** Only bytes count.

**Test.** `Handover.APlacementThatHasBroughtNoByteIsNoProgress`.

**Cost.** None.

**Review.** A target that fetched and failed again and again could still give a late gain. Its progress is sampled once a tick, so a repeat was sometimes seen further on: 15.2 of 21.0 MB at first, and 18.3 MB after 80 more ticks.
A handover that fails after reporting progress now reports how far it got. To guess that from the samples' stride failed, since they are too coarse.
`GainNothingFromATargetThatFetchesAndFailsAgainAndAgain` again allows no gain after the first `4 T`, now for `36 T`. A fetch that fails between two ticks reports nothing, so its first sampled repeat still counts. An owner's placements are still only sampled.
