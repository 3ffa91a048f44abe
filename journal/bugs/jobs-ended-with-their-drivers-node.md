# A job ended when its driver's node was restarted

Status: fixed.

**How it showed.** An independent tester (a model) found it. A rolling restart, or a stop after a drain, freed all 10 results of a job whose driver still ran.

**Cause.** Any node that saw the tombstone of the creator's node ended the job.

**Fix.** No tombstone ends a job. Two more testers' finds followed from that. The job was still emptied after `--orphan-time`, so a put now starts that time anew. And leaving its `with` ended nothing once the connection was lost, so that now connects again.

**Test.** `test_a_rolling_restart_keeps_the_job_of_a_running_driver`, `test_a_job_outlasts_a_crash_of_its_creators_node_until_it_is_ended`.

**Cost.** If the driver dies with its node, the job stays until someone ends it, though its objects become orphans.
