# Under Slurm, the nodes left before the command could save its results

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** After `scancel`, a task had 30 s to write ten results to disk and needed 5. The nodes exited after 2 s, and the results were lost. After a mere `--signal=TERM`, the job ran on with no nodes.

**Cause.** Slurm signals every task of every step. All nodes drained at once, found that nobody stayed, and left.

**Fix.** A node of `plasmid slurm` ignores SIGTERM and SIGINT from its parent, `slurmstepd`, and the other signals that jobs use as warnings. It stops when its standard input is readable, and `plasmid slurm` writes there once the command has ended. A SIGTERM from any other process still drains it, so a machine that shuts down loses nothing.

**Test.** `test_nodes_outlast_slurms_signal_until_the_command_has_ended`, on a real Slurm, and `test_a_node_of_a_job_still_drains_on_a_sigterm_that_is_not_slurms`.

**Cost.** `scancel --signal` on the nodes' own step no longer stops them.

**What failed.** Only ignoring SIGTERM saved all ten results, but the job then took 30 s to end, and its nodes were killed. They used to be stopped with `scancel --signal=INT`, which does nothing to a job that is being cancelled.
