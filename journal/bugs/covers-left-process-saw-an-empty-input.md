# A process that a command left running found its input empty

Status: fixed.

**How it showed.** An independent tester (a model) found it. A background job's working directory was in an input that was covered whole. After an eviction, `tar -c .` saved an empty archive with status 0. The same held for puts, and for the programs of a cover whose maker was killed.

**Cause.** Taking a mount away does not move the processes in it, and the lock that kept the node's tree ended with the cover. A put's mount point also stayed behind, as an empty directory.

**Fix.** A small shell shares the locks of such a cover. If a directory is still in use when the cover ends, or the cover's process is killed, the shell stays until the namespace has no process left. The mount points of puts go with their mounts.

**Test.** `test_a_process_that_is_left_in_a_directory_keeps_its_files`, `test_a_process_that_is_left_behind_finds_no_empty_put`.

**Cost.** One `sh` for each such cover. A daemon that stays in an input keeps that input's room.

**Review.** An independent tester (a model) found that the first fix missed a process in a namespace of its own. `plasmid run` now adopts what its command leaves, and looks at those processes' mounts. A directory that is in use is no longer detached: the master is mounted over it, so `..` still works.
`test_what_a_command_leaves_running_keeps_its_files_and_its_way_up` shows both.
