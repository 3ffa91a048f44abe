# `ObjectLost` for a job's object is late if its steward changes during the get

Status: open.

**How it showed.** At 9b71d82e, 8 of 3,000 simulator seeds of the kind `jobs` had a late get, by about `0.05 T` in the three that were read. Under overlapping faults the promise check saw one at `1.16 T`, and at an earlier commit one at `1.53 T`.

**Cause.** Most of those seeds pass since 98f2e1c2, before which an unlikely holder's first no restarted the wait. Seeds 17000001411 and 17000001527 still fail, and were not traced. A search gives a new steward, and the holders that it names, time to answer, and that time can reach past the call's deadline.

**Why it is open.** To cut the search short at the deadline would risk a false `ObjectLost`.

**Test.** `test_a_get_of_a_jobs_lost_object_fails_in_time`, expected to fail, and not run with the suite.

**Cost.** None.
