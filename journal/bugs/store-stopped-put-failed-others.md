# A stopped put of many objects made others fail that fit

Status: fixed.

**How it showed.** An independent tester of [the banker's rule](store-batched-puts-deadlocked.md) stopped a worker early in a `put_many`. Another `put_many` that fitted then raised `StoreFull`: once amid small puts, and once near the spill limit. Both had succeeded before that rule.

**Cause.** While another put is unfinished, the rule makes each batch wait for all its put's rest, and takes a cautious view of the spill file. A stopped worker kept it in force for ever.

**Fix.** A put that has neither had a batch nor waited for one for a quarter of `--full-timeout` no longer counts, until its next batch.

**Test.** `BatchedPuts.OneWhoseWorkerHasStoppedHoldsUpNoOtherForLong`.

**Cost.** Other puts can be delayed for that quarter. A put that resumes after it [can again be one of two that wait for each other](store-resumed-put-can-deadlock.md).
