# A large free that raised took effect only in part

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** With the catalog away, only the first 65,536 objects of a free were freed at its return.

**Cause.** The client dropped an owner's unsent batches at the first failure. That suits a dead owner, but the node repeats a job's frees, and never heard of those.

**Fix.** If the failure is the catalog's, the client hands the node all the remaining batches, and answers its caller at once.

**Test.** `test_a_large_free_that_raises_takes_effect_as_a_whole`.

**Cost.** None.
