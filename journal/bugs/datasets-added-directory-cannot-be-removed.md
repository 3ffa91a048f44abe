# A directory that root adds to a dataset stays in `/dev/shm` if the node is not root's

Status: fixed.

**Fix.** No program is given a name in `/dev/shm`, and a read-only mount binds root too. `test_a_command_sees_only_what_another_has_added_to_the_master` shows that. The rest of this entry describes version 1.1.

**How it showed.** An independent tester saw it while attacking [another fix](datasets-open-gave-an-emptied-tree.md). A job that ran as root made a directory with files beside its input.
After the dataset had gone, that directory stayed under a name that begins with `removed-`, and so did the node's own directory after the node's end. The dataset's own files go, and no later open sees the remains.

**Cause.** Removing a file takes the right to write to its directory, and that directory is root's.

**What is closed.** With [`--immutable-datasets`](datasets-root-could-change-a-services-datasets.md), as under the systemd unit, root cannot make the directory.

**What was tried.** We gave a directory of an ordinary user a default access list with all rights for that user, and root made a directory with a file in it in four ways.
The user could remove the one from a plain `mkdir`. Those from `mkdir -m 700` (as by `mkdtemp`), `cp -r` and `tar -x` gave "Permission denied", since a mode without the group's write bit masks the list.
A user namespace of the user's own changed nothing, since root's files are not mapped there. And `cp -a` copied the list out, so it would give the node's user rights in other users' directories.

**Why no fix is left.** A node without that capability can neither refuse the directory nor empty it. A worker that is root could, but the tool's root is usually a container's, and the worker an ordinary user's.

**Fix.** Jobs get [read-only mounts](../covers.md), so a tool that runs as root can make no directory in the node's copy.

**Test.** `test_a_put_is_read_only_even_for_root_and_is_not_there_for_others`.
