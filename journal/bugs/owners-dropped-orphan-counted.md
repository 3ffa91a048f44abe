# An owner went on counting a primary that had been dropped as an orphan

Status: fixed.
Reproducer: `owner_dropped_orphan_is_counted_for_ever`

**How it showed.** A worker was stopped for a little over `--orphan-time`. Its object's home gave up on it while a cached copy lived on. That copy was
never promoted, and was evicted.

**Cause.** The holder dropped the copies and the lease without a word, and answered later probes in the same incarnation.

**Fix.** The holder sends a last report that says so. It also remembers the owner, and repeats the news when a reader asks for one of its objects or
another copy arrives. The owner takes the news as it would a restart.

**Test.** `test_an_owner_that_resumes_hears_that_its_primary_was_dropped` and `Lease.AnOwnerWhoseCopiesWereDroppedIsToldSoWhenAReaderSearches`.

**Cost.** `Report` grows by 8 bytes. A node remembers up to 65,536 such owners, in about 3 MB.

**Review.** By reading, a lost last report is repeated by the next lease, and a drain has such a holder confirm its copy anyway. Nothing was found.
