# One missing put stopped a whole Snakemake run, even with `snakemake --keep-going`

Status: fixed.

**How it showed.** An independent tester found it in [the fix for outdated outputs](snakemake-silent-holder-kept-old-outputs.md). One of three samples' puts was freed, and an input that all share had changed. The run failed before any job began, and so did `snakemake --touch`.
Before that fix, the run made the other two, and wrongly exited with 0 with the third one's old output.

**Cause.** The scheduler asks for the inputs' sizes while it selects jobs. An error there is no job's failure.

**Fix.** The plugin asks for the puts' sizes just before the scheduler does. A job that would have ended the run is counted as failed and is never selected, so nothing removes its outputs. The jobs that depend on it do not run, and the exit status is 1.

**Test.** `test_keep_going_makes_what_does_not_need_a_missing_put` and `test_a_job_whose_put_is_missing_fails_and_keeps_its_outputs`.

**Cost.** The plugin wraps one more method of Snakemake's scheduler. `snakemake --retries` does not repeat such a job, and a group fails as a whole. `snakemake --touch` failed the job too, which [is fixed](snakemake-touch-failed-for-a-missing-put.md).
The plugin remembers sizes, so a put that goes after the run has seen it still fails only when it is retrieved, as before. A cluster job then [loses its old outputs](snakemake-put-goes-under-a-cluster-job.md).

**Wrong guesses.** Neither was built. A size of zero would let a cluster job remove its old outputs before it fails, and they could never be made again. To undo the earlier fix would bring back a wrong answer.
