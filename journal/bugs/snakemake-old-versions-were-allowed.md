# The package allowed versions of Snakemake with which the plugin fails

Status: fixed.

**How it showed.** An independent review ran the plugin's tests with 9.0.0, 9.6.3, 9.13.7, 9.14.0 and 9.20.0. Before 9.14 a workflow whose inputs do
not fit the store together raised `StoreFull`, and with the first two the test of a cluster executor failed too.

**Cause.** Before 9.14, Snakemake retrieves every input of a workflow before its first job.

**Fix.** The package asks for 9.14 or later.

**Test.** `test_only_the_inputs_of_running_jobs_are_kept_in_the_store`, by hand with those versions. CI has only the newest.

**Cost.** Users of an earlier Snakemake 9 must upgrade.
