# A Snakemake rule that runs `tar` or `cp -a` on a single file gets a link

Status: fixed.

**How it showed.** Found by reading [the same bug for directories](snakemake-directory-is-a-link.md). `tar c {input}` saves a link into `/dev/shm`, and succeeds. Tools that open the file, and plain `cp`, are not affected.

**Cause.** A file's local path was a link, as with any input that is a link in plain Snakemake.

**Fix.** The rule gets [a copy](snakemake-directory-is-a-link.md).

**Failed attempts.** Another spelling was built for directories, but a path cannot lead through a link to a file. Giving the rule the file's real path would break `{input}.fai`:
tools look for an index beside its file, and two inputs are two datasets, which only links or copies can bring into one directory of the workflow's filesystem.

**Test.** `test_tar_sees_the_bytes_of_a_file`.

**Cost.** That of [the copy](snakemake-directory-is-a-link.md).
