# A Snakemake rule that runs `find`, `tar` or `cp -r` on a directory sees no files, and succeeds

Status: fixed.

**How it showed.** An independent tester of the commands found it. `find {input} -name '*.vcf'` found nothing, and `tar cf backup.tar {input}` saved only a link into `/dev/shm`.

**Cause.** A rule's input was a link to the dataset, and those tools do not follow a link that is their argument. So it is with any input that is a link in plain Snakemake, and with [a single file](snakemake-file-is-a-link.md).

**Fix.** A rule gets a read-only copy, as from any other storage plugin. Snakemake's own name for the input is then the real file or directory, beside its neighbours. See `copies.py`.
- Snakemake would not retrieve a copy that is as new as the master copy, and the copy must keep its times. So the plugin has it retrieved for every job.
- A copy counts only while a live process holds a lock for it, so [a killed run's](snakemake-trusted-a-killed-runs-link.md) is never trusted.
- The last holder removes the copy, after moving it aside. Snakemake would remove it file by file, even under another workflow's `find`.

**Failed attempts.** Two fixes wrapped `_plainstrings`, a private method of Snakemake, to give a rule's command another path than Snakemake's own name for the input. An independent tester of the clients broke both, and they were undone. No release has either.

1. `LINK/.` for a put, and `LINK/../NAME` for a path. `cp -r` then merged two puts, and Python's `tarfile` wrote members with `..`.
2. `SECOND/NAME`, through a second link to the directory's parent. `shadow: "minimal"` makes links only for Snakemake's own names, so its rules failed, or globbed nothing and succeeded.
   An absolute path might mend that. But `{input}.idx` no longer led to an input beside the directory, and `cp -rL` merged two puts that had had the same name.

Each thus gave wrong answers in rules that had been right, and that followed the documents.

*Hard links* in `/dev/shm` would save the copy, and were ruled out by reading: they cannot be made to another user's or to immutable files, and a killed run's would keep memory that the node takes for free.

*Making the link one level up,* so that Snakemake's own name ends at the directory, was ruled out by reading only. Snakemake removes the contents of a real directory when it no longer needs it, and would take the directory's time for proof that it is current.

**Test.** `test_find_tar_and_cp_see_the_files_of_a_directory`, and the rest of `tests/cluster/test_snakemake_copies.py`. The plugin's other tests run both with copies and with links.

**Cost.** Each retrieval that finds no current copy writes one: 0.45 s for 1 GiB into the page cache of a local disk. The copy takes disk under `--local-storage-prefix`, whose filesystem must support `fcntl` locks, and jobs with prefixes of their own no longer share pages. A process that shares another's copy compares its bytes first. A killed run leaves read-only files there until their input is next named. The plugin wraps one more private method of Snakemake. The master copy is still read once for the whole cluster.

`snakemake --storage-plasmid-links` gives links as before, to those who know that their rules only open their inputs. With `shadow: "minimal"`, Snakemake itself makes a link of every input, as it does without the plugin.
