# `jobs` raises while an heir's shares take turns

Status: open.

**Who found it.** An independent tester (a model). It is what [the fix for heirs of many jobs](jobs-heir-of-many-overran-its-heap.md) leaves.

**How it shows.** Five nodes with heaps of 16 MiB each had an object in each of 600 jobs, and two were killed in turn. For about `10 T`, `jobs` raised `NodeUnreachable` and named members that were up. Nothing was lost, and `refs` and gets worked.

**Cause.** A list needs a count of every share. After a change of the view each has to wait for its turn, and an heir with little heap has few turns.

**What was tried.** No fix was built. To keep a share's last count would give a short one if a member had come back with more of its objects. A larger `--heap` avoids it.

**Test.** `test_an_heir_that_is_short_of_heap_counts_its_shares_in_time`, expected to fail.
