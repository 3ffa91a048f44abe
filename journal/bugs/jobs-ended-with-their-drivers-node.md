# A job ended when its driver's node was restarted

Status: fixed.

**How it showed.** An independent tester (a model) found it. A rolling restart, or a stop after a drain, freed all 10 results of a job whose driver still ran.

**Cause.** Any node that saw the tombstone of the creator's node ended the job.

**Fix.** No tombstone ends a job. Two more testers' finds followed from that. The job was still emptied after `--orphan-time`, so a put or a get now starts that time anew. At first that held only on the nodes that took the put, and now they tell all members. And leaving its `with` ended nothing once the connection was lost, so that now connects again.

**Test.** `test_a_rolling_restart_keeps_the_job_of_a_running_driver`, `test_a_job_outlasts_a_crash_of_its_creators_node_until_it_is_ended`, `test_a_job_in_use_is_no_orphan_on_any_node`, `test_leaving_a_job_ends_it_though_its_node_has_restarted`.

**Cost.** If the driver dies with its node, the job stays until someone ends it, though its objects become orphans.
