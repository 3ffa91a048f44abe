# A holder that had once denied a copy was not awaited when the owner named it again

Status: fixed.

**How it showed.** Found by reading. If an object moved during a search to a node that had earlier said no, the get raised `ObjectLost` at the moment at which the owner named that node.

**Cause.** `Search::deadline` skipped every candidate that had denied since the call began, even while a new question to it was open.

**Fix.** Such a candidate is awaited, for as long as it answers probes, if another candidate has denied after it did.

**Test.** `LargeSearches.AHolderThatHadDeniedItIsAwaitedWhenTheOwnerNamesItAgain`.

**Cost.** `ObjectLost` may come one round trip later.

**Review.** An independent review checked by reading that the added wait ends with the candidate's answer or silence.
