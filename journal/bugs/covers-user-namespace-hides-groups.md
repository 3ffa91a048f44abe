# Under a user namespace, a copy of a group's file got another group

Status: fixed.

**How it showed.** It was what remained of [a leak](covers-opened-private-files.md) that an independent tester (a model) found. A user ran `cp -p` or `sed -i` under `plasmid run`, on a file of a further group that was no input.
The result got the group of any new file. In a set-gid directory that is the directory's, which opened the file to that group.

**Cause.** The kernel lets a process without privileges map one group into a user namespace, and without such a namespace it cannot mount.

**Fix.** A user gets no user namespace who has any further group but the node's own `--group`. So no file can pass from one of the user's shared groups to another. [Access lists](covers-user-namespace-hides-access-lists.md) are still lost.

**Test.** `test_a_copy_of_a_groups_file_that_is_no_input_keeps_its_group`. `test_tools_open_their_results_to_nobody_else` compares 13 commands on 6 kinds of file, as four other users see the results.

**Cost.** It is high. Such a user reads master copies, and is told so, until they set `PLASMID_HIDE_GROUPS=1`. That includes anyone in a second project, and a desktop's user in `sudo` or `docker`.

**What failed.** [A warden](../warden.md) was to give every user covers, with no option. It still leaked, and it broke plain programs.
