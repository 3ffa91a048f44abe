# On GlusterFS, a path gave old bytes

Status: fixed.

**How it showed.** An independent tester (a model) found it. A process wrote through a mapping, and `plasmid run` on the same machine still gave the old copy. The suspicion that stale mapped pages could be saved under a new key proved true too.

**Cause.** FUSE changes a file's times only when a mapped page is written back, and only a load flushed. And only NFS was read directly: elsewhere cached pages were dropped, which spares mapped ones.

**Fix.** On every network filesystem but NFS, whose `stat` flushes by itself, each scan and check opens a file and sends its writes before it looks at the times. All are read directly. One that refuses direct reads gets no copy.

**Test.** `test_a_write_through_a_mapping_is_seen_before_it_is_written_back` and `test_pages_that_are_mapped_are_not_saved_as_the_new_version`, on bindfs. The reproducer passes on a real GlusterFS. The other listed filesystems are untried.

**Cost.** An open of each file for each scan and check, on those filesystems.
