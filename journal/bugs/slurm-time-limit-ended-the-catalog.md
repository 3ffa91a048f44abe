# Slurm's time limit ended the catalog, so nothing could be saved

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** A task caught Slurm's SIGTERM and called `save`. That raised `NodeUnreachable`, and the results ended with the job.

**Cause.** The catalog passed over a signal only from its parent. That is Slurm for a node, but `plasmid slurm` for the catalog. The test read only by ref after the signal, which needs no catalog.

**Fix.** A job's catalog ignores SIGTERM and SIGINT from anybody. It has nothing to drain, and ends with its standard input.

**Test.** `test_nodes_outlast_slurms_signal_until_the_command_has_ended` now writes a key and saves the job after the signal.

**Cost.** None.
