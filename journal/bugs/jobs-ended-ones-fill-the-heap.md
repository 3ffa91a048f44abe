# Ended jobs fill the heap

Status: fixed.

**Who found it.** An independent tester (a model).

**How it shows.** A service makes one short job for each request. With a heap of 16 MiB, puts raise `StoreFull` on an empty store after about 11,000 requests. No fault is needed. That breaks promise 9c.

**Cause.** An ended job keeps over 1 KB on its nodes: its entry for `--orphan-time`, and its shares for up to twice that. Neither has a bound, nor gives way when the heap is short.

**Fix.** The ends of one node's jobs and shares [join into one range](../ends-and-orphans.md#ends). That answers for an ended share, so only the last 128 keep their other records.

**Test.** `test_any_number_of_short_jobs_can_follow_each_other` and `EndedJobs.OfOneNodeTakeAFewRunsHoweverManyTheyAre`.
