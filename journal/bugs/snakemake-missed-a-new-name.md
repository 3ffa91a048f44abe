# The Snakemake plugin did not find a dataset that a checkpoint had put

Status: fixed.

**How it showed.** A rule whose input was a name from a checkpoint failed with a missing input.

**Cause.** The listing of datasets was fetched once for the whole run.

**Fix.** A name that the listing lacks causes a new listing.

**Test.** `test_a_name_that_a_checkpoint_put_is_found`.

**Cost.** One listing for each name that is missing.

**Review.** An independent review ran the test with [other versions of Snakemake](snakemake-old-versions-were-allowed.md).
