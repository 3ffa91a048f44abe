# A writer that keeps step with the hashing gets files given as they never were together

Status: open.

**How it showed.** By an independent review. A writer with mappings of two files in tmpfs set `b` to 1 only while `a` was 1. It cleared both before each read of `a`, and set both before each read of `b`. The open gave `a` as 0 and `b` as 1.

**Cause.** Such files are known by their bytes, which are read one after another. [Seventeen scans](datasets-hashed-files-of-several-moments.md) make a mixture unlikely for a writer that runs freely, but prove nothing.
An open that finds a copy scans only once, so it can also take a copy from an earlier moment for current.

**Why it cannot be fixed.** A store through a mapping that is already writable leaves no trace but the bytes. To any number of reads, this writer looks exactly like an idle one whose files are 0 and 1.
An open must give those files for the idle writer, or a process that merely has a file open would keep its path from being opened, against promises 10a and 10c.
Nothing lets a reader hold such a writer still: a lease is refused while there is one, tmpfs has no snapshots and no writeback that would protect the pages, and a private mapping shares them until it writes.
The one certain answer is to refuse every file in tmpfs that may have a writer. That includes all that the caller does not own, so it would fail every open of a colleague's reference in `/dev/shm`.

**Test.** `test_files_whose_writer_keeps_step_with_the_hashing_are_of_one_moment`, expected to fail.

**Cost.** None. It takes a writer that returns to the very same bytes again and again while the path is opened.
