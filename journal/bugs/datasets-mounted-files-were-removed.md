# A node removed a user's files that were mounted in a dataset

Status: fixed.

**How it showed.** By an independent review. A job that ran as root bound a directory of its user's into its input, in the node's mount namespace, and left it there. The next open of the dataset emptied that directory, and so did a free.

**Cause.** The removal of a tree, and of [files that a job has added](datasets-added-files-were-given-on.md), went down into mounts.

**Fix.** Both stop at a mount point. A check that finds a mount on one of the dataset's own entries changes nothing below it, and fails: a path is then loaded again, and a put raises `SystemFailure` on that node until it is unmounted.

**Test.** `test_files_that_are_mounted_in_a_dataset_are_not_removed`.

**Cost.** Two more `statx` for each entry at a checked open. Before Linux 5.8, a mount from `/dev/shm` itself is not recognized.
