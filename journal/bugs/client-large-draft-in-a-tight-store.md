# A large draft could not be mapped if its store had no room for whole pages

Status: fixed.

**How it showed.** An independent tester of the clients put 1,000 bytes, and then created a draft that just filled the rest of 8 MiB. That raised `SystemFailure`, where a put of the same size succeeded, against 9c.

**Cause.** [Such a draft](store-draft-needs-whole-pages.md) is all scratch memory, and its room may begin in the middle of a page. From 2 MiB on, its addresses were lined up with that room, so they were not page-aligned. The failed call also leaked them.

**Fix.** A draft that maps no part of the store is not lined up with it.

**Test.** `test_a_large_draft_fits_where_a_put_of_its_size_does`.

**Cost.** None.
