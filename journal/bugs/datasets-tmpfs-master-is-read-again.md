# A master copy in tmpfs was read at each open, although a node had it

Status: fixed.

**How it showed.** Once [files in tmpfs were hashed](datasets-times-missed-a-change.md), the promise check's rule `path_read_once` failed about 850 times
a run.

**Cause.** In tmpfs, a mapping that reads a page and then writes it, as `array += 1` on a `numpy.memmap` does, changes neither mtime nor ctime. The
first fix therefore put a checksum in the key, which kept 10a and broke 10b.

**Fix.** The key has the number of a one-shot inotify watch on the file instead, which changes when a writer closes or unmaps it. A read lease shows
that there is no writer now. The nodes of a machine share one inotify instance, so that they agree on the key, and it lasts while any of them does.
Where a lease or a watch cannot be had, the file is [still hashed](datasets-tmpfs-master-with-a-writer-is-hashed.md).

**Test.** `test_a_master_copy_in_memory_is_read_only_once`, and for 10a `test_each_node_sees_every_mapping_that_came_and_went`,
`test_a_mapping_is_seen_after_more_changes_than_the_kernel_queues` and `test_the_maker_of_a_memfd_counts_as_a_writer`.

**Cost.** Two new messages, and a round trip more for a master copy in memory. Each of its files takes one of the node's user's inotify watches until
it is written or removed. Closing a file that was open for writing makes a new dataset, even if nothing was written. A writer that opens the file with `O_NONBLOCK` in the
microseconds of a lease is told to try again. A kernel that cannot allocate
an event leaves the watch in place, and a write that changed no time would then be missed.

**Wrong guesses.** Hashing only while the file has a writer misses a mapping that came and went. Going by the time of the last access fails with
`O_NOATIME`. A watch of each node's own would have to be consulted, in order, by every node that passes a copy on.

**Second review.** Another independent review ran 4,000 opens against mappings that came and went, as a user other than root, while the sockets and
their directories were removed and flooded. No answer was stale, and no descriptor or directory leaked. It found that [the checksum could keep an undone
change](datasets-undone-change-was-kept.md).
