# Under a user namespace, a copy of a file loses its access list

Status: open.

**Who found it.** A test, during [the fix of hidden groups](covers-user-namespace-hides-groups.md).

**How it shows.** A user who is not root runs `sed -i` or `cp -p` under a cover, on a file that has an access list and is no input. The tool complains, but its result has only the mode. So it is open to users whom the list shut out.
A file of the node's own `--group` likewise gets the group of any new file. That is the user's own, which closes it to colleagues, unless the directory is set-gid to a group that the user is not in.

**Cause.** The namespace hides every other user and group, so no list that names one can be set.

**Fixed in part.** `plasmid run` mounts nothing if the command or its scripts name a file or a directory that has a POSIX access list. That does not reach a wildcard, a file inside a named directory, a name with a space or one that a program computes, `datasets.cover`, or the node's group.

**What was tried.** [A warden](../warden.md) set the lists from outside. It could not tell every program's original, and then had to end the program. Which files a command will touch cannot be known, so the only certain rule gives nobody but root a cover.

**Test.** `test_an_edit_keeps_the_access_list_of_a_file_that_is_no_input`, whose case with a wildcard is expected to fail.

**Cost.** Such commands read the master copies, even if they only read that file, until `PLASMID_HIDE_GROUPS=1` is set.
