# A workflow failed with `StoreFull` if a job of the same round had the previous job's input

Status: fixed.

**How it showed.** An independent tester of the clients found it. Two inputs each took over half of the store. One job read the first, and then two jobs were selected together, one for each input. The workflow failed if the second input was retrieved first.

**Cause.** The plugin kept the first input's link, because a selected job named it. But that job's retrieval had not begun, so it did not count when the plugin decided whether [the round's jobs should take turns](snakemake-jobs-of-one-round.md).

**Fix.** A link is kept only for jobs whose retrieval has begun. So whoever holds room is either awaited or made to take turns.

**Test.** `test_the_input_of_a_job_that_has_yet_to_be_served_keeps_no_room`.

**Cost.** Such an input may be evicted, and fetched again for its job.

**Wrong guesses.** Counting all selected jobs would not do. Local jobs are retrieved and started before the others of their round, so a local job would take turns for ever with one that cannot begin.
