# `snakemake --touch` failed because a put was missing, though it reads no input

Status: fixed.

**How it showed.** An independent tester freed the put of a finished workflow, and changed another input harmlessly. `snakemake --touch` then exited with `ObjectLost`, and so did every later run.
It was a regression from [the fix for outdated outputs](snakemake-silent-holder-kept-old-outputs.md).

**Cause.** Snakemake asks for the sizes of inputs even when it only touches outputs, and a missing put has none.

**Fix.** Under `snakemake --touch`, a missing put has the size zero. That mode retrieves no input and removes no output, so [the reason to fail such a job](snakemake-missing-put-stops-the-run.md) does not apply.

**Test.** `test_touch_needs_no_put`. The tester's case now passes, as do workflows with a group and a local rule under a cluster executor.

**Cost.** Under `snakemake --touch`, a rule's functions see that size of zero.

**Wrong guesses.** The first version searched for the put whenever its size was asked. With a frozen holder and a timeout of 3 s, touching four jobs took 40 s. With one search it takes 6 s.
