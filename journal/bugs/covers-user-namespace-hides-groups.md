# Under a user namespace, a copy of a group's file got another group

Status: fixed.

**How it showed.** It was what remained of [a leak](covers-opened-private-files.md) that an independent tester (a model) found. A user ran `cp -p` or `sed -i` under `plasmid run`, on a file of a further group that was no input.
The result got the group of any new file. In a set-gid directory that is the directory's, which opened the file to that group. An access list was lost in the same way.

**Cause.** The kernel lets a process without privileges map one group into a user namespace, and without such a namespace it cannot mount.

**Fix.** [A warden](../warden.md) outside the namespace answers the calls that set a hidden group, an access list, or a mode in which the group matters. It gives the result its original's group and list.
If it cannot tell the original, it ends the program before the file is opened to anyone, and the run fails with 125. A user with a shared primary group no longer needs `PLASMID_HIDE_GROUPS`.

**Test.** `test_a_copy_of_a_groups_file_that_is_no_input_keeps_its_group`. `test_tools_give_their_results_to_the_same_users` compares 13 commands on 8 kinds of file, for both kinds of primary group and of directory.

**Cost.** A trapped call takes about 0.1 ms on a busy machine. `cp -a` of 5,000 small files of a group took 1.7 s in place of 0.27. Each cover has one more process. Where no warden can run, a user with several groups reads master copies.

**What it cannot see.** A program that finds two hidden groups equal, and so asks for none, is understood only if it has a file of that size or name open, or is `cp`, `mv`, `xz` or `rsync`. A file whose group has just the rights of everybody may still get another group.

**Wrong guesses.**
- We had written that a seccomp filter could only fail the `chown`, or end `cp -p` of every public file. A listener can look at the files first.
- We meant to trap only `chown`. But in a set-gid directory, which is the very case that leaks, `cp` and `rsync` make no such call: both groups show as `nogroup`.
