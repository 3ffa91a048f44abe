# A Snakemake job on a cluster loses its old outputs if its put goes during the run

Status: open.

**How it shows.** A job is due and has outputs from an earlier run. Its put is freed after the run has first seen it, either before the job is submitted or while it is queued.
The job fails with `ObjectLost`, rightly. Snakemake then removes the old outputs, which cannot be made again without the put. A put that is lost, or whose holders are silent when the job starts, should do the same, but that was not run.
The risk was noticed in [the fix for a missing put](snakemake-missing-put-stops-the-run.md), and then reproduced with Snakemake 9.27.2 and the `cluster-generic` executor, once for each case:

| The input goes during the run | A put | An ordinary file, without Plasmid |
|---|---|---|
| Local job | Fails, outputs stay | Fails, **outputs removed** |
| Cluster job, link made by the submitting process | Fails, outputs stay | As below |
| Cluster job that makes its own link, as the documents advise | Fails, **outputs removed** | **Reports success**, and the old outputs pass for new |

So plain Snakemake gives no such protection either. On a cluster it keeps the outputs only because a job that has waited in vain for its input files exits with 0.

**Cause.** The submitting process remembers a put's size, so it does not notice that the put has gone. The job's own process notices, and fails before it touches anything.
But the submitting process cannot tell that failure from any other, and removes the outputs of every failed job as possibly corrupt.

**What was tried.** No fix was built. To look for the put before each submission would cost a listing in every round of the scheduler, and would not help a job that is queued.
A whole fix must keep Snakemake from removing outputs that the job never touched. A mistake in that would keep half-written ones.

**Workaround.** With `snakemake --keep-incomplete` the old outputs stayed in both cases, but so would those of a job that fails halfway. Do not free a put while a workflow needs it, and give it several `--copies`.

**Test.** `test_a_cluster_job_keeps_its_outputs_if_its_put_goes_while_it_is_queued`, expected to fail.
