# A workflow fails with `StoreFull` if the inputs of jobs that are selected together do not fit together

Status: open.

**How it showed.** An independent tester of the clients found it by reading. Two jobs whose inputs each take over half of the store fail the workflow, if Snakemake selects both in one round.

**Cause.** Snakemake retrieves the inputs of all of a round's jobs before it starts any, so the first job cannot end and give its room back.

**What was tried.** [Waiting for jobs to end](snakemake-finished-job-kept-its-room.md) helps only with those of earlier rounds, and would hang here. By reading, a storage plugin cannot put off a job that has been selected.

**Test.** `test_jobs_that_are_selected_together_take_turns_at_the_room`, expected to fail.

**Cost.** None. Nothing is lost. Give such rules a resource for their inputs' size, and limit it with `--resources`.
