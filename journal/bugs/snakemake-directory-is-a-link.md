# A Snakemake rule that runs `find`, `tar` or `cp -r` on a directory sees no files, and succeeds

Status: fixed in version 2.0. All before **Fix** describes version 1.1.

**How it showed.** An independent tester of the commands found it. `find {input} -name '*.vcf'` found nothing, and `tar cf backup.tar {input}` saved only a link into `/dev/shm`.

**Cause.** A rule's input is a link to the dataset, and those tools do not follow a link that is their argument. So it is with any input that is a link in plain Snakemake, and with [a single file](snakemake-file-is-a-link.md).

**What was tried.** Two fixes wrapped `_plainstrings`, a private method of Snakemake, to give a rule's command another path than Snakemake's own name for the input. An independent tester of the clients broke both, and they were undone. No release has either.

1. `LINK/.` for a put, and `LINK/../NAME` for a path. `cp -r` then merged two puts, and Python's `tarfile` wrote members with `..`.
2. `SECOND/NAME`, through a second link to the directory's parent. `shadow: "minimal"` makes links only for Snakemake's own names, so its rules failed, or globbed nothing and succeeded.
   An absolute path might mend that. But `{input}.idx` no longer led to an input beside the directory, and `cp -rL` merged two puts that had had the same name.

Each thus gave wrong answers in rules that had been right, and that followed the documents. The link is at least documented, and the same for every input.

*A read-only copy on disk* (852f3c58) did mend `find`, `tar` and `cp -r`, at 0.45 s a GiB. It was undone too, and no release has it. An independent tester showed that a rule which stages its input with `ln -sr`
then left a link that dangled once the copy was removed, so the next rule succeeded with an empty output. Keeping every copy would fill the disk, and removing it at the workflow's end only postpones that.
Copies also end the sharing of pages between jobs, and by default land on the workflow's shared filesystem, which is what the plugin exists to avoid.

*Hard links* in `/dev/shm` were ruled out by reading. They cannot be made to another user's or to immutable files, and a killed run's would keep memory that the node takes for free.

*Making the link one level up,* so that Snakemake's own name ends at the directory, was ruled out by reading only. Snakemake removes the contents of a real directory when it no longer needs it, and would take the directory's time for proof that it is current.

**Fix.** The plugin has gone. A rule's input is a plain path, which `plasmid run` [covers](../covers.md).

**Test.** `test_find_tar_cp_and_links_give_results_that_outlast_the_nodes_copy`.
