# The cohort example called no variant on a contig whose name has a colon

Status: fixed.

**Who found it.** An independent tester (a model), with a reference whose contigs are named as hg38's are.

**How it shows.** `examples/cohort.py` exited with 0 and gave 1,636 of the 1,678 variants that bwa and bcftools give alone. The missing ones were all those of `HLA-A*01:01:01:01`.
By reading, it also merged `s1/reads.fq.gz` and `s2/reads.fq.gz` into one sample, named `reads`.

**Cause.** It gave bcftools each region as `-t NAME:FROM-TO`. bcftools 1.16 then matches no read if the name has a colon, and says nothing. The test's contigs were `left` and `right`.

**Fix.** The region goes into a file, whose columns are separated by tabs. Samples whose names collide are refused.

**Test.** `test_the_example_calls_the_variants_that_its_tools_call_alone` now has such a contig, and `test_the_example_does_not_take_two_samples_for_one`.
