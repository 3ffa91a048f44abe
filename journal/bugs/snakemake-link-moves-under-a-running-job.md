# A Snakemake job could read two versions of an input that changed while it ran

Status: fixed.

**How it showed.** In an independent review, a master copy changed while one job ran, and a second job with the same input then started. The first job
read one file of each version, as it would have from the master copy itself.

**Cause.** Snakemake has one local path for an input, whichever job reads it. The second job's retrieval moved that link to the new version.

**Fix.** The plugin records for which running jobs it has retrieved a link. A retrieval that would move it waits until they have ended. If another
process holds the link, the retrieval fails with a clear error: two workflows that waited for each other might never end.

**Test.** `test_a_running_job_keeps_its_version_when_a_later_job_gets_a_newer_one`, `test_a_second_workflow_moves_no_link_under_a_job_of_the_first`,
`test_a_job_that_is_tried_again_gets_the_new_version_and_does_not_wait_for_itself`.

**Cost.** While it waits, the workflow starts no job at all. The plugin reads three more private fields of Snakemake's scheduler. Snakemake itself
removes a local path that its own workflow no longer needs, whatever the plugin. So a job of another workflow with the same prefix can fail for a
missing file, as with any storage plugin. A lock on the node's directory keeps the path from coming back with another version.

**Wrong guesses.** Waiting seemed impossible, since it blocks the scheduler. But the executors report a job's end from threads of their own, into lists
that the plugin can read. Leaving the link would give the second job old files, and an output that looks up to date. A path for each job would not be
found by the process of a `run:` rule.
