# A drain never ended while its node went on reading new puts

Status: fixed.

**How it showed.** An independent review had a draining node read a new put between every two polls. The drain never succeeded, although every copy was safe elsewhere.

**Cause.** [Drains had begun to cover cached copies](datasets-drain-overlooked-cached-copies.md). Each new copy held up the pass, and its first confirmation counted as a move, which called for another pass.

**Fix.** A pass covers the copies whose bytes had come when it began. Only a copy that the previous pass covered too can have moved.

**Test.** `DatasetDrains.EndThoughTheirNodeGoesOnReadingNewPuts`. `DatasetDrains.SaveALastCopyThatWasReadWhileTheyWaitedForObjects` guards the other side.

**Cost.** None.
