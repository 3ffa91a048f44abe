# The errors that Lustre and GPFS give for `sendfile` failed a load

Status: fixed.
Reproducer: `sendfile_errors`

**How it showed.** With a seccomp filter in the place of those filesystems, `ENODATA` or `EAGAIN` from `sendfile` made a readable file unreadable.

**Cause.** The loader fell back on `read` only after `EINVAL`.

**Fix.** It always uses `pread`.

**Test.** `test_a_filesystem_that_fails_sendfile_and_splice_can_be_read`.

**Cost.** [None that we could measure](../master-copies.md#what-it-costs).
