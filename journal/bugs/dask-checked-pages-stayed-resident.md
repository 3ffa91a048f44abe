# A Dask worker paused for good with no data in memory

Status: fixed.

**How it showed.** An independent tester of the clients had a worker read 1,400 results that serialize to 252 kB each. With a limit of 500 MiB it paused at the 1,100th, with no key in memory and 320 MiB of shared pages resident.

**Cause.** [A get hashes its objects](store-local-read-gives-damaged-bytes.md) through the mapping of the whole store, and left the pages of small ones resident, for the caller to read. Dask reads through a copy-on-write mapping instead, so neither spilling nor a free gave those pages back.

**Fix.** Making a copy-on-write mapping takes the object, and the neighbours that the kernel mapped with it, out of the first mapping's resident set.

**Test.** `test_writable_values_leave_no_pages_resident`.

**Cost.** One `madvise` for each writable value. A view of a neighbouring object may take its page faults again.

**Review.** A second tester tried five sizes, and found nothing. Huge pages were not tried.
