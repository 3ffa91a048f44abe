# A gather that named a stranded object twice raised `StoreFull`

Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** With the spill disk full, `get(ref)` of a spilled object of over half the store worked, but `get_many([ref, ref])` did not (9f).

**Cause.** The worker, which copies such an object from the disk, counted it once for each naming, and took the call for one that could never fit.

**Fix.** Each object counts once, and its views share one copy.

**Test.** `test_every_kind_of_read_gets_a_stranded_object`.

**Cost.** None.
