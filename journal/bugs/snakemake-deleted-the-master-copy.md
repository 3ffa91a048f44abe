# The Snakemake plugin deleted a file of the master copy, and gave rules empty stand-ins

Status: fixed.
Reproducer: `datasets_snakemake_deletes_the_master_copy`, `datasets_snakemake_rule_reads_an_empty_stand_in`

**How it showed.** A workflow that named a directory and a file in it exited with 0, and the file had gone from the master copy. A rule in a copied
workflow directory, and a function in `resources`, read an empty file in place of a dataset.

**Cause.** Local paths mirrored the queries, so one input's path could lead through another's link. And `exists` left a stand-in there, a link to the
master copy or to /dev/null, because a cluster job first waits for the submitting process's local path. Snakemake took what it found for its own local
copy, which it reads and removes.

**Fix.** A local path is a digest of the parent directory and then the file's name, so a link is always a leaf. There are no stand-ins. While the main
process submits a job, that job's inputs say that they are not to be retrieved here, so the job does not wait for them. Anything but a link at a local
path is an error.

**Test.** `test_a_directory_and_files_in_it_are_inputs_of_one_workflow`, `test_nothing_stands_in_for_an_input_that_has_not_been_retrieved`.

**Cost.** A function that looks at an input before it is retrieved finds no file, as with any storage plugin. The plugin now reads Snakemake's set of
running jobs, which is not part of the interface for plugins.

**Wrong guesses.** A name with no directory at all would have parted `genome.fa` from `genome.fa.fai`.

**Review.** An independent review ran the test with [other versions of Snakemake](snakemake-old-versions-were-allowed.md). It also tried wildcards in
directories, relative paths, `..`, groups, shadow rules, `--touch` and `--delete-all-output`, and no master copy changed.
