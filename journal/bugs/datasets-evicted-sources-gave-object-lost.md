# A slow reader lost one cached source after another, and was told that the dataset was lost

Status: fixed.

**How it showed.** A tester had 48 nodes run jobs of 0.6 s on two datasets in turn, each with room for one. Another node needed 3 s to fetch either.
With no fault at all, 5 of 14 of its opens raised `ObjectLost`, while the primary and 20 cached copies answered. Others received up to 6 times the dataset's size.

**Cause.** A peer's fetch does not keep a cached copy from being evicted. The keeper sent the reader to the next copy in its list, which was cache too. It polled only the
first three, so the primary had dropped out of that list. Sixteen failures bar every source, tried or not, and two such laps end a call.

**Fix.** A reader whose fetch has failed is sent to a primary or a retained copy, if one answers and is not barred. While anybody seeks a source, the keeper polls up to three of those.

**Test.** `Sources.AReaderWhoseFetchHasFailedIsSentToACopyThatCannotBeEvicted`. In the tester's case, 12 of 12 opens now succeed in 3.1 to 3.5 s, with at most one failed fetch each.

**Cost.** Up to three more polls in two beats while a dataset is being fetched. A path has no primary, so its slow reader can still lose sixteen sources, and then [reads the master copy](datasets-evicted-sources-reread-a-master.md).

**Not chosen.** Counting a peer's fetch as a use would let one slow reader keep the room from the jobs of every node that it reads from.
