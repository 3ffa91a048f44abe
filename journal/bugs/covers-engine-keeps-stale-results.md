# An engine that runs under one cover can keep results of an old input

Status: ended with covers, which [snapshots](../snapshots.md) replaced. The master's path is always the master. `test_the_masters_own_path_never_gives_old_bytes` shows that. An engine that is run inside one snapshot still keeps what it made from that, as it would from a `cp -r`, so the manual takes the snapshot inside each rule. The rest of this entry describes version 2.

**How it shows.** An independent tester (a model) ran `plasmid run --input refs -- snakemake`, as the manual suggested, and overwrote the reference between two jobs. The second job read the old bytes. The run failed with 125,
but that job's output was newer than the reference, so the next run had nothing to do. `make` does the same.

**Cause.** A change is noticed only at the next check, and the engine has recorded its jobs as done by then. Plasmid does not know which files those wrote.

**What was done.** Nothing is mounted for a command whose words or scripts run an engine such as `make`, `ninja` or `snakemake`, or compare times with `test -nt` or `cp -u`: `test_make_is_given_the_master_copy`, `test_a_script_that_compares_times_keeps_no_result_of_an_old_input`. That leaves a program's own comparisons, and those that are made outside the run.
[A warden that answers such calls for the master](../warden.md#what-failed) was built (d4bb5b76). It passed the test, and gave wrong answers to any program with a signal handler.
The manual keeps the recipe with `plasmid run` in each rule, where the failed job's own output is removed. [Checks in mid-run](covers-command-waited-for-a-change.md) cut the window from the rest of the workflow to about a minute, and the error says that results may be out of date.
[FUSE](../covers.md#how-a-tool-reaches-the-nodes-copy) could ask the master at each open, but without root it shares no memory. inotify would shorten it only on local disks. To touch the changed input again would make the engine rerun, but Plasmid never writes to a master copy.

**Test.** `test_what_a_failed_run_made_from_an_old_input_is_not_newer_than_that_input`, expected to fail.

**Cost.** Those engines read the master copies.
