# A directory that root adds to a dataset stays in `/dev/shm` if the node is not root's

Status: open.

**How it showed.** An independent tester saw it while attacking [another fix](datasets-open-gave-an-emptied-tree.md). A job that ran as root made a directory with files beside its input.
After the dataset had gone, that directory stayed under a name that begins with `removed-`, and so did the node's own directory after the node's end. The dataset's own files go, and no later open sees the remains.

**Cause.** Removing a file takes the right to write to its directory, and that directory is root's.

**What is closed.** With [`--immutable-datasets`](datasets-root-could-change-a-services-datasets.md), as under the systemd unit, root cannot make the directory.

**Why no fix is left.** A node without that capability can neither refuse the directory nor empty it. By reading, a default access list would give the node's user the right only if the tool's own mode allowed the group to write,
which that of `mkdtemp` does not. `cp -a` would also copy that list into users' directories.

**Test.** `test_a_directory_that_root_has_added_goes_with_the_dataset`, expected to fail.

**Cost.** None. Root can remove `/dev/shm/plasmid-datasets-*/removed-*` at any time.
