# Under a user namespace, a copy of a file loses its access list

Status: ended with covers, which [snapshots](../snapshots.md) replaced. There is no user namespace any more. `test_tools_beside_a_snapshot_open_their_results_to_the_same_users` has the case that was expected to fail. The rest of this entry describes version 2.

**Who found it.** A test, during [the fix of hidden groups](covers-user-namespace-hides-groups.md).

**How it shows.** A user who is not root runs `sed -i` or `cp -p` under a cover, on a file that has an access list and is no input. The tool complains, but its result has only the mode. So it is open to users whom the list shut out.
A file of the node's own `--group` likewise gets the group of any new file. That is the user's own, which closes it to colleagues, unless the directory is set-gid to a group that the user is not in.

**Cause.** The namespace hides every other user and group, so no list that names one can be set.

**Fixed in part.** `plasmid run`, `Cover.run` and `Cover.popen` search the working directory, and each directory that the command's words lead to, nearest entries first. A file or directory with a POSIX access list or a default list makes the command read the master copies.
So does a file that is private to the node's group, if the words have a tool that keeps groups, such as `cp` or `gzip`. That reaches wildcards, names with spaces, and names that a program computes under those directories. These remain:
- a file elsewhere, or in a further mount, or past the search's limit of 1,000 to 20,000 entries;
- a file of the node's group that is an input, is in a set-gid directory of that group, or is copied by another tool;
- programs under a C++ `Cover`, which is not told their words.

**What was tried.** [A warden](../warden.md) set the lists from outside. It could not tell every program's original, and then had to end the program. Which files a command will touch cannot be known, so the only certain rule gives nobody but root a cover.
The rule for the node's group first held for every command. That took the cover from a `cat` of a lab's file, which `test_a_command_keeps_its_identity_and_gains_no_capability` showed.

**Weighed, and not built.** A seccomp filter could end a program at the call that sets a list, with no search. But `shutil.copy2` has by then written its copy with the umask's mode, and narrows that only afterwards, so the leak would be wider. To close the target instead would also close a shared directory at a mere `setfacl`.

**Test.** `test_an_edit_keeps_the_readers_of_a_file_that_is_no_input`, `test_a_covers_program_keeps_an_access_list_too`, `test_files_that_a_copy_cannot_open_to_others_cost_no_cover`.
One case of `test_an_edit_keeps_the_access_list_of_a_file_outside_its_directory` is expected to fail.

**Cost.** Such commands read the master copies, even if they never touch that file, until `PLASMID_HIDE_GROUPS=1` is set. That variable also skips the search. It took 1 ms in a small directory, and stops after 0.25 s once it has seen 1,000 entries. A process does not repeat such a long search for 10 s, since that had made each `Cover.run` take 150 ms in place of 10. A list that is set meanwhile is seen only on a file that the command names.
