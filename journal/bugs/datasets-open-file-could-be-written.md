# A write to `/dev/fd/N` of a dataset's open file destroyed a put

Status: fixed.

**How it showed.** An independent tester (a model) found it. As root, `numpy.memmap` on that name changed the primary, and every later reader got `ObjectCorrupt`. The node's user could do the same to a path's copy.

**Cause.** Linux opens such a name anew, with any access that the file's mount and mode allow. Only covers used read-only mounts.

**Fix.** `Dataset.open` goes through a read-only mount that is attached nowhere. Where nothing can be mounted, the node's user gets a copy without write bits. Root, whom those do not stop, then reads a private copy of each file.

**Test.** `test_no_write_through_an_open_files_name_reaches_the_nodes_copy`.

**Cost.** One more descriptor for each dataset that is read. Root in a container that allows no mounts no longer reads from memory, unless the node has `--immutable-datasets`. SQLite, which resolves `/dev/fd/N`, no longer finds a file there.

**What failed.** The first fix (00c7ef5a) gave such a root the master copy, and an independent tester (a model) read two versions from one open file. Its mount also made `/dev/fd/N` resolve to `/refs/genes.db`, which could be another file. That path now begins with a random name.
