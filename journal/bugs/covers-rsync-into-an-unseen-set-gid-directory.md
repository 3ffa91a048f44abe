# An `rsync` that cannot be foreseen can open a group's file to another group

Status: open.

**How it shows.** It is what remains of [hidden groups](covers-user-namespace-hides-groups.md), which an independent tester (a model) found. A user has two further groups, and copies a private file of one into a set-gid directory of the other with `rsync -a`, under `plasmid run`.
Neither the command nor its scripts have the word `rsync`, and the directory is near none of their paths. The copy keeps the directory's group. Under `datasets.cover`, only the working directory, `writable`, `$HOME` and `$TMPDIR` are looked at.

**Cause.** Both groups show as `nogroup`, so `rsync` finds nothing to change. If the mode is right too, it makes no call at all.

**What was tried.** 74d1d9a7 [trapped `chmod`](../warden.md#what-failed). It still missed this case, and broke plain programs. To give no such user a namespace would end the bug, and with it covers for everyone who is in two projects.

**Test.** `test_a_set_gid_directory_that_was_not_foreseen_gets_no_groups_file`, whose last case is expected to fail.
