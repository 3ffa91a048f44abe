# A Snakemake rule that ran `find`, `tar` or `cp -r` on a directory saw no files, and succeeded

Status: fixed.

**How it showed.** An independent tester of the commands found it. `find {input} -name '*.vcf'` found nothing, and `tar cf backup.tar {input}` saved only a link into `/dev/shm`.

**Cause.** A rule's input is a link to the dataset, and those tools do not follow a link that is their argument.

**Fix.** In a rule's command or script, a directory is spelled so that it ends at the directory itself, under its own name, through a second link that leads to its parent. Snakemake's own name for the input is still the link.

**Test.** `test_find_tar_and_cp_see_the_files_of_a_directory`, `test_directories_have_their_own_names_in_a_command`.

**Cost.** The plugin wraps `_plainstrings`, a method of Snakemake that is not part of the interface for plugins. `{input}.idx` and `$(dirname {input})/f` no longer lead from a directory to a second input beside it, and fail.
A directory that was put now has its original name in a command, as under `plasmid run`. The second links stay in `.snakemake`, dangling.
[A single file](snakemake-file-is-a-link.md) is still a link.

**Wrong guesses.** *Making the link one level up,* so that Snakemake's own name ends at the directory, by reading only. Snakemake removes the contents of a real directory when it no longer needs it, and would take the directory's time for proof that it is current.

**Review.** The first fix spelled a directory `LINK/.` or `LINK/../NAME`. An independent tester of the clients found that `cp -r` then merged two puts, and that Python's `tarfile` wrote members with `..`. No release has that spelling.
