# A workflow failed with `StoreFull` if the inputs of jobs that were selected together did not fit together

Status: fixed.

**How it showed.** An independent tester of the clients found it by reading. Two jobs whose inputs each took over half of the store failed the workflow, if Snakemake selected both in one round.

**Cause.** Snakemake retrieves the inputs of all of a round's jobs before it starts any, so the first job could not end and give its room back.

**Fix.** After a `StoreFull` in a round with several such jobs, the plugin gives up that round's retrievals, and takes over the one call in which Snakemake would start the jobs. It then retrieves and starts them one at a time.
Each [waits for the room of those before it](snakemake-finished-job-kept-its-room.md), as a job of a later round does.

**Test.** `test_jobs_that_are_selected_together_take_turns_at_the_room`, `test_jobs_of_one_round_with_several_inputs_fail_only_if_one_alone_cannot_fit`.

**Cost.** Such a round first waits out `--full-timeout`. The plugin replaces the scheduler's `run` for one call, which is not part of the interface for plugins.

**Wrong guesses.** This entry once said that a storage plugin cannot put off a job that has been selected.
