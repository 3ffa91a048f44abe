# One Dask `replicate` of 70,000 keys exhausted a worker's memory mappings

Status: fixed.

**How it showed.** The worker raised `MemoryError`.

**Cause.** The limit of 16,384 mapped results was checked only before a fetch, however many keys that had.

**Fix.** A fetch asks for no more offers than there are mappings to spare, and checks before each. Dask moves the rest.

**Test.** `test_a_replicate_of_many_keys_stays_within_the_limit_of_mappings`.

**Cost.** None.

**Review.** An independent review read this code for races, and found nothing.
