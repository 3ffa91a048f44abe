# A node that spilled to tmpfs was killed for its memory

Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** In a cgroup of 200 MiB, with `--spill-dir` on a tmpfs of 1 GiB, plain puts had the kernel kill the node, with all its sole copies (9i).

**Cause.** The default `--spill-limit` was 90% of the filesystem, and the check of the node's memory left it out.

**Fix.** On tmpfs the limit is a part of that sum. Its default is at most half of what is left, and one that is given and does not fit is refused.

**Test.** `test_what_spills_to_tmpfs_counts_as_the_nodes_memory`.

**Cost.** A node whose `--spill-limit` on tmpfs exceeds its memory no longer starts.
