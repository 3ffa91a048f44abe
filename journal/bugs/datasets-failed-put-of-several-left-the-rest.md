# A failed put of several datasets left the others behind
Status: fixed. No release had it.
Reproducer: none; [a cold reading](../runs/cold-review-2.0.md) found it.

**How it showed.** `put_datasets`, which saves the outputs of `plasmid run`, was given two files and `copies=2`. The larger passed the second node's `--quota`, so the call raised `StoreFull`.
The smaller stayed in the cluster for good, under a name that the caller never got. The call promises to save all or none.

**Cause.** The copies of each dataset succeed or fail by themselves. The call claimed all the datasets before it looked for a failure, and only what is unclaimed is freed.

**Fix.** It claims them only if all have their copies. The error also blamed `job ""`, and now speaks of datasets.

**Test.** `test_no_output_stays_if_only_one_cannot_get_its_copies`.

**Cost.** None was measured. The work is the same unless the call fails.
