# A Dask result that mixed pickled data with an array counted twice in its reader's memory

Status: fixed.

**How it showed.** An independent tester of the clients fetched six results, each of 40 MiB of `bytes` and a small array. The reader's resident size was 545 MiB, against 303 MiB on plain Dask, so it would pause or be killed early (D3).

**Cause.** Deserializing copied the bytes out of the mapping, whose pages stayed resident for as long as the array kept it.

**Fix.** After deserializing, the pages that were only read leave the resident set. `/proc/self/pagemap` tells them from any that a deserializer has written, which stay.

**Test.** `test_only_unwritten_pages_leave_the_resident_memory`, and `test_a_result_that_is_partly_copied_counts_once`.

**Cost.** A read of 8 bytes for each page of a fetched result. Without `/proc` the pages stay.

**Review.** A second tester tried deserializers that write, and found nothing.
