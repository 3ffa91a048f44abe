# Root's jobs and cleaners could change the datasets of a node that runs as a service

Status: fixed.

**How it showed.** Found by reading the arguments of two open bugs again: [a job sees the files that root adds](datasets-overlapping-jobs-see-added-files.md), and [a cleaner frees a path for another user](node-path-after-cleaning.md).
Both passed over immutable directories because those take a capability. But root installs the systemd unit, and a unit can be given one.

**Cause.** Only modes protected a dataset's files, and modes do not bind root.

**Fix.** With `--immutable-datasets`, a node sets the flag of `chattr +i` on every entry of a tree before it gives the tree's name. The unit has the option and `CAP_LINUX_IMMUTABLE`.
Root can then neither add to a dataset nor overwrite or truncate its files, in a container or outside. A cleaner cannot empty the node's directory, so the directory keeps its name for as long as any dataset is in it.
The node and `plasmid sweep` clear the flag when they remove or mend an entry. A node that cannot set the flag logs `datasets_mutable`, and works as it does without the option.

**Test.** `test_a_job_sees_nothing_that_another_does_as_root`, `test_a_cleaner_frees_no_path_for_another_user`, `test_immutable_files_go_at_a_free`,
`test_a_sweep_removes_the_immutable_files_of_a_killed_node_unless_they_are_open`, `test_a_tree_whose_flags_root_has_cleared_is_mended_and_immutable_again`,
`test_a_node_that_cannot_make_datasets_immutable_says_so_and_serves_them`. They take the option and the capability from the unit file. The unit was not run under systemd itself: `setpriv` gave an ordinary user's node the same ambient capability.

**Cost.**
- A tool that writes an index beside its input fails as root, as it always did for other users. Nobody can make a hard link to a dataset's file.
- `rm -rf /dev/shm/*` fails, even as root. A Slurm epilog that does this and passes on the status takes its machine out of service. A killed node's files can be removed only by a sweep that has the capability, or after `chattr -R -i`.
  That is why the option is off outside the unit, which runs such a sweep.
- One more `open` for each file, when a dataset is made and at each check. An open of 100,000 small files took 2.1 s instead of 1.4 to 1.8 s, in two runs each on a busy machine.
- tmpfs has the flag only from Linux 6.0 on. Root can still clear it on purpose, or rename the node's directory.
