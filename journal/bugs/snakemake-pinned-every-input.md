# The Snakemake plugin kept every input in the store until the workflow ended

Status: fixed.
Reproducer: `datasets_snakemake_pins_every_input_until_it_ends`

**How it showed.** With one job at a time and inputs of a third of the store, the fourth job failed with `StoreFull`.

**Cause.** Datasets were closed in `cleanup`, which Snakemake calls only at the end.

**Fix.** Before it retrieves for a job, the plugin closes the datasets that no running job has, and removes their links. Every job retrieves its
inputs anew.

**Test.** `test_only_the_inputs_of_running_jobs_are_kept_in_the_store`.

**Cost.** An input that was evicted between two jobs is fetched again.

**Wrong guesses.** Closing a dataset once Snakemake has removed its link is not enough: the link stays for as long as any later job will need it.

**Review.** An independent review ran the test with [other versions of Snakemake](snakemake-old-versions-were-allowed.md).
