# One missing put stops a whole Snakemake run, even with `snakemake --keep-going`

Status: open.

**How it showed.** An independent tester found it in [the fix for outdated outputs](snakemake-silent-holder-kept-old-outputs.md). One of three samples' puts was freed, and an input that all share had changed. The run failed before any job began, and so did `snakemake --touch`.
Before that fix, the run made the other two, and wrongly exited with 0 with the third one's old output.

**Cause.** The scheduler asks for the inputs' sizes while it selects jobs. An error there is no job's failure.

**What was tried.** Nothing was built. By reading, a size of zero would let a cluster job remove its old outputs before it fails, and they could never be made again. The job must be failed or left out before that. To undo the fix would bring back a wrong answer. Leave that sample out of the targets.

**Test.** `test_keep_going_makes_what_does_not_need_a_missing_put`, expected to fail.

**Cost.** None.
