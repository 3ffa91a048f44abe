# Short jobs that overlapped on one dataset starved the open of another, or a put

Status: fixed.

**How it showed.** An independent tester of the commands found it. In a store of 64 MiB, three loops each held a dataset of 30 MiB for 0.1 s at a time. An open or a put of 40 MiB
raised `StoreFull` after `--full-timeout`, in which 150 later opens had overtaken it. That broke promise 9a.

**Cause.** An open of a whole copy was answered at once, whoever waited for room. The copy was never unused, so it could never be evicted or moved.

**Fix.** Such an open takes a `Turn` in the workers' line, by the rules for a get of a cached object, and does not count as a use until then. The end of a use tells the line's gate
how patient to be, as the end of a shared view does.

**Test.** `DatasetWaits.JobsThatOverlapOnOneDatasetDoNotStarveAnother`, and against needless waits `DatasetWaits.JobsGoOnPastAnOpenThatALongJobKeepsOut`.

**Cost.** While a call waits for room, an open of a dataset that is on the node may wait too, for about as long as the jobs before it last. If the copy is evicted meanwhile, it is fetched or read again.
A gate waits at most half of `--full-timeout` for the next job to end, so jobs that are longer than that can still keep a call out, as views that are held so long do.

**Wrong guesses.** None.

**Review.** A tester of this fix still saw one put in four starved, by jobs of uneven lengths. An open that passed just before the gate closed was dated by its answer, which came after. So its end was ignored, and the gate could stay open for good.
It is now dated when it is let in: `DatasetWaits.JobsOfUnevenLengthsDoNotStarveAnother`. The end of an open that waited long for its load may close a gate once more than before.
