# Under a user namespace, a copy of a group's file got another group

Status: fixed.

**How it showed.** It was what remained of [a leak](covers-opened-private-files.md) that an independent tester (a model) found. A user ran `cp -p` or `sed -i` under `plasmid run`, on a file of a further group that was no input.
The result got the group of any new file. In a set-gid directory that is the directory's, which opened the file to that group. An access list was lost in the same way.

**Cause.** The kernel lets a process without privileges map one group into a user namespace, and without such a namespace it cannot mount.

**Fix.** A user with several groups gets no namespace if a set-gid directory of theirs is near the command's paths, or if it has `rsync`. Elsewhere [a warden](../warden.md) outside the namespace gives the results of `cp`, `mv`, `sed`, `gzip` and `xz` their originals' groups and lists.
If another program's result would be opened to a group that may be the wrong one, it ends that program, and the run fails with 125. [One case is still open](covers-rsync-into-an-unseen-set-gid-directory.md).

**Test.** `test_a_copy_of_a_groups_file_that_is_no_input_keeps_its_group`. `test_tools_open_their_results_to_nobody_else` compares 13 commands on 8 kinds of file, as four other users see the results.

**Cost.** Those users read master copies. Each cover without root has one more process, and `cp -p` takes about 0.2 ms more for each file. Directories and other programs' results get the user's own group, which closes them to colleagues. A program other than those five is ended if it copies a private file with an access list.

**What failed.** The first warden, 74d1d9a7, [trapped `chmod` too and guessed at originals](../warden.md#what-failed). It was to give every user covers, with no option.

**Wrong guesses.**
- We had written that a seccomp filter could only fail the `chown`, or end `cp -p` of every public file. A listener can look at the files first.
- We meant to trap only `chown`. But in a set-gid directory, which is the very case that leaks, `cp` and `rsync` make no such call: both groups show as `nogroup`.
