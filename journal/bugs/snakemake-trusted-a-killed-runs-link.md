# Snakemake compared a changed input with a killed run's copy, and kept old results

Status: fixed.
Reproducer: `datasets_snakemake_misses_a_change_after_a_killed_run`

**How it showed.** After a killed run and an edit of a small input, the next run exited with 0 and kept an output of the old version.

**Cause.** The killed run had left its link. Snakemake hashes whatever is at the local path, without retrieving it.

**Fix.** The maker of a link locks one byte of its target, chosen by the link's path. A link that nobody holds is removed as soon as its query is
named.

**Test.** `test_a_link_is_kept_while_its_run_lives_and_distrusted_once_that_is_killed`.

**Cost.** One descriptor for each link in use.

**Wrong guesses.** Removing every link that this process did not make would break `run:` rules, whose process uses its parent's links, and any
workflow beside which a dry run is made.

**Review.** An independent review ran the test with [other versions of Snakemake](snakemake-old-versions-were-allowed.md). It found that [a link could
move under a running job](snakemake-link-moves-under-a-running-job.md).
