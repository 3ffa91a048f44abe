# A container that a command leaves running can keep an input's old bytes

Status: ended with covers, which [snapshots](../snapshots.md) replaced. The master's path is always the master, in any container: `test_the_masters_own_path_never_gives_old_bytes`. The rest of this entry describes version 2.

**Who found it.** An independent tester (a model), in 3 of 3 runs.

**How it showed.** A command started a nested `plasmid run` or bubblewrap in the background, and ended. The input was then overwritten. The process read the old bytes, and the inner run saved its output with status 0.
A program from `Cover.popen` read old bytes too, once its script had exited without `close()` or had been killed.

**Cause.** A new mount namespace copies the cover's mounts. The cover took away only its own, and nobody checked the masters again. The thread that watches a program kept its cover from being closed at an exit.

**Fixed in part.** A cover's mounts are now shared with the namespaces that are made from it, so each unmount reaches those. That mends both containers. An exit closes the covers of running programs.
A script that is killed, or ends by `os._exit` as a child of `multiprocessing` does, still leaves them covered, since only a process with the cover's code can unmount. `plasmid run` has a guard that ends them instead.
An unmount does not reach a namespace that makes its mounts private, as `unshare -m` does, or a further bind of a covered file or of a directory that is covered whole. Those are like files that the process has open.

**What was tried.** Only this. In a further user namespace the kernel locks the copied mounts, so they cannot be unmounted from inside it. To end such processes or wait for them would break a command that starts a daemon on purpose. With an `--output`, the run does wait.

**What failed.** The unmount first came before the search for containers that still need a put's files. One whose working directory was in the put no longer listed that mount, and found the directory empty: `test_a_container_that_is_left_in_a_directory_keeps_its_files`.
An independent tester (a model) then showed two more faults. A program in another cover of the dataset made a close unmount each file, which took 2 s for 4,000: `test_another_covers_program_costs_a_close_no_unmounts`. And the close at an exit came before some of the script's own exit functions: `test_an_exit_function_can_still_use_its_cover`.
The mend of the former knew a cover's containers by its root's mount alone, which they need not have: `test_so_does_a_container_that_has_nothing_of_the_root_filesystem`.

**Test.** `test_what_is_left_running_in_a_further_namespace_sees_the_master`, `test_a_program_sees_the_master_once_its_covers_maker_has_gone`. The cases with private mounts and with a kill are expected to fail.

**Cost.** One more pass over `/proc` at the end of a cover. Under a cover, root's `pivot_root` and `mount --move` need the mounts made private first, as on any machine with systemd. Without that, the unmount of an `--rbind` takes the cover's mounts along, and a run that so loses a put fails.
