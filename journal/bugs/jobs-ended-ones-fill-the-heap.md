# Ended jobs fill the heap

Status: open.

**Who found it.** An independent tester (a model).

**How it shows.** A service makes one short job for each request. With a heap of 16 MiB, puts raise `StoreFull` on an empty store after about 11,000 requests. No fault is needed. That breaks promise 9c.

**Cause.** An ended job keeps over 1 KB on its nodes: its entry for `--orphan-time`, and its shares for up to twice that. Neither has a bound, nor gives way when the heap is short.

**What was tried.** No fix was built. To forget ends sooner would let [a shorter cut bring a job back](jobs-ends-and-frees-are-forgotten.md), so the two need one fix. One lasting job, with frees, avoids it.

**Test.** `test_any_number_of_short_jobs_can_follow_each_other`, expected to fail.
