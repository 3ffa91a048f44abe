# A writer that keeps step with the hashing gets files given as they never were together

Status: open.

**How it showed.** By an independent review. A writer with mappings of two files in tmpfs set `b` to 1 only while `a` was 1. It cleared both before each read of `a`, and set both before each read of `b`. The open gave `a` as 0 and `b` as 1.

**Cause.** Such files are known by their bytes, which are read one after another. [Seventeen scans](datasets-hashed-files-of-several-moments.md) make a mixture unlikely for a writer that runs freely, but prove nothing.
[An open that finds a copy](datasets-one-scan-found-an-earlier-version.md) scans again too.

**Why it cannot be fixed.** Take two writers that are another user's, or in another container. One is idle, and its files are 0 and 1. The other keeps step. An open gets the same result from every system call in both cases:
the same bytes, times and events, and the same refusal of a lease. So it must do the same for both. To give the files is wrong for the second. To refuse them is to refuse
every file in tmpfs that the caller does not own, since such a file with no writer at all looks the same again. Every open of a colleague's reference in `/dev/shm` would fail.

**What was tried,** to find a system call that tells the two apart.
- *Holding the writer still.* A lease is refused while there is a writer. tmpfs has no snapshots, and no writeback that would protect the pages. A private mapping shares them until it writes.
- *Watching the writer,* by its soft-dirty bits or its time on a core, by reading only. That needs a process that the caller can see, and for the bits one of its own. Time on a core says nothing of a program that computes beside an idle mapping.
- *Refusing only files whose lease shows a writer.* It leaves the case above as it is, and refuses an array that its owner merely has mapped, which `test_writes_through_a_mapping_are_seen` requires to open.

Such a writer gains nothing that it could not have by writing 0 and 1.

**Test.** `test_files_whose_writer_keeps_step_with_the_hashing_are_of_one_moment`, expected to fail.

**Cost.** None. It takes a writer that returns to the very same bytes again and again while the path is opened.
