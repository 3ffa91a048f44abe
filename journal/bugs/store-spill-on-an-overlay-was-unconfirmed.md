# On an overlay, a failed spill counted as written

Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** With `--spill-dir` in an overlay, as in a container, and a disk that failed on writing, every put returned and the spilled objects were lost (9g).

**Cause.** The node waited for the disk with `sync_file_range`. On an overlay that call looks at an inode with no pages, and succeeds at once. On any filesystem it also leaves out the records of new blocks, and the device's cache.

**Fix.** `fdatasync` after each job of writes. The only other use of `sync_file_range`, for master copies, already flushes an overlay in another way. NFS is untried.

**Test.** `test_a_write_that_the_disk_does_not_confirm_spills_nothing`. The tester's case, a thin loop device under an overlay, passes too.

**Cost.** A commit of the filesystem's journal and a flush of the device for each job of up to 8 MiB.
