# A Snakemake rule that ran `find`, `tar` or `cp -r` on a directory saw no files, and succeeded

Status: fixed.

**How it showed.** An independent tester of the commands found it. `find {input} -name '*.vcf'` found nothing, and `tar cf backup.tar {input}` saved only a link into `/dev/shm`.

**Cause.** A rule's input is a link to the dataset, and those tools do not follow a link that is their argument.

**Fix.** In a rule's command or script, a directory is spelled so that it ends at the directory itself: `LINK/../NAME` for a path, and `LINK/.` for a dataset that was put. Snakemake's own name for the input is still the link.

**Test.** `test_find_tar_and_cp_see_the_files_of_a_directory`.

**Cost.** The plugin wraps `_plainstrings`, a method of Snakemake that is not part of the interface for plugins. `{input}.idx` no longer names a second input beside a directory. `tar` warns that it removes the leading `../`.
[A single file](snakemake-file-is-a-link.md) is still a link.

**Wrong guesses.** *Making the link one level up,* so that Snakemake's own name ends at the directory, by reading only. Snakemake removes the contents of a real directory when it no longer needs it, and would take the directory's time for proof that it is current.
