# `jobs` raises while an heir's shares take turns

Status: fixed by [the catalog's record of shares](../whole-lists.md). `jobs` asks no steward. `test_jobs_counts_all_while_the_shares_of_a_short_heir_take_turns` passes. The rest of this entry describes version 2.

**Who found it.** An independent tester (a model). It is what [the fix for heirs of many jobs](jobs-heir-of-many-overran-its-heap.md) leaves.

**How it shows.** Five nodes with heaps of 16 MiB each had an object in each of 600 jobs, and two were killed in turn. For about `10 T`, `jobs` raised `NodeUnreachable` and named members that were up. Nothing was lost, and `refs` and gets worked.

**Cause.** A list needs a count of every share. After a change of the view each has to wait for its turn, and an heir with little heap has few turns.

**What was tried.** No fix was built. To keep a share's last count would give a short one if a member had come back with more of its objects. A larger `--heap` avoids it.
