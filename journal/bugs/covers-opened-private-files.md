# Under a cover, `cp -p` and `gzip` opened private files to other users

Status: fixed.

**How it showed.** An independent tester (a model) found it. A file of mode 0640 belonged to a study's group, or had an access list. Its copy, made under `plasmid run`, had that mode with the user's primary group, `users`, and no list. `sed -i` did the same to a file that was no input.

**Cause.** There were two. The node's copy had the master's mode, but not the group and the list that give the mode its meaning. And a user namespace hides every group but the primary one, even on files that are not covered. The tools take a failed `chown` for a lack of rights, and go on.

**Fix.** A file is not covered if it has an access list, or if its readers depend on a group or an owner that the copy lacks. A member of a node's group does not even load such a file, since the whole group could read the copy.
No user namespace is made for a user who has several groups and a shared primary one, nor if an input is private to a group or a list that it would hide. [A later fix](covers-user-namespace-hides-groups.md) dealt with other files.

**Test.** `test_a_copy_of_a_groups_file_keeps_its_group`, `test_a_copy_of_a_file_keeps_its_access_list`, `test_an_edit_opens_no_file_to_a_shared_primary_group`,
`test_roots_copy_of_a_private_file_keeps_its_owner_and_the_rest_comes_from_memory`, `test_a_nodes_group_gets_no_copy_of_another_groups_file`.

**Cost.** Those users read master copies, and are told so, until they set `PLASMID_HIDE_GROUPS=1`. On a site where everyone's primary group is `users`, that is everyone with a second group. Each cover lists the attributes of each file.

**Wrong guess.** Leaving the file uncovered looked like enough. The namespace hides the master's group just the same.

**Review.** An independent tester (a model) found that the first fix missed directories, and lists that only deny: `test_a_copy_of_public_files_keeps_what_else_closes_them`.
It also pointed out that a user with a shared primary group loses covers even if the only further group is the node's. That stays, since the node's group may be the lab's own, with private files.
