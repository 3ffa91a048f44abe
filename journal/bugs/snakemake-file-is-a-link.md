# A Snakemake rule that runs `tar` or `cp -a` on a single file gets a link

Status: fixed in version 2.0. All before **Fix** describes version 1.1.

**How it showed.** Found by reading [the same bug for directories](snakemake-directory-is-a-link.md). `tar c {input}` saves a link into `/dev/shm`, and succeeds. Tools that open the file, and plain `cp`, are not affected.

**Cause.** A file's local path is a link, as with any input that is a link in plain Snakemake.

**What was tried.** Another spelling was built for directories, but a path cannot lead through a link to a file. Giving the rule the file's real path would break `{input}.fai`:
tools look for an index beside its file, and two inputs are two datasets, which only links can bring into one directory of the workflow's filesystem.
A copy on disk was built, and [undone for the wrong answers that it caused](snakemake-directory-is-a-link.md).

**Fix.** The plugin has gone. A rule's input is a plain path, which `plasmid run` [covers](../covers.md).

**Test.** `test_tar_and_cp_save_the_bytes_of_a_file`.
