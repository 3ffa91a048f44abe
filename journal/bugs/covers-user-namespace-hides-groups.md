# Under a user namespace, a copy of a group's file can get another group

Status: open.

**How it shows.** It is what remains of [a leak](covers-opened-private-files.md) that an independent tester (a model) found. A user with a primary group of their own runs `cp -p` or `sed -i` under `plasmid run`, on a file of a further group that is no input, or is the node's.
The result gets the group of any new file. That is the user's own, which closes it to colleagues. In a set-gid directory it is that directory's, which opens it to that group. Root and `--no-mount` are not affected.

**Cause.** The kernel lets a process without privileges map one group into a user namespace, and without such a namespace it cannot mount.

**What was done.** The cases that can be seen beforehand get no namespace. Which other files a command will touch cannot be known. These were weighed, and not built:
- No namespace for anyone with a second group. That is certain, but every member of a node's `--group` has one, so only root would be left with covers.
- `newgidmap` can map more groups, but only those that an administrator has listed for that user in `/etc/subgid`.
- A seccomp filter could fail the `chown`, but the tools ignore its errors. To kill them there would also end `cp -p` of any of root's public files, whose group is hidden under the same number.

**Test.** `test_a_copy_of_a_groups_file_that_is_no_input_keeps_its_group`, expected to fail.

**Cost.** None.
