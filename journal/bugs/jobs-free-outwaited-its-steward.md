# A free that raced its job's end waited for a steward that had resigned

Status: fixed.

**Who found it.** A test of tasks on Dask, which hung in 11 of 48 runs. Its `Driver` freed the last results while the job ended.

**How it showed.** The `free` took a fraction of `--timeout`, and so did the `close` that waited for it. That test's timeout is long, so it seemed to hang.

**Cause.** The steward had the request, and waited for its holders. The job's end made it resign, and nobody answered. The caller turned to the catalog only once the answer was late.

**Fix.** A steward that resigns, for any reason, gives its open frees back, and their callers have the catalog tell the holders.

**A wrong guess.** The guard of refs had just begun to wrap the start of threads, so we suspected that. A dump of the stacks showed the free.

**Test.** `test_a_free_that_races_its_jobs_end_waits_for_no_timeout`.
