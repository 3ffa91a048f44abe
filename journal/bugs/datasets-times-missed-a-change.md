# A path gave old or torn bytes for good, because a change had left the file's times as they were

Status: fixed.
Reproducer: `datasets_long_write_leaves_a_torn_file_for_good`, `known_dataset_misses_mapped_writes`

**How it showed.** After an open during one long `write`, or between writes through a mapping, every later open gave the half-written file.

**Cause.** Linux sets the times when a write begins, and when a mapping dirties a clean page. In tmpfs a mapping may never set them.

**Fix.** Unless a read lease proves that nobody has the file open for writing, the loader flushes the file, which write-protects its pages, and waits
for the inode's lock with `lseek`. In tmpfs the key covers the bytes, or [proof that no writer has come](datasets-tmpfs-master-is-read-again.md).

**Test.** `test_a_write_that_is_under_way_is_waited_for`, `test_writes_through_a_mapping_are_seen`,
`test_a_mapping_that_came_and_went_between_two_opens_is_seen`.

**Cost.** A load may wait for a write or for the disk. A master copy in tmpfs may be [hashed at each open](datasets-tmpfs-master-with-a-writer-is-hashed.md). Writes that another
machine has not sent to the file server, and asynchronous direct writes, are beyond the loader's reach.

**Review.** An independent review found that [the hashing broke 10b](datasets-tmpfs-master-is-read-again.md), and that [an overlay hid a
tmpfs](datasets-overlay-hid-a-tmpfs.md).
