# A put_many at the end of the store aborted its worker

Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** One call put 1 KiB and 300 KiB into a store that was half free in small holes. The worker died of SIGABRT, and all its saved objects ended with it (2a, 9c).

**Cause.** The first object got the last bytes of the store, and the second was paged. The first alias began exactly at the store's end, so the writer took the two for neighbours, and joined their writes into one that ran past the file.

**Fix.** Aliases begin at least a page beyond the file. A condition in the writer would have missed the other place that joins neighbours, which maps a batch's room. Two aliases may still touch, and their table resolves such a range.

**Test.** `test_one_call_may_fill_the_last_bytes_of_the_store_and_the_first_alias`.

**Cost.** 2 MiB of addresses.
