# A Snakemake job on a cluster loses its old outputs if its put goes during the run

Status: fixed in version 2.0. All before **Fix** describes version 1.1.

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

**What was tried.** Three fixes were built in the plugin and run on real processes, once for each case. None was kept, since each did harm of its own.

1. *Ask for the put again in every round, just before jobs are selected.* The outputs stayed if the put went before the submission, but were still removed if it went while the job was queued.
   It also failed a healthy workflow. With `T` = 4 s, the only holder paused for 10 s while a job was selected, and was back before that job would have left the queue. The run failed with `ObjectLost`, and succeeded without the change.
   And with one of three nodes paused, the listing that every round would need took 2 s, and 7 s the first time.
2. *When a cluster job fails and its put is missing, do not remove its outputs.* They stayed, but that gave a wrong answer. Snakemake records a failed job's parameters as if it had finished.
   The job was due because a parameter had changed, and the next run said "Nothing to be done" and exited with 0, with the old parameter's output.
3. *In that same case, skip all that Snakemake does after a failure,* so that the outputs stay marked as incomplete. This came closest: a queued job's old outputs stayed, and no later run took them for new.
   But a job that was killed halfway, with its put missing, now left its half-written output, which is otherwise removed. After either, the next run refused to start, with `IncompleteFilesException`.
   By reading, it also skips restoring outputs that are flagged `update`, waits for a silent node under the scheduler's lock, and saves nothing if a silent holder is back when the failure is noticed.

A missing put does not prove that the job never started. Not tried: the job's own process could leave word that it has touched nothing, and the third fix could then apply to that attempt alone, and clear the mark.

**Workaround.** Do not free a put while a workflow needs it, and give it several `--copies`. With `snakemake --keep-incomplete` the old outputs stayed in both cases, but so would those of a job that fails halfway.
It also has the second fix's fault: after a change of a parameter, the next run took the old outputs for up to date.

**Fix.** The plugin has gone. A local rule writes the put to disk with `plasmid get`, before any job that reads it is submitted. That costs the put's room on disk.

**Test.** `test_a_cluster_job_needs_no_put_once_it_is_queued` and `test_a_missing_put_costs_no_old_output`.
