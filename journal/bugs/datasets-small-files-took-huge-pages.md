# On a `/dev/shm` with `huge=always`, each small file of a dataset took 2 MiB

Status: fixed.

**How it showed.** An independent tester of the commands found it. A node with a store of 32 MiB opened 300 files of 1 KB. They took 600 MiB of `/dev/shm`, of which the node counted 1 MiB.

**Cause.** The node fills a small file with `write`, which takes a whole huge page on such a mount.

**Fix.** The node then truncates the file to its own size, which frees the rest of that page. It does the same for a large file that it makes again after a cleaning.

**Test.** `test_a_small_file_takes_no_huge_page`.

**Cost.** One system call for each small file. On such a mount each still takes a huge page for a moment.
